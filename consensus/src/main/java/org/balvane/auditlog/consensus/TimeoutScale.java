package org.balvane.auditlog.consensus;

import org.balvane.auditlog.format.Handover;

/**
 * Shortens a new leader's timeouts during a run of stalled terms, so that f stalling liars in a row cost about 10 s. A
 * run longer than f includes an honest leader, and gets the full timeouts again. See journal/stalling-liars.md.
 */
final class TimeoutScale {
    private static final int MIN_STALLED_TERM_COUNT = 2;

    /** Covers one retransmission and the signature checks of a term change. */
    private static final long SLACK_MILLIS = 160;

    /** A longer term ends the run. */
    private static final long MAX_STALLED_TERM_MILLIS = 5000;

    /** A leader that has sent nothing for this long has crashed or is cut off, which says nothing about its successors. */
    private static final long LEADER_SILENCE_MILLIS = 800;

    private final Context context;
    private final HealthClock health;
    private final PipelineMetrics metrics;
    private long termStartMillis;
    private boolean hasTimedOut;
    private int stalledTermCount;

    /** The terms that have ended since the run began, including those that were skipped without a timeout. */
    private long endedTermCount;

    TimeoutScale(Context context, HealthClock health, PipelineMetrics metrics) {
        this.context = context;
        this.health = health;
        this.metrics = metrics;
    }

    /** Notes that this node suspects the current term because a timeout expired. */
    void recordTimeout() {
        hasTimedOut = true;
    }

    void onTermChange(TermChange change) {
        boolean isStalled = hasTimedOut && change.handover() == Handover.NONE;
        if (!isTermYoung()) {
            stalledTermCount = 0;
            isStalled &= change.previousLeader() >= 0
                    && context.peers.getHeard(LEADER_SILENCE_MILLIS).contains(change.previousLeader());
        }
        endedTermCount = stalledTermCount == 0 ? 1 : endedTermCount + change.term() - change.previousTerm();
        stalledTermCount += isStalled ? 1 : 0;
        termStartMillis = health.getMillis();
        hasTimedOut = false;
    }

    boolean isInStalledRun() {
        return stalledTermCount >= MIN_STALLED_TERM_COUNT
                && endedTermCount < context.getCommittee().getFaultLimit()
                && isTermYoung();
    }

    /**
     * Returns {@code timeoutMillis}, or in a stalled run at most the time that {@code hopCount} message delays need. The
     * delay is measured on votes in which no leader has a part, so it follows a slow network or machine.
     */
    long limit(long timeoutMillis, int hopCount) {
        return isInStalledRun()
                ? Math.min(timeoutMillis, SLACK_MILLIS + hopCount * metrics.getHopMillis())
                : timeoutMillis;
    }

    /** While nothing commits, no sample can correct a stretch that one slow moment or one liar caused, so it fades. */
    long getStretchMillis() {
        return metrics.getStretchMillis() >> (isInStalledRun() ? stalledTermCount - 1 : 0);
    }

    private boolean isTermYoung() {
        return health.getMillis() - termStartMillis <= MAX_STALLED_TERM_MILLIS;
    }
}
