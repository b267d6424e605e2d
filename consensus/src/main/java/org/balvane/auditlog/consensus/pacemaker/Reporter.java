package org.balvane.auditlog.consensus.pacemaker;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.balvane.auditlog.consensus.mempool.Escalator;
import org.balvane.auditlog.consensus.mempool.RecordPool;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.recovery.Recovery;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Observes how far each peer's own votes trail this node's checkpoints, and signs one report per scoring window. */
public final class Reporter {

    private record OpenWindow(long window, long dueMillis) {}

    private final Context context;
    private final ProgressTracker progress;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final RecordPool records;
    private final Escalator escalator;
    private final Recovery recovery;
    private final Deque<OpenWindow> unreported = new ArrayDeque<>();
    private final int[] freshCounts;
    private final int[] laggingCounts;
    private int sampleCount;
    private long newestWindow = -1;

    /** This node's oldest report that the log lacks, and when it was sent. */
    private @Nullable Report pendingReport;

    private long pendingSinceMillis;
    private boolean slowTurnaround;

    /** By how much this leader's earlier reports exceeded the sustained turnaround. Faster ones pay it back. */
    private long spentReserveMillis;

    /** What {@link #spentReserveMillis} becomes if the pending report is logged now. */
    private long pendingSpentMillis;

    /** What this node's last report of this term said. */
    private boolean wasLeaderSlow;

    /** Whether the leader has been slow again since. */
    private boolean isStillSlow;

    private long reportedMillis;

    public Reporter(
            Context context,
            ProgressTracker progress,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            RecordPool records,
            Escalator escalator,
            Recovery recovery) {
        this.context = context;
        this.progress = progress;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.records = records;
        this.escalator = escalator;
        this.recovery = recovery;
        this.freshCounts = new int[Limits.MAX_MEMBER_COUNT];
        this.laggingCounts = new int[freshCounts.length];
    }

    /** Discards what is known of the leader's turnaround: the term has ended, or the shard waits for slow nodes or links. */
    public void resetTurnaround() {
        pendingReport = null;
        spentReserveMillis = 0;
        pendingSpentMillis = 0;
        slowTurnaround = false;
        wasLeaderSlow = false;
        isStillSlow = false;
    }

    public void onCheckpoint(boolean isNewEpoch) {
        long window = tree.getRoot().getHeader().summary().window();
        if (window > newestWindow || isNewEpoch) {
            newestWindow = window;
            // A report follows the opening of its window by a fixed time, so liars cannot speed the windows up.
            // The first window is the exception: the log has no time, and takes no entries, until it closes.
            long delayMillis = window == 0 ? 0 : LedgerState.WINDOW_MILLIS;
            unreported.add(new OpenWindow(window, context.getTimeMillis() + delayMillis));
            unreported.removeIf(open -> open.window() < window - 2);
        }
        if (pendingReport != null && !tree.getRoot().isAdmissible(pendingReport)) {
            pendingReport = null;
            spentReserveMillis = pendingSpentMillis;
        }
    }

    public void tick() {
        if (health.isRunning() && progress.classify(tree.getRootHeight()) == PeerState.CURRENT) {
            recordSample();
        }
        if (context.canVote()
                && !unreported.isEmpty()
                && unreported.getFirst().dueMillis() <= context.getTimeMillis()
                // Recovery takes a disk without vote state for a lost one if its member has reported on a later window.
                && (unreported.getFirst().window() == 0 || votes.hasDurableState())) {
            report(unreported.removeFirst().window());
        }
    }

    /** Returns whether the leader was slow in the last scoring window and is in this one. A verdict may be minutes away. */
    boolean isLeaderPersistentlySlow() {
        return isStillSlow || escalator.isStarvationPersistent();
    }

    /** Faulty members and a few overloaded ones could form a verdict or a quorum, so those judge only by escalations. */
    private boolean isLeaderSlow() {
        return head.isTermEstablished()
                && !escalator.isOverloaded()
                && (slowTurnaround || escalator.isMemberStarved() || escalator.isStarvationPersistent());
    }

    private void recordSample() {
        if (pendingReport != null && !escalator.isOverloaded()) {
            long inFlightBytes = timeouts.getInFlightBytes();
            long waitedMillis = health.getMillis() - pendingSinceMillis - timeouts.getSigningMillis();
            long sustainedMillis = timeouts.getSustainedTurnaroundMillis(inFlightBytes);
            long reserveMillis = timeouts.getTurnaroundMillis(inFlightBytes) - sustainedMillis;
            long excessMillis = spentReserveMillis + waitedMillis - sustainedMillis;
            pendingSpentMillis = Math.clamp(excessMillis, 0, reserveMillis);
            slowTurnaround |= excessMillis > reserveMillis;
        }
        isStillSlow = wasLeaderSlow
                && health.getMillis() - reportedMillis >= timeouts.getTurnaroundMillis(0)
                && isLeaderSlow();
        // A node that has just started has not seen any peer lag yet.
        if (health.getMillis() < ProgressTracker.MAX_LAG_MILLIS) {
            return;
        }
        sampleCount++;
        for (int member : context.getOtherVoters()) {
            long lagMillis = progress.getLagMillis(member);
            freshCounts[member] += lagMillis <= ProgressTracker.MAX_LAG_MILLIS / 2 ? 1 : 0;
            laggingCounts[member] += lagMillis > ProgressTracker.MAX_LAG_MILLIS ? 1 : 0;
        }
    }

    private void report(long window) {
        wasLeaderSlow = isLeaderSlow();
        Observation observation = new Observation(
                context.getEpoch(),
                window,
                Math.max(0, context.getWallClockMillis()),
                selectMajority(freshCounts),
                selectMajority(laggingCounts),
                votes.getTerm(),
                wasLeaderSlow,
                recovery.isRolledBack());
        Report report = Report.sign(context.getOrigin(), context.self, observation, context.getSigner());
        records.publish(report);
        reportedMillis = health.getMillis();
        isStillSlow = false;
        if (pendingReport == null && head.isTermEstablished()) {
            pendingReport = report;
            pendingSinceMillis = health.getMillis();
            pendingSpentMillis = 0;
        }
        Arrays.fill(freshCounts, 0);
        Arrays.fill(laggingCounts, 0);
        sampleCount = 0;
        slowTurnaround = false;
    }

    private MemberSet selectMajority(int[] counts) {
        return context.getOtherVoters().filter(member -> 2 * counts[member] > sampleCount);
    }
}
