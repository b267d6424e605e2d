package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.LockReply;
import org.balvane.auditlog.consensus.message.LockRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.RangeOffer;
import org.balvane.auditlog.consensus.message.RangeReply;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Snapshot;

/** See {@link Lie#FALSE_DATA}. Half of the lies are of a kind that the receiver cannot detect. */
final class FalseData implements Behavior {
    private static final BlockId OLDEST_BLOCK = new BlockId(0, 0, 0, Hash.ZERO);

    private final Liar liar;

    FalseData(Liar liar) {
        this.liar = liar;
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        if (message instanceof LockRequest request) {
            BlockId unreachable =
                    new BlockId(liar.getStatus().epoch(), liar.getStatus().term(), 1L << 40, liar.drawHash());
            liar.send(sender, new LockReply(request.nonce(), liar.random.nextBoolean() ? OLDEST_BLOCK : unreachable));
            return false;
        }
        return true;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        boolean detectable = liar.random.nextBoolean();
        outlet.send(
                recipients,
                switch (message) {
                    case Status status ->
                        new Status(
                                status.bootId(),
                                status.epoch(),
                                status.term(),
                                status.hasElection(),
                                status.certifiedHeight() + 100_000,
                                status.committedHeight() + 100_000);
                    case RecoveryReply reply ->
                        new RecoveryReply(
                                reply.nonce(),
                                true,
                                new Status(reply.status().bootId(), 0, 0, false, 0, 0),
                                null,
                                null,
                                null,
                                null);
                    case PayloadReply reply ->
                        detectable
                                ? new PayloadReply(reply.header(), liar.corrupt(reply.payload()))
                                : new HistoryMissing(reply.header().header().height());
                    case ChunkReply reply ->
                        new ChunkReply(reply.height(), reply.hash(), reply.index(), liar.corrupt(reply.data()));
                    case RangeMessage reply ->
                        detectable
                                ? forgeRangeMessage(reply)
                                : new HistoryMissing(
                                        reply.range().last().header().height());
                    case SnapshotReply(Snapshot snapshot) ->
                        new SnapshotReply(new Snapshot(
                                snapshot.certified(),
                                snapshot.frontier(),
                                snapshot.configurations(),
                                liar.corrupt(snapshot.state())));
                    default -> message;
                });
    }

    private RangeMessage forgeRangeMessage(RangeMessage real) {
        CertifiedRange forged = forgeRange(real.range().last().header());
        return real instanceof RangeReply ? new RangeReply(forged) : new RangeOffer(forged);
    }

    private CertifiedRange forgeRange(BlockHeader real) {
        BlockHeader forged = new BlockHeader(
                real.origin(),
                real.leadership(),
                real.height() + 1,
                real.computeHash(),
                real.payload(),
                real.summary(),
                Handover.NONE);
        return new CertifiedRange(
                List.of(real),
                new CertifiedHeader(
                        forged, liar.forgeQuorum(forged.toCheckpoint().getSignedMessage())));
    }
}
