package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/**
 * P8: while a quorum of honest nodes is connected by a timely network, receipts for new entries arrive within 10 s,
 * and no producer of an honest member goes that long without any receipt.
 */
final class ResumptionChecker extends Checker {
    private static final int LIMIT_MILLIS = 10_000;

    private final Map<ProducerId, Long> receiptMillisByProducer = new HashMap<>();
    private long lastReceiptMillis;

    ResumptionChecker(SimulatedShard shard) {
        super(shard, Property.P8_QUORUM_RESUMES);
    }

    @Override
    public void onReceipt(SimulatedNode node, SimulatedProducer.Acknowledgement acknowledgement) {
        receiptMillisByProducer.put(acknowledgement.producer(), shard.getTimeMillis());
        if (acknowledgement.createdMillis() >= shard.getLastChangeMillis()) {
            lastReceiptMillis = shard.getTimeMillis();
        }
    }

    @Override
    public void checkPeriodically() {
        checkStall(lastReceiptMillis, "a new entry");
        for (SimulatedProducer producer : shard.getWorkload().getProducers()) {
            ProducerId id = producer.getId();
            if (!settings.liars.contains(id.member())) {
                checkStall(receiptMillisByProducer.computeIfAbsent(id, _ -> shard.getTimeMillis()), id);
            }
        }
    }

    private void checkStall(long receiptMillis, Object recipient) {
        long stallMillis = shard.getTimeMillis() - Math.max(receiptMillis, shard.getLastChangeMillis());
        if (stallMillis > LIMIT_MILLIS) {
            MemberSet core = shard.getConnectivity().core();
            require(
                    core.size() < shard.getQuorum() || !shard.getNetwork().isTimely(),
                    () -> "members " + core + " are connected and gave no receipt for " + recipient + " in "
                            + stallMillis + " ms");
        }
    }
}
