package org.balvane.auditlog.consensus.pacemaker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import org.balvane.auditlog.consensus.mempool.Escalator;
import org.balvane.auditlog.consensus.mempool.Forwarder;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Decides when this node calls the leader slow, which ends the term without a strike. A follower cannot tell throttling from overload, so it
 * guesses, and complains after a second or after minutes (journal/complaints.md).
 */
public final class ComplaintPolicy {
    /** How long bundles must be late in a shard with spare capacity. */
    private static final long SPARE_CAPACITY_TIMEOUT_MILLIS = 1000;

    /** A leader must not keep every bundle just under its limit either. */
    private static final long NEARLY_LATE_MARGIN_MILLIS = 200;

    private static final long NEARLY_LATE_TIMEOUT_MILLIS = 5000;

    /** How long bundles must be late under overload, which a new leader rarely relieves. With the windows of a verdict, a faulty leader is out within 10 minutes. */
    private static final long OVERLOAD_TIMEOUT_MILLIS = 9 * 60_000;

    private static final int SUPPORT_PERIOD_WINDOW_COUNT = 4;

    /** A complaint that the log holds counts as a late bundle for this long. */
    private static final long LOGGED_COMPLAINT_MILLIS = 2 * SUPPORT_PERIOD_WINDOW_COUNT * LedgerState.WINDOW_MILLIS;

    /** A new leader gets this long to drain the backlog that it inherits. */
    private static final long NEW_LEADER_MILLIS = 2000;

    /** After this long without a late bundle, earlier handovers say nothing about the next delay. */
    private static final long RELIEF_MILLIS = 60_000;

    /** A ring without a lottery has at most this many faulty members in a row. */
    private static final int MAX_FUTILE_HANDOVER_COUNT = 4;

    /** While its bundles are late, a node adds a proxy this often and keeps the newest few. An honest one has complained before it is dropped. */
    private static final long PROXY_INTERVAL_MILLIS = 1000;

    private static final int MAX_PROXY_COUNT = 3;

    private final Context context;
    private final ProgressTracker progress;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final LoadMeter loadMeter;
    private final Forwarder forwarder;
    private final Escalator escalator;
    private final InclusionTimers inclusion;

    private Debouncer lateWithSpareCapacity = new Debouncer(SPARE_CAPACITY_TIMEOUT_MILLIS);
    private Debouncer nearlyLate = new Debouncer(NEARLY_LATE_TIMEOUT_MILLIS);
    private Debouncer lateUnderOverload = new Debouncer(OVERLOAD_TIMEOUT_MILLIS);

    /** The forced handovers since this node's bundles became late. If several did not help, the cause is probably an overload that it cannot see. */
    private int futileHandoverCount;

    private long termStartMillis;
    private long lateMillis = Context.NEVER;
    private long loggedComplaintMillis = Context.NEVER;
    private boolean isComplaining;
    private boolean needsSupport;
    private final Deque<Integer> proxies = new ArrayDeque<>();
    private long proxyMillis = Context.NEVER;

    public ComplaintPolicy(
            Context context,
            ProgressTracker progress,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            LoadMeter loadMeter,
            Forwarder forwarder,
            Escalator escalator,
            InclusionTimers inclusion) {
        this.context = context;
        this.progress = progress;
        this.tree = tree;
        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.loadMeter = loadMeter;
        this.forwarder = forwarder;
        this.escalator = escalator;
        this.inclusion = inclusion;
    }

    boolean isComplaining() {
        return isComplaining;
    }

    /**
     * Without a budget a complaint ends no term, so it is made at once, and the other members' timeouts run for this one. Members take
     * turns in that, or they would soon be a majority, whose verdict ends the term.
     */
    boolean isLeaderSlowIn(long window) {
        return isComplaining || (needsSupport && (window + context.self) % SUPPORT_PERIOD_WINDOW_COUNT == 0);
    }

