package org.balvane.auditlog.consensus.pacemaker;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.balvane.auditlog.consensus.mempool.Forwarder;
import org.balvane.auditlog.consensus.mempool.RecordPool;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.recovery.Recovery;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Observes how far each peer's own votes trail this node's checkpoints, and signs one report per scoring window. */
public final class Reporter {
    private static final long FRESH_MILLIS = 1000;
    private static final long LAGGING_MILLIS = 2000;
    private static final long SLOW_TURNAROUND_MILLIS = 1000;
    private static final long UNCONGESTED_BLOCK_MILLIS = 350;

    private record HeightSample(long healthMillis, long height) {}

    private record OpenWindow(long window, long dueMillis) {}

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HealthClock health;
    private final PipelineMetrics metrics;
    private final RecordPool records;
    private final Forwarder forwarder;
    private final Recovery recovery;
    private final Deque<HeightSample> heights = new ArrayDeque<>();
    private final Deque<OpenWindow> unreported = new ArrayDeque<>();
    private final int[] freshCounts;
    private final int[] laggingCounts;
    private int sampleCount;
    private long newestWindow = -1;

    /** This node's oldest report that the log lacks, and when it was sent. */
    private @Nullable Report pendingReport;

    private long pendingSinceMillis;
    private boolean slowTurnaround;

    public Reporter(
            Context context,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HealthClock health,
            PipelineMetrics metrics,
            RecordPool records,
            Forwarder forwarder,
            Recovery recovery) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.health = health;
        this.metrics = metrics;
        this.records = records;
        this.forwarder = forwarder;
        this.recovery = recovery;
        this.freshCounts = new int[context.getCommittee().getMemberCount()];
        this.laggingCounts = new int[freshCounts.length];
    }

    public void onTermChange() {
        pendingReport = null;
        slowTurnaround = false;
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
        }
    }

    public void tick() {
        if (health.isRunning() && head.getHeight() - tree.getRootHeight() <= 8) {
            recordSample();
        }
        if (context.canVote()
                && !unreported.isEmpty()
                && unreported.getFirst().dueMillis() <= context.getTimeMillis()) {
            report(unreported.removeFirst().window());
        }
    }

    private void recordSample() {
        long now = health.getMillis();
        slowTurnaround |=
                pendingReport != null && now - pendingSinceMillis > SLOW_TURNAROUND_MILLIS + metrics.getStretchMillis();
        heights.add(new HeightSample(now, tree.getRootHeight()));
        long laggingHeight = -1;
        while (heights.getFirst().healthMillis() <= now - LAGGING_MILLIS) {
            laggingHeight = heights.removeFirst().height();
        }
        if (laggingHeight < 0) {
            return;
        }
        long freshHeight = heights.stream()
                .filter(sample -> sample.healthMillis() >= now - FRESH_MILLIS)
                .findFirst()
                .orElseThrow()
                .height();
        sampleCount++;
        for (int member = 0; member < freshCounts.length; member++) {
            long votedHeight = peers.get(member).votedHeight;
            freshCounts[member] += votedHeight >= freshHeight ? 1 : 0;
            laggingCounts[member] += votedHeight < laggingHeight ? 1 : 0;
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
                isLeaderSlow(),
                recovery.isRolledBack());
        Report report = Report.sign(context.getOrigin(), context.self, observation, context.getSigner());
        records.publish(report);
        if (pendingReport == null && head.isTermEstablished()) {
            pendingReport = report;
            pendingSinceMillis = health.getMillis();
        }
        Arrays.fill(freshCounts, 0);
        Arrays.fill(laggingCounts, 0);
        sampleCount = 0;
        slowTurnaround = false;
    }

    /** The leader is slow if it delays this node's report, or its bundles while blocks pass quickly and carry little. */
    private boolean isLeaderSlow() {
        Forwarder.Backlog backlog = forwarder.findBacklog(1);
        boolean delaysBundles = backlog != null
                && backlog.waitedMillis() > SLOW_TURNAROUND_MILLIS
                && metrics.getBlockMillis() < UNCONGESTED_BLOCK_MILLIS;
        return head.isTermEstablished() && !metrics.isThroughputSufficient() && (slowTurnaround || delaysBundles);
    }

    private MemberSet selectMajority(int[] counts) {
        return MemberSet.select(counts.length, member -> member != context.self && 2 * counts[member] > sampleCount);
    }
}
