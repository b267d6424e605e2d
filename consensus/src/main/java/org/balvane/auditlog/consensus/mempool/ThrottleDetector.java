package org.balvane.auditlog.consensus.mempool;

import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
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

    /** When the shard last had no established term. */
    private long interruptedMillis = Context.NEVER;

    private long detectedMillis = Context.NEVER;
    private long expectedRate;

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

    void tick(boolean isOverloaded) {
        long now = context.getTimeMillis();
        if (!head.isTermEstablished()) {
            interruptedMillis = now;
        }
        // A new leader drains the backlog in its first turnaround. A mean that includes it exceeds the offered load.
        boolean includesBacklog = now - interruptedMillis < timeouts.getTurnaroundMillis(0) + LedgerState.WINDOW_MILLIS;
        long nearPeakRate = -negatedPeakRate.addValue(now, includesBacklog ? 0 : -service.getMeanRate()) * 4 / 5;
        long lateBeforeMillis = now - timeouts.getSustainedTurnaroundMillis(0);
        long oldestBlockMillis = tree.getOldestProposalMillis(head.getHeader().term(), now);
        if (oldestBlockMillis < lateBeforeMillis) {
            // The queues of links that have narrowed take this long to show.
            unexplainedMillis = Context.NEVER;
        }
        if (!head.isTermEstablished()) {
            explainedMillis = now;
            unexplainedMillis = Context.NEVER;
            detectedMillis = Context.NEVER;
        } else if (isOverloaded
                || service.getRecentRate() >= nearPeakRate
                || now - oldestBlockMillis > timeouts.getSustainedTurnaroundMillis(0) / 2) {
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
        long ageMillis = context.getTimeMillis() - detectedMillis;
        return ageMillis >= LedgerState.WINDOW_MILLIS
                && ageMillis < Timeouts.STABLE_MILLIS
                && service.getMeanRate() < expectedRate;
    }
}
