package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import java.util.function.Supplier;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.Consortium;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Violation;

/**
 * After healing, every producer gets a receipt for a new bundle, every configuration is activated, and every honest
 * node recovers, catches up and confirms a read.
 */
final class ProgressChecker extends Checker {
    private static final int READ_RETRY_MILLIS = 100;

    private MemberSet confirmedReaders = MemberSet.EMPTY;
    private long heightAtLastChange;
    private long nextReadMillis;

    ProgressChecker(SimulatedShard shard) {
        super(shard, Property.PROGRESS_AFTER_HEALING);
    }

    @Override
    public void onFaultChange() {
        heightAtLastChange = shard.getNewestHeader().height();
        confirmedReaders = MemberSet.EMPTY;
    }

    @Override
    public void onConfirmedRead(SimulatedNode node, long startMillis, BlockHeader newestAtStart) {
        confirmedReaders = confirmedReaders.with(node.getMember());
    }

    @Override
    public void collectUnmetObligations(List<Supplier<Violation>> unmet) {
        for (SimulatedProducer producer : shard.getWorkload().getProducers()) {
            expect(
                    unmet,
                    producer.hasReceiptSince(shard.getLastChangeMillis()),
                    () -> "producer " + producer.getId() + " has no new receipt");
        }
        int epoch = findExpectedEpoch();
        boolean startsReads = shard.getTimeMillis() >= nextReadMillis;
        if (startsReads) {
            nextReadMillis = shard.getTimeMillis() + READ_RETRY_MILLIS;
        }
        for (SimulatedNode node : shard.getHonestNodes()) {
            BlockHeader header = node.getCheckpointedHeader();
            boolean caughtUp = header.height() > heightAtLastChange && header.epoch() >= epoch;
            expect(
                    unmet,
                    caughtUp,
                    () -> node + " is at " + header.computeId() + "; expected epoch " + epoch + " above height "
                            + heightAtLastChange);
            boolean confirmed = confirmedReaders.contains(node.getMember());
            expect(unmet, confirmed, () -> node + " confirms no read");
            if (caughtUp && !confirmed && startsReads) {
                shard.getWorkload().read(node, result -> {});
            }
        }
    }

    /** A newcomer that lies can stay away, which delays its epoch for days. */
    private int findExpectedEpoch() {
        Consortium consortium = shard.getSimulation().getConsortium();
        int epoch = shard.getEpoch();
        while (epoch < consortium.getNewest().getEpoch()
                && consortium
                        .getVoters(epoch + 1)
                        .subtract(consortium.getVoters(epoch))
                        .intersect(settings.liars)
                        .isEmpty()) {
            epoch++;
        }
        return epoch;
    }
}
