package org.balvane.auditlog.consensus.pacemaker;

import java.util.List;
import org.balvane.auditlog.consensus.mempool.Escalator;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.ComplaintBudget;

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

    /** A complaint that the log holds counts as a late bundle for this long, which is a few scoring windows. */
    private static final long LOGGED_COMPLAINT_MILLIS = 10_000;

    /** A new leader gets this long to drain the backlog that it inherits. */
    private static final long NEW_LEADER_MILLIS = 2000;

    /** After this long without a late bundle, earlier handovers say nothing about the next delay. */
    private static final long RELIEF_MILLIS = 60_000;

    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final LoadMeter loadMeter;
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

    public ComplaintPolicy(
            Context context,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            LoadMeter loadMeter,
            Escalator escalator,
            InclusionTimers inclusion) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.loadMeter = loadMeter;
        this.escalator = escalator;
        this.inclusion = inclusion;
    }

    boolean isComplaining() {
        return isComplaining;
    }

    public void onTermChange(Handover handover) {
        isComplaining = false;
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
        boolean isLate = canJudge && escalator.getOwnExcessMillis() >= 0;
        boolean isNearlyLate = canJudge && escalator.getOwnExcessMillis() >= -NEARLY_LATE_MARGIN_MILLIS;
        if (isNearlyLate) {
            lateMillis = now;
        } else if (now - lateMillis >= RELIEF_MILLIS) {
            futileHandoverCount = 0;
        }
        boolean isOverloaded = loadMeter.getLoad().isOverloaded() || futileHandoverCount >= ComplaintBudget.CAPACITY;
        // A client without receipts moves from node to node, so only their escalations show all of its wait.
        boolean isAnyMemberLate =
                isLate || inclusion.hasRecentEscalation() || now - loggedComplaintMillis < LOGGED_COMPLAINT_MILLIS;
        lateWithSpareCapacity.update(isLate && !isOverloaded);
        nearlyLate.update(isNearlyLate && !isOverloaded);
        lateUnderOverload.update(isAnyMemberLate && isOverloaded);
        // Without a budget a complaint ends no term, so it is made at once, and the other members' timeouts run for
        // this one.
        boolean needsSupport = tree.getRoot().isComplaintBudgetSpent(context.self) && isLate;
        isComplaining = ((lateWithSpareCapacity.isSet() || nearlyLate.isSet()) && isNearlyLate && !isOverloaded)
                || (lateUnderOverload.isSet() && isAnyMemberLate)
                || needsSupport;
    }
}
