package org.balvane.auditlog.testkit.simulator.checkers;

import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/**
 * P8: while a quorum of honest nodes is connected by a timely network, receipts for new entries arrive within 10 s.
 * Each member that is lying at the time may add one term's timeouts.
 */
final class ResumptionChecker extends Checker {
    private static final int LIMIT_MILLIS = 10_000;
    private static final int MILLIS_PER_LIAR = 3000;

    private long lastReceiptMillis;

    ResumptionChecker(SimulatedShard shard) {
        super(shard, Property.P8_QUORUM_RESUMES);
    }

    @Override
    public void onReceipt(SimulatedNode node, SimulatedProducer.Acknowledgement acknowledgement) {
        if (acknowledgement.createdMillis() >= shard.getLastChangeMillis()) {
            lastReceiptMillis = shard.getTimeMillis();
        }
    }

    @Override
    public void checkPeriodically() {
        long stallMillis = shard.getTimeMillis() - Math.max(lastReceiptMillis, shard.getLastChangeMillis());
        if (stallMillis > LIMIT_MILLIS + (shard.getLies().isEmpty() ? 0 : MILLIS_PER_LIAR * settings.liars.size())) {
            MemberSet core = shard.getConnectivity().core();
            require(
                    core.size() < settings.getQuorum() || !shard.getNetwork().isTimely(),
                    () -> "members " + core + " are connected and gave no receipt for " + stallMillis + " ms");
        }
    }
}
