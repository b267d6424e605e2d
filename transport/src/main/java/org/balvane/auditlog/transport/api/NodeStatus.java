package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of its shard. Only {@code checkpoint} can be verified.
 *
 * @param recovered whether the node has caught up since it started
 * @param available whether the node takes appends
 * @param leader the leader of {@code term}, or -1
 * @param standings one per member
 * @param termEnds recent terms, oldest first
 * @param votingProblem why the node cannot vote until its operator acts, or null. It ends the message if it is present
 */
public record NodeStatus(
        boolean recovered,
        boolean available,
        long term,
        int leader,
        MemberSet reachablePeers,
        @Nullable CertifiedHeader checkpoint,
        List<Standing> standings,
        List<TermEnd> termEnds,
        @Nullable String votingProblem)
        implements Response {
    public static final int MAX_TERM_END_COUNT = 64;

    /** A member's reputation; {@code reason} says why it is or is not eligible. */
    public record Standing(int score, boolean eligible, boolean banned, int strikes, String reason)
            implements Encodable {
        static Standing readFrom(Decoder decoder) {
            return new Standing(
                    decoder.readU8(),
                    decoder.readBoolean(),
                    decoder.readBoolean(),
                    decoder.readU32(),
                    Response.readText(decoder));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU8(score)
                    .writeBoolean(eligible)
                    .writeBoolean(banned)
                    .writeU32(strikes)
                    .writeString(reason);
        }
    }

    /** Why {@code term} ended; its {@code leader} is -1 if the node knew none. */
    public record TermEnd(long term, int leader, String reason) implements Encodable {
        static TermEnd readFrom(Decoder decoder) {
            return new TermEnd(decoder.readU64(), decoder.readU8() - 1, Response.readText(decoder));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(term).writeU8(leader + 1).writeString(reason);
        }
    }

    static NodeStatus readFrom(Decoder decoder) {
        return new NodeStatus(
                decoder.readBoolean(),
                decoder.readBoolean(),
                decoder.readU64(),
                decoder.readU8() - 1,
                MemberSet.readFrom(decoder),
                decoder.readNullable(CertifiedHeader::readFrom),
                decoder.readList("standing", Limits.MAX_MEMBER_COUNT, Standing::readFrom),
                decoder.readList("term end", MAX_TERM_END_COUNT, TermEnd::readFrom),
                decoder.getRemainingLength() == 0 ? null : Response.readText(decoder));
    }

    /** Returns the height of {@code checkpoint}, or 0 if there is none. */
    public long getCheckpointHeight() {
        return checkpoint == null ? 0 : checkpoint.header().height();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeBoolean(recovered)
                .writeBoolean(available)
                .writeI64(term)
                .writeU8(leader + 1)
                .write(reachablePeers)
                .writeNullable(checkpoint)
                .writeList(standings)
                .writeList(termEnds);
        if (votingProblem != null) {
            encoder.writeString(votingProblem);
        }
    }
}
