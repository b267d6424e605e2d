package org.balvane.auditlog.consensus.pacemaker;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.balvane.auditlog.consensus.mempool.RecordPool;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.recovery.Recovery;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerState;

/** Observes how far each peer's own votes trail this node's checkpoints, and signs one report per scoring window. */
public final class Reporter {

    private record OpenWindow(long window, long dueMillis) {}

    private final Context context;
    private final ProgressTracker progress;
    private final BlockTree tree;
    private final VoteJournal votes;

    private final HealthClock health;
    private final RecordPool records;
    private final ComplaintPolicy complaints;
    private final Recovery recovery;
    private final Deque<OpenWindow> unreported = new ArrayDeque<>();
    private final int[] freshCounts;
    private final int[] laggingCounts;
    private int sampleCount;
    private long newestWindow = -1;
    private long complainedTerm;

    public Reporter(
            Context context,
            ProgressTracker progress,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            RecordPool records,
            ComplaintPolicy complaints,
            Recovery recovery) {
        this.context = context;
        this.progress = progress;
        this.tree = tree;
        this.votes = votes;

        this.health = health;

        this.records = records;
        this.complaints = complaints;
        this.recovery = recovery;
        this.freshCounts = new int[Limits.MAX_MEMBER_COUNT];
        this.laggingCounts = new int[freshCounts.length];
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
    }

    public void tick() {
        if (health.isRunning() && progress.classify(tree.getRootHeight()) == PeerState.CURRENT) {
            recordSample();
        }
        if (context.canVote()
                && !unreported.isEmpty()
                && (unreported.getFirst().dueMillis() <= context.getTimeMillis() || isComplaintDue())
                // Recovery takes a disk without vote state for a lost one if its member has reported on a later window.
                && (unreported.getFirst().window() == 0 || votes.hasDurableState())) {
            report(unreported.removeFirst().window());
        }
    }

    /** A complaint that would end the term does not wait for the end of the window. */
    private boolean isComplaintDue() {
        return complaints.isComplaining()
                && votes.getLeader() != context.self
                && complainedTerm < votes.getTerm()
                && tree.getRoot().acceptsComplaint(context.self);
    }

    private void recordSample() {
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

        Observation observation = new Observation(
                context.getEpoch(),
                window,
                Math.max(0, context.getWallClockMillis()),
                selectMajority(freshCounts),
                selectMajority(laggingCounts),
                votes.getTerm(),
                complaints.isLeaderSlowIn(window),
                recovery.isRolledBack());
        Report report = Report.sign(context.getOrigin(), context.self, observation, context.getSigner());
        records.publish(report);
        if (isComplaintDue()) {
            complainedTerm = votes.getTerm();
        }
        Arrays.fill(freshCounts, 0);
        Arrays.fill(laggingCounts, 0);
        sampleCount = 0;
    }

    private MemberSet selectMajority(int[] counts) {
        return context.getOtherVoters().filter(member -> 2 * counts[member] > sampleCount);
    }
}
