package org.balvane.auditlog.consensus;

import org.balvane.auditlog.format.Handover;

/**
 * Shortens a new leader's timeouts during a run of stalled terms on a fast shard, so that f stalling liars in a row
 * cost about 10 s. A run longer than f includes an honest leader, and gets the full timeouts again.
 */
final class TimeoutScale {
    private static final int SHORTENED_PERCENT = 55;
    private static final int MIN_STALLED_TERM_COUNT = 2;
    private static final long MAX_FAST_BLOCK_MILLIS = 300;

    /** A shorter term was skipped without a timeout. */
    private static final long MIN_STALLED_TERM_MILLIS = 250;

    /** A longer term ends the run. */
    private static final long MAX_STALLED_TERM_MILLIS = 5000;

    private final Context context;
    private final HealthClock health;
    private final PipelineMetrics metrics;
    private long termStartMillis;
    private int stalledTermCount;

    TimeoutScale(Context context, HealthClock health, PipelineMetrics metrics) {
        this.context = context;
        this.health = health;
        this.metrics = metrics;
    }

    void onTermChange(Handover handover) {
        long termMillis = health.getMillis() - termStartMillis;
        termStartMillis = health.getMillis();
        if (termMillis > MAX_STALLED_TERM_MILLIS) {
            stalledTermCount = 0;
        } else if (termMillis >= MIN_STALLED_TERM_MILLIS && handover == Handover.NONE) {
            stalledTermCount++;
        }
    }

    long apply(long timeoutMillis) {
        long blockMillis = metrics.getBlockMillis();
        boolean isShortened = isInStalledRun() && blockMillis > 0 && blockMillis <= MAX_FAST_BLOCK_MILLIS;
        return isShortened ? timeoutMillis * SHORTENED_PERCENT / 100 : timeoutMillis;
    }

    /** While nothing commits, no sample can correct a stretch that one slow moment or one liar caused, so it fades. */
    long getStretchMillis() {
        return metrics.getStretchMillis() >> (isInStalledRun() ? stalledTermCount - 1 : 0);
    }

    private boolean isInStalledRun() {
        return stalledTermCount >= MIN_STALLED_TERM_COUNT
                && stalledTermCount <= context.getCommittee().getFaultLimit()
                && health.getMillis() - termStartMillis <= MAX_STALLED_TERM_MILLIS;
    }
}
