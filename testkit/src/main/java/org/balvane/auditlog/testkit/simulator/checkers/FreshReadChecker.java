package org.balvane.auditlog.testkit.simulator.checkers;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** P5: a confirmed read covers every checkpoint that any node had exposed when the read began. */
final class FreshReadChecker extends Checker {
    FreshReadChecker(SimulatedShard shard) {
        super(shard, Property.P5_FRESH_READ);
    }

    @Override
    public void onConfirmedRead(SimulatedNode node, long startMillis, BlockHeader newestAtStart) {
        long height = node.getCheckpointedHeader().height();
        require(
                height >= newestAtStart.height(),
                () -> node + " confirms a read at height " + height + "; height " + newestAtStart.height()
                        + " was checkpointed when the read began at " + startMillis + " ms");
    }
}
