package org.balvane.auditlog.testkit.simulator.checkers;

import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** P7: a node that cannot reach a quorum gives no new receipt, confirms no read, and soon refuses appends. */
final class MinorityChecker extends Checker {
    private static final int REFUSAL_DELAY_MILLIS = 5000;

    MinorityChecker(SimulatedShard shard) {
        super(shard, Property.P7_MINORITY_REFUSES);
    }

    @Override
    public void onReceipt(SimulatedNode node, SimulatedProducer.Acknowledgement acknowledgement) {
        require(
                !isInMinoritySince(node, acknowledgement.createdMillis()),
                () -> node + " issues a receipt without a quorum");
    }

    @Override
    public void onConfirmedRead(SimulatedNode node, long startMillis, BlockHeader newestAtStart) {
        require(!isInMinoritySince(node, startMillis), () -> node + " confirms a read without a quorum");
    }

    @Override
    public void onAdmission(SimulatedNode node, Admission admission) {
        require(
                admission != Admission.ACCEPTED
                        || !isInMinoritySince(node, shard.getTimeMillis() - REFUSAL_DELAY_MILLIS),
                () -> node + " accepts an append after " + REFUSAL_DELAY_MILLIS + " ms without a quorum");
    }

    private boolean isInMinoritySince(SimulatedNode node, long timeMillis) {
        return node.isHonest()
                && timeMillis > shard.getLastChangeMillis()
                && shard.getConnectivity().minority().contains(node.getEndpoint());
    }
}
