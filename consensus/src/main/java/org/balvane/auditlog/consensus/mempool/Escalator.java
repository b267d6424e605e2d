package org.balvane.auditlog.consensus.mempool;

import java.util.List;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.timing.Deadline;
import org.balvane.auditlog.consensus.timing.Load;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;

/** The home node's defense against censorship: it sends one overdue bundle at a time to all peers, which time its inclusion. */
public final class Escalator {
    private final Context context;
    private final Uplink uplink;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final ProgressTracker progress;
    private final LoadMeter loadMeter;
    private final MemberShares shares;
    private final Forwarder forwarder;
    private final CensorshipDetector detector;

    // On the health clock.
    private long disturbedMillis;
    private long overdueSinceMillis;
    private long escalatedMillis = Context.NEVER;

    private long maxExcessMillis = Context.NEVER;

    public Escalator(
            Context context,
            Uplink uplink,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            ProgressTracker progress,
            LoadMeter loadMeter,
            MemberShares shares,
            Forwarder forwarder,
            CensorshipDetector detector) {
        this.context = context;
        this.uplink = uplink;
        this.tree = tree;
        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.progress = progress;
        this.loadMeter = loadMeter;
        this.shares = shares;
        this.forwarder = forwarder;
        this.detector = detector;
    }

    /** Returns how far the longest wait that the leader is to blame for exceeds a turnaround. */
    public long getMaxExcessMillis() {
        return maxExcessMillis;
    }

    public void tick() {
        long now = health.getMillis();
        Load load = loadMeter.getLoad();
        // A node that is behind cannot know what the log holds.
        boolean isCurrent = context.canVote() && progress.classify(tree.getRootHeight()) == PeerState.CURRENT;
        List<Forwarder.Backlog> backlogs = forwarder.getBacklogs().stream()
                .filter(backlog ->
                        isCurrent && !shares.isWaitingForTurn(backlog.getMember(), backlog.queuedAgeMillis()))
                .toList();
        maxExcessMillis = backlogs.stream()
                .mapToLong(backlog ->
                        backlog.getMember() == context.self ? getExcessMillis(backlog) : getGuestExcessMillis(backlog))
                .max()
                .orElse(Context.NEVER);
        // Escalations would deepen an overload, so a member with a fair share needs none then.
        Forwarder.Backlog overdue = backlogs.stream()
                .filter(backlog -> getExcessMillis(backlog) >= 0)
                .filter(backlog -> !shares.isLimitedToShare(backlog.getMember()))
                .findFirst()
                .orElse(null);
        if (load.isOverloaded() || isShardPaused()) {
            disturbedMillis = now;
        }
        if (overdue == null) {
            overdueSinceMillis = now;
        } else if (isGraceOver()
                && isPreviousEscalationDone(overdue)
                && uplink.getBacklogMillis(Priority.REPAIR) < Context.TICK_MILLIS) {
            escalate(overdue.bundle().getProducer());
        }
    }

    /** The wait for this node's own link is not the leader's. */
    private long getExcessMillis(Forwarder.Backlog backlog) {
        return (loadMeter.getLoad().isOwnLinkSaturated() ? backlog.sentAgeMillis() : backlog.queuedAgeMillis())
                - getTurnaroundMillis(backlog);
    }

    /**
     * Another member's clients can fill their window, so only their wait at the leader may spend this node's complaint. A member that has
     * spent its own sends its bundles through proxies, and that detour uses up the reserve of a turnaround.
     */
    private long getGuestExcessMillis(Forwarder.Backlog backlog) {
        long precedingBytes = forwarder.computePrecedingBytes(backlog.bundle().getEncodedLength());
        return backlog.sentAgeMillis()
                - (tree.getRoot().isComplaintBudgetSpent(backlog.getMember())
                        ? timeouts.getSustainedTurnaroundMillis(precedingBytes)
                        : timeouts.getTurnaroundMillis(precedingBytes));
    }

    private boolean isShardPaused() {
        return !head.isTermEstablished()
                || health.getMillis() - head.getAdvancedHealthMillis()
                        > timeouts.getIdleIntervalMillis() + timeouts.getRetransmissionMillis();
    }

    /** A pause makes all home nodes late, so they wait for it to pass. A leader can pause at will, so they wait only once per backlog. */
    private boolean isGraceOver() {
        return health.getMillis() - Math.min(disturbedMillis, overdueSinceMillis)
                >= timeouts.getMillis(Deadline.INCLUSION, 0) / 2;
    }

    /** A peer may have lost the previous escalation, so it counts as done after two turnarounds. */
    private boolean isPreviousEscalationDone(Forwarder.Backlog next) {
        return !detector.hasOpenEscalation(context.self)
                || health.getMillis() - escalatedMillis >= 2 * getTurnaroundMillis(next);
    }

    private long getTurnaroundMillis(Forwarder.Backlog backlog) {
        return timeouts.getTurnaroundMillis(
                forwarder.computePrecedingBytes(backlog.bundle().getEncodedLength()));
    }

    /** The copies for all peers take about one tick of this node's link. */
    private void escalate(ProducerId producer) {
        long tickBytes = uplink.getRate()
                * Context.TICK_MILLIS
                / context.getOtherVoters().size();
        // A complaint restores the full rate, and a long escalation could fill a narrow leader's link before it
        // arrives.
        boolean willComplain =
                !loadMeter.getLoad().isOverloaded() && tree.getRoot().acceptsComplaint(context.self);
        Escalation escalation = forwarder.createEscalation(
                producer,
                willComplain
                        ? 1
                        : Math.min(
                                Limits.MAX_SUBMITTED_BUNDLE_BYTES,
                                Math.min(tickBytes, shares.getFairShareBytes() / 2)));
        escalatedMillis = health.getMillis();
        context.broadcast(escalation);
        detector.onEscalation(context.self, escalation);
    }
}