    public void onTermChange(Handover handover) {
        isComplaining = false;
        needsSupport = false;
        termStartMillis = context.getTimeMillis();
        // A leader can renew its term or hand over to an accomplice at will.
        if (handover == Handover.VERDICT) {
            futileHandoverCount++;
            lateUnderOverload = new Debouncer(OVERLOAD_TIMEOUT_MILLIS);
        }
        nearlyLate = new Debouncer(NEARLY_LATE_TIMEOUT_MILLIS);
        lateWithSpareCapacity = new Debouncer(SPARE_CAPACITY_TIMEOUT_MILLIS);
    }

    public void onCheckpoint(List<Block> blocks) {
        for (Block block : blocks) {
            if (block.payload().records().stream()
                    .anyMatch(record -> record instanceof Report report
                            && report.isComplaintAbout(block.header().leadership()))) {
                loggedComplaintMillis = context.getTimeMillis();
            }
        }
    }

    public void tick() {
        long now = context.getTimeMillis();
        // A node that sees no checkpoint may be the one that is cut off, and the progress timeout covers the other
        // case.
        boolean canJudge = head.isTermEstablished()
                && now - termStartMillis >= NEW_LEADER_MILLIS
                && health.isRunning()
                && health.getMillis() - head.getAdvancedHealthMillis() < timeouts.getTurnaroundMillis(0);
        boolean isLate = canJudge && escalator.getMaxExcessMillis() >= 0;
        boolean isNearlyLate = canJudge && escalator.getMaxExcessMillis() >= -NEARLY_LATE_MARGIN_MILLIS;
        if (isNearlyLate) {
            lateMillis = now;
        } else if (now - lateMillis >= RELIEF_MILLIS) {
            futileHandoverCount = 0;
        }
        boolean isOverloaded = loadMeter.getLoad().isOverloaded() || futileHandoverCount >= MAX_FUTILE_HANDOVER_COUNT;
        // A client without receipts moves from node to node, so only their escalations show all of its wait.
        boolean isAnyMemberLate =
                isLate || inclusion.hasRecentEscalation() || now - loggedComplaintMillis < LOGGED_COMPLAINT_MILLIS;
        lateWithSpareCapacity.update(isLate && !isOverloaded);
        nearlyLate.update(isNearlyLate && !isOverloaded);
        lateUnderOverload.update(isAnyMemberLate && isOverloaded);
        needsSupport = tree.getRoot().isComplaintBudgetSpent(context.self) && isLate;
        isComplaining = ((lateWithSpareCapacity.isSet() || nearlyLate.isSet()) && isNearlyLate && !isOverloaded)
                || (lateUnderOverload.isSet() && isAnyMemberLate);
        updateProxies(isLate, isOverloaded);
    }

    /**
     * A member that has spent its complaint may meet a second faulty leader. It sends its bundles through a few peers too, which complain if
     * they find them late themselves. So each member ends one term an hour, and yet the honest ones have all their budgets against the liars.
     */
    private void updateProxies(boolean isLate, boolean isOverloaded) {
        long now = context.getTimeMillis();
        LedgerState root = tree.getRoot();
        IntPredicate canComplain =
                member -> member != root.getHeader().leader() && !root.isComplaintBudgetSpent(member);
        proxies.removeIf(member -> !canComplain.test(member));
        if (!root.isComplaintBudgetSpent(context.self) || isOverloaded || now - lateMillis >= RELIEF_MILLIS) {
            proxies.clear();
        } else if (proxies.isEmpty() || (isLate && now - proxyMillis >= PROXY_INTERVAL_MILLIS)) {
            int[] candidates = progress.getPeers(PeerState.CURRENT)
                    .filter(member -> canComplain.test(member) && !proxies.contains(member))
                    .toArray();
            if (candidates.length > 0) {
                proxies.add(candidates[context.random.nextInt(candidates.length)]);
                proxyMillis = now;
            }
            if (proxies.size() > MAX_PROXY_COUNT) {
                proxies.removeFirst();
            }
        }
        forwarder.setProxies(context.getOtherVoters().filter(proxies::contains));
    }
}
