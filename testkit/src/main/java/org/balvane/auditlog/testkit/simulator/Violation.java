package org.balvane.auditlog.testkit.simulator;

/** A failed check. It is an {@link Error}, so that a replica's handler for bad input cannot catch it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(Property property, SimulatedShard shard, String description) {
        super(property + ": at " + shard.getTimeMillis() + " ms in shard " + shard.getIndex() + ", " + description);
    }
}
