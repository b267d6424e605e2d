package org.balvane.auditlog.consensus.mempool;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Notices that the throughput fell without a congestion, and that several honest members then escalated. Their streams
 * may saturate the shard, which would excuse the leader, so this keeps the verdict from before they began.
 */
final class ThrottleDetector {
    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final Timeouts timeouts;
    private final ServiceMeter service;
    private final CensorshipDetector detector;
    private final RecentMinimum negatedPeakRate = new RecentMinimum();

    /** When the throughput was last near its peak, or the shard congested. */
    private long explainedMillis;

    /** When neither had last been so for a sustained turnaround. */
    private long unexplainedMillis = Context.NEVER;

    private long detectedMillis = Context.NEVER;
    private long expectedRate;

    /** The throughput that a throttling leader's successor has to restore, or 0. */
    private long inheritedRate;

    /** How many more terms it applies to. At most f - 1 faulty leaders follow a throttling one. */
    private int remainingTermCount;

    private long establishedMillis;

    /** For how long the successor has logged under half of {@link #inheritedRate} although nothing was saturated. */
    private long idleMillis;

    ThrottleDetector(
            Context context,
            BlockTree tree,
            CertifiedHead head,
            Timeouts timeouts,
            ServiceMeter service,
            CensorshipDetector detector) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.timeouts = timeouts;
        this.service = service;
        this.detector = detector;
    }

    /** {@code isOverloaded} includes the last seconds, and {@code isSaturated} only the present. */
    void tick(boolean isOverloaded, boolean isSaturated) {
        long now = context.getTimeMillis();
        long nearPeakRate = -negatedPeakRate.addValue(now, -service.getMeanRate()) * 4 / 5;
        long lateBeforeMillis = now - timeouts.getSustainedTurnaroundMillis(0);
        long oldestBlockMillis = tree.getOldestProposalMillis(head.getHeader().term(), now);
        if (oldestBlockMillis < lateBeforeMillis) {
            // The queues of links that have narrowed take this long to show.
            unexplainedMillis = Context.NEVER;
        }
        boolean areBlocksLate = now - oldestBlockMillis > timeouts.getSustainedTurnaroundMillis(0) / 2;
        updateInheritedVerdict(isSaturated || areBlocksLate);
        if (!head.isTermEstablished()) {
            explainedMillis = now;
            unexplainedMillis = Context.NEVER;
            detectedMillis = Context.NEVER;
        } else if (isOverloaded || service.getRecentRate() >= nearPeakRate || areBlocksLate) {
            explainedMillis = now;
        } else if (explainedMillis <= lateBeforeMillis) {
            unexplainedMillis = now;
        }
        // The faulty members and one that cannot reach the leader are too few.
        if (detector.countSendersSince(now - timeouts.getTurnaroundMillis(0))
                <= context.getCommittee().getFaultLimit() + 1) {
            // A congestion holds escalations back. Otherwise few members wait, so a lower throughput is a lower load.
            if (!isOverloaded) {
                detectedMillis = Context.NEVER;
            }
        } else if (now - detectedMillis >= Timeouts.STABLE_MILLIS
                && now - unexplainedMillis < timeouts.getTurnaroundMillis(0)) {
            detectedMillis = now;
            expectedRate = nearPeakRate;
        }
    }

    /** The leader has a scoring window to restore the throughput, or to hand over if its own link is the cause. */
    boolean isLeaderThrottling() {
        return idleMillis >= LedgerState.WINDOW_MILLIS || hasOwnVerdict();
    }

    void onTermChange() {
        if (hasOwnVerdict()) {
            inheritedRate = expectedRate;
            remainingTermCount = context.getCommittee().getFaultLimit();
        }
        remainingTermCount = Math.max(0, remainingTermCount - 1);
        if (remainingTermCount == 0) {
            inheritedRate = 0;
        }
        establishedMillis = context.getTimeMillis();
        explainedMillis = establishedMillis;
        unexplainedMillis = Context.NEVER;
        detectedMillis = Context.NEVER;
        idleMillis = 0;
    }

    private boolean hasOwnVerdict() {
        long ageMillis = context.getTimeMillis() - detectedMillis;
        return ageMillis >= LedgerState.WINDOW_MILLIS
                && ageMillis < Timeouts.STABLE_MILLIS
                && service.getMeanRate() < expectedRate;
    }

    /**
     * The streams that one throttling leader caused would excuse the next for seconds. A real fall in capacity keeps
     * some resource saturated, so it adds nothing to {@link #idleMillis}.
     */
    private void updateInheritedVerdict(boolean isSaturated) {
        long now = context.getTimeMillis();
        if (!head.isTermEstablished()) {
            establishedMillis = now;
        } else if (service.getMeanRate() >= inheritedRate || now - establishedMillis >= Timeouts.RESUME_LIMIT_MILLIS) {
            inheritedRate = 0;
            idleMillis = 0;
        } else if (!isSaturated && 2 * service.getRecentRate() < inheritedRate) {
            idleMillis += Context.TICK_MILLIS;
        }
    }
}
