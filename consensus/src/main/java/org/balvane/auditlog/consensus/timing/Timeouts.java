package org.balvane.auditlog.consensus.timing;

import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.PeakAverage;
import org.balvane.auditlog.format.BlockHeader;

/** Evaluates the {@link TimeoutFunction} on present measurements, none of which the leader controls. */
public final class Timeouts {
    /** The time between blocks without entries. It doubles in a shard that has logged none for {@link #IDLE_SHARD_MILLIS}. */
    public static final long IDLE_INTERVAL_MILLIS = 250;

    private static final long IDLE_SHARD_MILLIS = 5000;

    /** No progress timeout is longer, so that a connected quorum resumes within 10 s (P8). */
    public static final long MAX_TIMEOUT_MILLIS = 5000;

    private static final int YOUNG_TERM_DIVISOR = 4;

    /** A leader keeps its term through a pause of this length. */
    public static final long MAX_PAUSE_MILLIS = 500;

    /** The bytes that a node sends per payload byte, which is about 2, times a margin of 2. */
    private static final int TRANSFER_FACTOR = 4;

    private final Context context;
    private final NetworkEstimator estimator;
    private final Uplink uplink;
    private FailedRun run = FailedRun.NONE;
    private long treeSize;
    private final PeakAverage checkpointGapMillis = new PeakAverage();
    private long treeGrownMillis = Context.NEVER;

    public Timeouts(Context context, NetworkEstimator estimator, Uplink uplink) {
        this.context = context;
        this.estimator = estimator;
        this.uplink = uplink;
    }

    public void onCheckpoint(BlockHeader header) {
        if (header.treeSize() > treeSize) {
            treeSize = header.treeSize();
            checkpointGapMillis.add(Math.min(context.getTimeMillis() - treeGrownMillis, IDLE_SHARD_MILLIS));
            treeGrownMillis = context.getTimeMillis();
        }
    }

    /** Returns the recent peak of the time between checkpoints with entries. */
    long getCheckpointGapMillis() {
        return checkpointGapMillis.get();
    }

    public long getIdleIntervalMillis() {
        return context.getTimeMillis() - treeGrownMillis >= IDLE_SHARD_MILLIS
                ? 2 * IDLE_INTERVAL_MILLIS
                : IDLE_INTERVAL_MILLIS;
    }

    /** Returns the current leader's time for {@code deadline} if it has to move {@code payloadBytes}. */
    public long getMillis(Deadline deadline, long payloadBytes) {
        return computeMillis(deadline, payloadBytes, run);
    }

    /** Like {@link #getMillis}, with the slack that failed terms have used up. */
    public long getUnshortenedMillis(Deadline deadline, long payloadBytes) {
        return Math.max(getMillis(deadline, payloadBytes), computeMillis(deadline, payloadBytes, FailedRun.NONE));
    }

    /** Like {@link #getMillis}, without any slack. */
    public long getDelayMillis(Deadline deadline, long payloadBytes) {
        return deadline.getHopCount() * estimator.getPeerHopMillis() + getTransferMillis(payloadBytes);
    }

    /** Returns how long an item behind {@code payloadBytes} may wait for the log in all, under any number of leaders. */
    public long getTurnaroundMillis(long payloadBytes) {
        return getIdleIntervalMillis()
                - IDLE_INTERVAL_MILLIS
                + computeMillis(Deadline.INCLUSION, payloadBytes, FailedRun.NONE);
    }

    /** Returns how long items may wait as a rule. The rest of a turnaround is a reserve for rare delays, which they share. */
    public long getSustainedTurnaroundMillis(long payloadBytes) {
        return getTurnaroundMillis(payloadBytes) - TimeoutFunction.FULL_SLACK_MILLIS / 2;
    }

    /** Returns the round of signatures from a block's commit to its checkpoint, which no turnaround includes. */
    public long getSigningMillis() {
        return estimator.getHopMillis();
    }

    /** Returns the time after which a message is taken for lost if its answer has not come. */
    public long getRetransmissionMillis() {
        return 2 * (Context.TICK_MILLIS + estimator.getHopMillis());
    }

    /** Returns the payload bytes in flight for which a leader is given time. */
    public long getInFlightBytes() {
        return uplink.getInFlightBytes();
    }

    /** Returns the time that the quorum's links, processors and disks may need for {@code payloadBytes}. */
    public long getTransferMillis(long payloadBytes) {
        return getTransferMillis(payloadBytes, uplink.getQuorumRate());
    }

    /** Likewise, for links that carry {@code linkRate} bytes per millisecond. */
    public long getTransferMillis(long payloadBytes, long linkRate) {
        return payloadBytes * TRANSFER_FACTOR / linkRate
                + payloadBytes * estimator.getWorkMillis() / DeliveryWindow.MIN_BYTES;
    }

    /**
     * Returns whether several leaders in a row have failed, and all of them may be faulty. Up to f can, so each gets
     * only the time that an honest one needs.
     */
    public boolean areTimeoutsStrict() {
        return isStrict(run);
    }

    /** Returns whether this node's work stops its timers, and takes over twice as long as that of some honest peer. */
    public boolean isOwnWorkSlow() {
        long workMillis = context.getWorkMillis();
        return workMillis >= ProgressTracker.MAX_CURRENT_LAG_MILLIS
                && estimator.countPeers(heartbeat -> 2L * heartbeat.workMillis() < workMillis)
                        > context.getCommittee().getFaultLimit();
    }

    public FailedRun getRun() {
        return run;
    }

    public void setRun(FailedRun newRun) {
        run = newRun;
    }

    /** Returns whether checkpoints come so often that a live leader sends in every tick. */
    public boolean isShardBusy() {
        return context.getTimeMillis() - treeGrownMillis < ProgressTracker.SILENCE_MILLIS
                && checkpointGapMillis.get() <= 2 * Context.TICK_MILLIS;
    }

    /** Returns the longest silence that a pause of a peer's process explains. */
    public long getSilenceMillis() {
        return Context.TICK_MILLIS + MAX_PAUSE_MILLIS + estimator.getHopMillis();
    }

    /** A young term cuts idle blocks more often, so that a leader that stalls right after its start is soon found out. */
    public static long getMaxBlockIntervalMillis(long termAgeMillis) {
        return Math.min(termAgeMillis / YOUNG_TERM_DIVISOR, 2 * IDLE_INTERVAL_MILLIS);
    }

    private boolean isStrict(FailedRun failedRun) {
        return failedRun.termCount() > 1
                && failedRun.termCount() <= context.getCommittee().getFaultLimit()
                && failedRun.stalledMillis() >= TimeoutFunction.SHARED_ALLOWANCE_MILLIS;
    }

    private long computeMillis(Deadline deadline, long payloadBytes, FailedRun failedRun) {
        return TimeoutFunction.computeTimeoutMillis(
                deadline,
                // The slowest honest timer ends a faulty leader's term. A node that the quorum needs is in its peers'
                // hops.
                isStrict(failedRun) ? estimator.getPeerHopMillis() : estimator.getHopMillis(),
                getTransferMillis(payloadBytes),
                failedRun,
                context.getCommittee().getFaultLimit());
    }
}
