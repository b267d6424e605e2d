package org.balvane.auditlog.testkit.liar;

import java.util.Arrays;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.TentativeCheckpointVote;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#WITHHOLD_DATA} and {@link Lie#WITHHOLD_DATA_FROM_SOME}. */
final class DataWithholding implements Behavior {
    private final Liar liar;
    private final MemberSet starved;

    /** All liars starve the same {@code starvedCount} honest members. */
    DataWithholding(Liar liar, int starvedCount) {
        this.liar = liar;
        starved = MemberSet.of(Arrays.stream(liar.getHonestMembers().toArray())
                .limit(starvedCount)
                .toArray());
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        BlockHeader header = liar.getNewestHeader();
        if (header == null || liar.isLeading()) {
            outlet.send(recipients, message);
            return;
        }
        MemberSet followers = starved.without(header.leader());
        MemberSet omitted = switch (message) {
            case LaneChunk chunk ->
                chunk.batch().lane() == liar.self
                        ? MemberSet.EMPTY
                        : followers.without(chunk.batch().lane());
            case Chunk _, ChunkReply _, LaneBatch _ -> followers;
            case Prepare _, EarlyPrepare _, Commit _, CheckpointVote _, TentativeCheckpointVote _ ->
                liar.getHonestMembers();
            default -> MemberSet.EMPTY;
        };
        outlet.send(recipients.subtract(omitted), message);
    }
}
