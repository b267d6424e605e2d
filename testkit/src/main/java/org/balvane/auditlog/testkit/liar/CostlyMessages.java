package org.balvane.auditlog.testkit.liar;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** Sends well-formed messages that are expensive to decode or hash, and that the recipient then ignores. */
final class CostlyMessages implements Behavior {
    enum Kind {
        SNAPSHOT,
        CONFIGURATION,
        FORWARD
    }

    private static final int CLIENT_NUMBER = 1_000_001;

    /** Fills most of the longest frame. */
    private static final int SNAPSHOT_CONFIGURATION_COUNT = 44;

    private static final int TICKS_PER_SNAPSHOT = 3;
    private static final int MESSAGES_PER_TICK = 25;

    private final Liar liar;
    private final Kind kind;
    private @Nullable Message message;
    private long messageTerm;
    private int tickCount;

    CostlyMessages(Liar liar, Kind kind) {
        this.liar = liar;
        this.kind = kind;
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        if (header == null || (kind == Kind.SNAPSHOT && tickCount++ % TICKS_PER_SNAPSHOT != 0)) {
            return;
        }
        if (message == null || messageTerm != header.term()) {
            message = createMessage(header);
            messageTerm = header.term();
        }
        // Only followers whose own loops run can time a blocked leader out.
        MemberSet recipients = kind == Kind.CONFIGURATION || header.leader() == liar.self
                ? liar.getHonestMembers()
                : MemberSet.of(header.leader());
        for (int count = kind == Kind.SNAPSHOT ? 1 : liar.scaleCount(MESSAGES_PER_TICK); count > 0; count--) {
            liar.send(recipients, message);
        }
    }

    private Message createMessage(BlockHeader header) {
        return switch (kind) {
            case SNAPSHOT ->
                new SnapshotReply(new Snapshot(
                        new CertifiedHeader(header, MemberSignatures.EMPTY),
                        MerkleFrontier.EMPTY,
                        Collections.nCopies(liar.scaleCount(SNAPSHOT_CONFIGURATION_COUNT), createConfiguration()),
                        Bytes.EMPTY));
            case CONFIGURATION -> new RecordOffer(createConfiguration());
            case FORWARD -> createForward(header);
        };
    }

    /** Each address is matched against a regular expression when it is decoded. */
    private SignedConfiguration createConfiguration() {
        List<String> addresses = Collections.nCopies(liar.scaleCount(Limits.MAX_SHARD_COUNT), "a:1");
        List<Member> members = IntStream.range(
                        0, Math.max(Limits.MIN_MEMBER_COUNT, liar.scaleCount(Limits.MAX_MEMBER_COUNT)))
                .mapToObj(index -> new Member("m" + index, drawPublicKey(), drawPublicKey(), Bytes.EMPTY, addresses))
                .toList();
        return new SignedConfiguration(
                new Configuration(1, Hash.ZERO, addresses.size(), members, List.of(), List.of()),
                MemberSignatures.EMPTY);
    }

    /** The bundle follows a gap, so the leader hashes it on arrival and never selects or verifies it. */
    private Forward createForward(BlockHeader header) {
        LyingClient client = new LyingClient(liar, CLIENT_NUMBER);
        return new Forward(
                header.epoch(),
                header.term(),
                client.certificate,
                client.signBundle(
                        0,
                        new ProducerState(1, Hash.ZERO),
                        liar.scaleCount(Limits.MAX_BLOCK_ENTRY_COUNT),
                        LyingClient.TINY_DATA));
    }

    private PublicKey drawPublicKey() {
        return new PublicKey(liar.drawHash().toBytes());
    }
}
