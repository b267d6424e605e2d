package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#INFLATE_CLAIMS}. */
final class InflatedClaims implements Behavior {
    private static final long HUGE_OFFSET = 1L << 60;

    private final Liar liar;

    InflatedClaims(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(
                recipients,
                message instanceof Heartbeat heartbeat
                        ? new Heartbeat(
                                heartbeat.bootId(),
                                heartbeat.sentMillis(),
                                heartbeat.echo(),
                                HUGE_OFFSET,
                                Integer.MAX_VALUE,
                                Integer.MAX_VALUE,
                                Integer.MAX_VALUE,
                                Integer.MAX_VALUE,
                                heartbeat.isSaturated())
                        : message);
    }

    @Override
    public void onTick() {
        Status status = liar.getStatus();
        int epoch = status.epoch() + RandomChoices.choose(liar.random, List.of(0, 0, 1, 1 << 30));
        long term = status.term() + RandomChoices.choose(liar.random, List.of(0L, 0L, 1L, HUGE_OFFSET));
        long height =
                status.certifiedHeight() + RandomChoices.choose(liar.random, List.of(1000L, 100_000L, HUGE_OFFSET));
        BlockId id = new BlockId(epoch, term, height, liar.drawHash());
        CheckpointVote vote =
                liar.signCheckpoint(new Checkpoint(liar.origin, height, id.hash(), epoch, height, id.hash()));
        liar.send(
                liar.others,
                RandomChoices.choose(
                        liar.random,
                        List.of(
                                liar.signPrepare(id),
                                liar.signEarlyPrepare(id),
                                new Commit(id),
                                vote,
                                new Status(status.bootId(), epoch, term, true, height, height),
                                new HistoryMissing(height))));
    }
}
