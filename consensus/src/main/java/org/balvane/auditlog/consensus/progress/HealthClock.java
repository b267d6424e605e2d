package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.runtime.Context;

/**
 * The clock of every timer that can end a term. It stops while this node could not have seen progress under any
 * leader: while its process is paused, its disk is stalled, it hears less than a quorum, or the quorum is catching up.
 * A stall that hits every node alike therefore starts no election.
 */
public final class HealthClock {

    private final Context context;
    private final ProgressTracker progress;
    private long previousTickMillis = Context.NEVER;
    private long healthyMillis;
    private long unpausedMillis;
    private long rejoinedMillis;

    /** How long the quorum has waited for slow nodes, less the time since. */
    private long waitedMillis;

    private long slowQuorumMillis = Context.NEVER;
    private boolean running;

    public HealthClock(Context context, ProgressTracker progress) {
        this.context = context;
        this.progress = progress;
    }

    public long getMillis() {
        return healthyMillis;
    }

    /** Returns a time that stops only while the process is paused. */
    public long getUnpausedMillis() {
        return unpausedMillis;
    }

    public boolean isRunning() {
        return running;
    }

    public boolean isDiskStalled() {
        return context.getOldestWriteAgeMillis() >= ProgressTracker.MAX_CURRENT_LAG_MILLIS;
    }

    /** Returns when, on this clock, a quorum was last missing. */
    public long getRejoinedMillis() {
        return rejoinedMillis;
    }

    /**
     * Returns whether the quorum waits for slow nodes, or has not yet run for as long as it waited. The blocks in
     * flight and the measured rates still fit the faster nodes then.
     */
    public boolean isQuorumSettling() {
        return waitedMillis > 0;
    }

    /** Returns whether the quorum has recently waited for slow nodes, which shows a saturation before any rate does. */
    public boolean wasQuorumSlow() {
        return healthyMillis - slowQuorumMillis < ProgressTracker.MAX_LAG_MILLIS * 2;
    }

    /** {@code isQuorumCatchingUp} tells that the next block waits for nodes that are behind. */
    public void tick(boolean isQuorumCatchingUp, boolean areVotesLate) {
        long now = context.getTimeMillis();
        long elapsedMillis = Math.min(now - previousTickMillis, 2 * Context.TICK_MILLIS);
        previousTickMillis = now;
        unpausedMillis += elapsedMillis;
        waitedMillis = Math.clamp(
                waitedMillis + (isQuorumCatchingUp || areVotesLate ? elapsedMillis : -elapsedMillis),
                0,
                ProgressTracker.MAX_LAG_MILLIS);
        if (isQuorumCatchingUp || areVotesLate) {
            slowQuorumMillis = healthyMillis;
        }
        boolean hearsQuorum = progress.getReachable().size() + 1 >= context.getQuorum();
        if (!hearsQuorum) {
            rejoinedMillis = healthyMillis;
        }
        running = hearsQuorum && !isDiskStalled();
        if (running && !isQuorumCatchingUp) {
            healthyMillis += elapsedMillis;
        }
    }
}
