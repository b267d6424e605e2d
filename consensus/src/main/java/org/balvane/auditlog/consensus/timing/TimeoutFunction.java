package org.balvane.auditlog.consensus.timing;

/** The length of every timeout that can end a term (journal/pacemaker.md). */
public final class TimeoutFunction {
    /** Rides out a pause of the leader's process. */
    public static final long FULL_SLACK_MILLIS = 720;

    /** What failed terms may waste together before their timeouts are strict. */
    static final long SHARED_ALLOWANCE_MILLIS = 3 * FULL_SLACK_MILLIS;

    /** Covers one retransmission. */
    static final long MIN_SLACK_MILLIS = 120;

    /** The slack of f faulty leaders in a row. P8 has room for it whatever f is, so smaller shards keep more per term. */
    private static final long RUN_SLACK_MILLIS = 14 * MIN_SLACK_MILLIS;

    private TimeoutFunction() {}

    /**
     * @param hopMillis the measured delay of one message to the quorum
     * @param transferMillis the time that the quorum's links and disks need for the bytes involved
     * @param run the terms that have failed since one last lasted
     */
    static long computeTimeoutMillis(
            Deadline deadline, long hopMillis, long transferMillis, FailedRun run, int faultLimit) {
        // The slack falls with the wasted time, but not for the first timeout: one failure says nothing about the next
        // leader.
        long minSlackMillis =
                Math.clamp(RUN_SLACK_MILLIS / Math.max(1, faultLimit), MIN_SLACK_MILLIS, FULL_SLACK_MILLIS);
        long slackMillis =
                Math.clamp((SHARED_ALLOWANCE_MILLIS - run.stalledMillis()) / 2, minSlackMillis, FULL_SLACK_MILLIS);
        // Among f + 1 failed terms one had an honest leader. The slack then doubles with each further one, from a low
        // start, because the next leader may still be faulty.
        if (run.termCount() > faultLimit) {
            double doubledMillis = Math.scalb(FULL_SLACK_MILLIS / 4.0, run.termCount() - faultLimit);
            // The other half of the longest timeout is left for the measured delays.
            slackMillis = Math.max(slackMillis, (long) Math.min(doubledMillis, Timeouts.MAX_TIMEOUT_MILLIS / 2.0));
        }
        return slackMillis + deadline.getHopCount() * hopMillis + transferMillis;
    }
}
