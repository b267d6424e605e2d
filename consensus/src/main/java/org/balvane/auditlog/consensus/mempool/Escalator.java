package org.balvane.auditlog.consensus.mempool;

import java.util.List;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.pacemaker.Deadline;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The home node's defense against censorship: it sends overdue bundles to all peers, which time their inclusion. It
 * begins with one bundle. If starvation persists, it <em>streams</em>: it escalates every bundle as it arrives, so that
 * the leader must serve the member at its full rate or lose the term (journal/throttling-leaders.md).
 */
public final class Escalator {
    private final Context context;
    private final Uplink uplink;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final ProgressTracker progress;
    private final ServiceMeter service;
    private final Forwarder forwarder;
    private final CensorshipDetector detector;

    // On the health clock.
    private long tickMillis;
    private long establishedMillis;
    private long disturbedMillis;
    private long overdueSinceMillis;
    private long starvedMillis = Context.NEVER;
    private long streamEndMillis = Context.NEVER;
    private long saturatedMillis = Context.NEVER;
    private long blockedSinceMillis;

    /** When a stream last began or was extended because of the current leader. */
    private long blamedMillis = Context.NEVER;

    /** How long checkpoints have advanced since the first escalation of this episode of starvation. */
    private long episodeMillis;

    /** The overdue bundle that the log has waited for since {@link #blockedSinceMillis}. */
    private @Nullable ProducerState blockedEnd;

    /** The time for which late bundles have had an excuse, less the other time. */
    private long excusedMillis;

    /** What a stream may still send to each peer in this tick. A long bundle makes it negative. */
    private long creditBytes;

    private boolean isStarved;

    public Escalator(
            Context context,
            Uplink uplink,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            ProgressTracker progress,
            ServiceMeter service,
            Forwarder forwarder,
            CensorshipDetector detector) {
        this.context = context;
        this.uplink = uplink;
        this.tree = tree;
        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.progress = progress;
        this.service = service;
        this.forwarder = forwarder;
        this.detector = detector;
    }

    /** Returns whether a bundle of this node is overdue without an excuse. */
    public boolean isMemberStarved() {
        return isStarved;
    }

    /** Returns whether this leader has recently starved this node although it had escalated before. */
    public boolean isStarvationPersistent() {
        return health.getMillis() - blamedMillis < Timeouts.STABLE_MILLIS;
    }

    /** Returns whether this node's link or the quorum's resources are saturated, which delays any leader. */
    public boolean isOverloaded() {
        return wasLinkSaturated() || service.isSaturated();
    }

    public void onTermChange() {
        blamedMillis = Context.NEVER;
    }

    public void tick() {
        List<Forwarder.Backlog> backlogs = forwarder.getBacklogs();
        Forwarder.Backlog due = updateDueBacklog(backlogs);
        if (due != null) {
            recordStarvation(due);
            resetIfBlocked(due.bundle());
        }
        if (!context.canVote() || uplink.getBacklogMillis(Priority.REPAIR) >= Context.TICK_MILLIS) {
            return;
        }
        if (health.getMillis() < streamEndMillis && !service.isSaturated()) {
            streamBacklogs(backlogs);
        } else if (due != null && !forwarder.hasOpenEscalation()) {
            // Every peer gets a copy, so the first escalation takes only one bundle.
            escalate(due.bundle(), episodeMillis == 0 ? 1 : Math.min(service.getEqualShareBytes() / 4, getTickBytes()));
        }
    }

    /** Returns the oldest backlog that needs an escalation. */
    private Forwarder.@Nullable Backlog updateDueBacklog(List<Forwarder.Backlog> backlogs) {
        long now = health.getMillis();
        long elapsedMillis = now - tickMillis;
        if (!head.isTermEstablished()) {
            establishedMillis = now;
        }
        boolean isPaused = !head.isTermEstablished()
                || now - head.getAdvancedHealthMillis()
                        > timeouts.getIdleIntervalMillis() + timeouts.getRetransmissionMillis();
        episodeMillis += isPaused ? 0 : elapsedMillis;
        if (isPaused || isOverloaded()) {
            disturbedMillis = now;
        }
        tickMillis = now;
        if (uplink.isSaturated()) {
            saturatedMillis = now;
        }

        List<Forwarder.Backlog> late = backlogs.stream().filter(this::isLate).toList();
        Forwarder.Backlog overdue =
                late.stream().filter(backlog -> !isExcused(backlog)).findFirst().orElse(null);
        // The throughput of a saturated shard fluctuates, so an excuse lapses only after as long as it has held.
        excusedMillis = Math.clamp(
                excusedMillis + (overdue == null && !late.isEmpty() ? elapsedMillis : -elapsedMillis),
                0,
                timeouts.getTurnaroundMillis(0));
        if (excusedMillis > 0) {
            overdue = null;
        }
        isStarved = overdue != null;
        if (overdue == null || progress.classify(tree.getRootHeight()) != PeerState.CURRENT) {
            overdueSinceMillis = now;
            return null;
        }
        // A pause or overload makes all home nodes late. Leaders can pause at will, so the grace comes once per
        // backlog.
        return now - Math.min(disturbedMillis, overdueSinceMillis) >= timeouts.getMillis(Deadline.INCLUSION, 0) / 2
                ? overdue
                : null;
    }

