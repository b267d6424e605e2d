package org.balvane.auditlog.consensus.timing;

/**
 * Consecutive short terms. The time that they wasted counts against their successors, so that faulty leaders in a row share one allowance.
 *
 * @param termCount the terms that ended by suspicions, or by a handover after a stall
 * @param stalledMillis how long this node waited in vain during the run
 */
public record FailedRun(int termCount, long stalledMillis) {
    public static final FailedRun NONE = new FailedRun(0, 0);
}
