package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** A replica's callbacks and reachable objects stay within bounds that do not depend on the length of the log. */
final class MemoryChecker extends Checker {
    private static final int MAX_CALLBACKS_PER_MEMBER = 2000;
    private static final int MAX_OBJECTS_PER_MEMBER = 10_000;
    private static final int MEASUREMENT_INTERVAL_MILLIS = 10_000;

    private long nextMeasurementMillis = MEASUREMENT_INTERVAL_MILLIS;

    MemoryChecker(SimulatedShard shard) {
        super(shard, Property.BOUNDED_MEMORY);
    }

    @Override
    public void checkPeriodically() {
        if (shard.getTimeMillis() >= nextMeasurementMillis) {
            nextMeasurementMillis += MEASUREMENT_INTERVAL_MILLIS;
            measureNode();
        }
    }

    /** Measures one node, because the traversal costs as much as a second of simulated time. */
    private void measureNode() {
        List<SimulatedNode> nodes = shard.getHonestNodes();
        if (nodes.isEmpty()) {
            return;
        }
        SimulatedNode node = nodes.get(
                Math.floorMod(settings.seed + shard.getTimeMillis() / MEASUREMENT_INTERVAL_MILLIS, nodes.size()));
        require(
                node.getPendingCallbackCount() <= MAX_CALLBACKS_PER_MEMBER * settings.memberCount,
                () -> node + " has " + node.getPendingCallbackCount() + " pending callbacks");
        int objectCount = ObjectGraph.countObjects(node.getReplica());
        require(
                objectCount <= MAX_OBJECTS_PER_MEMBER * settings.memberCount,
                () -> node + " retains " + objectCount + " objects");
    }
}