    private boolean isLate(Forwarder.Backlog backlog) {
        // The wait for this node's own link is not the leader's.
        long waitedMillis = wasLinkSaturated() ? backlog.sentAgeMillis() : backlog.queuedAgeMillis();
        return waitedMillis >= timeouts.getTurnaroundMillis(0)
                && waitedMillis >= timeouts.getTurnaroundMillis(forwarder.computePrecedingBytes(backlog.bundle()));
    }

    private boolean isExcused(Forwarder.Backlog backlog) {
        int member = backlog.bundle().getProducer().member();
        return service.isBacklogExcused(member) || (wasLinkSaturated() && service.hasFairShare(member));
    }

    /** A saturated link seems free whenever its pacing rate probes upwards. */
    private boolean wasLinkSaturated() {
        return health.getMillis() - saturatedMillis < Timeouts.STABLE_MILLIS;
    }

    private void recordStarvation(Forwarder.Backlog due) {
        long now = health.getMillis();
        if (now - Math.max(starvedMillis, streamEndMillis) >= Timeouts.STABLE_MILLIS) {
            episodeMillis = 0;
        }
        starvedMillis = now;
        if (episodeMillis >= timeouts.getTurnaroundMillis(0) && !isOverloaded()) {
            // It outlasts the term, because the next leader may be faulty too.
            streamEndMillis = now + Timeouts.RESUME_LIMIT_MILLIS;
            if (due.queuedAgeMillis() <= now - establishedMillis && !service.isNearPeak()) {
                blamedMillis = now;
            }
        }
    }

    /** A peer may have lost an escalation, which blocks all later ones. */
    private void resetIfBlocked(Bundle due) {
        long now = health.getMillis();
        if (!due.getEnd().equals(blockedEnd)) {
            blockedEnd = due.getEnd();
            blockedSinceMillis = now;
        } else if (now - blockedSinceMillis >= 2 * timeouts.getTurnaroundMillis(forwarder.computePrecedingBytes(due))) {
            blockedSinceMillis = now;
            forwarder.resetEscalations();
        }
    }

    /** The link may be too narrow for a copy to every peer, so the rate at most doubles the member's throughput. */
    private void streamBacklogs(List<Forwarder.Backlog> backlogs) {
        if (backlogs.isEmpty()) {
            return;
        }
        long servedBytes = service.getMemberBytes(
                backlogs.getFirst().bundle().getProducer().member());
        creditBytes = Math.min(creditBytes, 0)
                + Math.min(
                        getTickBytes(),
                        2
                                * (BundlePool.QUEUE_COST_BYTES
                                        + servedBytes * Context.TICK_MILLIS / LedgerState.WINDOW_MILLIS));
        for (Forwarder.Backlog backlog : backlogs) {
            // A peer may be a checkpoint behind, and still hold escalations that this node has released.
            if (creditBytes <= 0 || detector.getWeight(context.self) >= Forwarder.OTHER_MEMBER_BYTES * 3 / 4) {
                return;
            }
            creditBytes -= escalate(backlog.bundle(), creditBytes);
        }
    }

    /** Returns what this node can send to every peer in a tick. */
    private long getTickBytes() {
        return Math.clamp(
                uplink.getRate() * Context.TICK_MILLIS / context.others.size(), 1, Limits.MAX_SUBMITTED_BUNDLE_BYTES);
    }

    /** Returns the bytes sent to each peer. */
    private long escalate(Bundle first, long byteLimit) {
        Escalation escalation = forwarder.createEscalation(first.getProducer(), byteLimit);
        if (escalation == null) {
            return 0;
        }
        context.broadcast(escalation);
        detector.onEscalation(context.self, escalation);
        return escalation.getDataLength();
    }
}
