package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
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
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The home node's defense against censorship: it sends overdue bundles to all peers, which time their inclusion. It
 * sends one bundle whole, and then <em>streams</em>: it broadcasts the chunks of every bundle that no block carries in
 * time, so that the leader must serve the member at its full rate or lose the term (journal/coded-escalations.md).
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
    private final EscalationBroadcast broadcast;
    private final ThrottleDetector throttle;

    // On the health clock.
    private long tickMillis;
    private long disturbedMillis;
    private long overdueSinceMillis;
    private long streamEndMillis = Context.NEVER;
    private long saturatedMillis = Context.NEVER;
    private long blockedSinceMillis;

    /** Since when the log has taken only escalated bundles of this node, without an excuse, and when the last was streamed. */
    private long ignoredSinceMillis;

    private long streamedMillis = Context.NEVER;

    /** The overdue bundle that the log has waited for since {@link #blockedSinceMillis}. */
    private @Nullable ProducerState blockedEnd;

    /** The time for which late bundles have had an excuse, less the other time. */
    private long excusedMillis;

    /** What a stream may still escalate in this tick. A long bundle makes it negative. */
    private long creditBytes;

    private boolean isStarved;
    private boolean hasLateBacklog;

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
            CensorshipDetector detector,
            EscalationBroadcast broadcast) {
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
        this.broadcast = broadcast;
        this.throttle = new ThrottleDetector(context, tree, head, timeouts, service, detector);
    }

    /** Returns whether a bundle of this node is overdue without an excuse. */
    public boolean isMemberStarved() {
        return isStarved;
    }

    /** Returns whether this leader has taken only escalated bundles of this node for a scoring window, or throttles many members. */
    public boolean isStarvationPersistent() {
        // Only a stream that has cleared the backlog shows that the leader could have taken the bundles.
        return (!hasLateBacklog && streamedMillis - ignoredSinceMillis >= LedgerState.WINDOW_MILLIS)
                || (hasLateBacklog && throttle.isLeaderThrottling());
    }

    /** Returns whether the throughput has fallen as if the leader throttled. Without a late backlog, the load may have fallen. */
    public boolean isThroughputTooLow() {
        return throttle.isLeaderThrottling();
    }

    /** Returns whether this node's link or the quorum's resources are saturated, which delays any leader. */
    public boolean isOverloaded() {
        return wasLinkSaturated() || service.isSaturated() || health.wasQuorumSlow();
    }

    /** Returns whether this node's link is loaded at a throughput that is too low to excuse a leader's backlog. */
    public boolean isOnlyOwnLinkLoaded() {
        return !service.isSaturated() && !service.hasSpareCapacity() && !health.isQuorumSettling();
    }

    /** Returns whether any node has escalated within a turnaround. */
    public boolean hasRecentEscalation() {
        return detector.countSendersSince(context.getTimeMillis() - timeouts.getTurnaroundMillis(0)) > 0;
    }

    public void onTermChange() {
        throttle.onTermChange();
    }

    public void tick() {
        long now = health.getMillis();
        List<Forwarder.Backlog> backlogs = forwarder.getBacklogs();
        Forwarder.Backlog due = updateDueBacklog(backlogs);
        throttle.tick(isOverloaded(), uplink.isSaturated() || !service.hasSpareCapacity());
        if (due != null) {
            resetIfBlocked(due.bundle());
        }
        boolean isStreamNeeded = due != null
                || (now < streamEndMillis
                        && !backlogs.isEmpty()
                        && backlogs.getFirst().queuedAgeMillis() >= 2 * timeouts.getRetransmissionMillis());
        if (isStreamNeeded) {
            // It outlasts the term, because the next leader may be faulty too.
            streamEndMillis = now + Timeouts.RESUME_LIMIT_MILLIS;
        }
        if (now >= streamEndMillis
                || isOverloaded()
                || !head.isTermEstablished()
                || context.getTimeMillis() - forwarder.getServedMillis() <= 2 * Context.TICK_MILLIS) {
            ignoredSinceMillis = now;
        }
        if (!context.canVote()) {
            return;
        }
        if (due != null
                && !forwarder.hasOpenEscalation()
                && uplink.getBacklogMillis(Priority.REPAIR) < Context.TICK_MILLIS) {
            escalateDirectly(due.bundle());
        }
        if (now < streamEndMillis && !backlogs.isEmpty() && canStream(backlogs.getFirst())) {
            streamBacklogs(backlogs);
        }
    }

    /** Returns the oldest backlog that needs an escalation. */
    private Forwarder.@Nullable Backlog updateDueBacklog(List<Forwarder.Backlog> backlogs) {
        long now = health.getMillis();
        long elapsedMillis = now - tickMillis;
        boolean isPaused = !head.isTermEstablished()
                || now - head.getAdvancedHealthMillis()
                        > timeouts.getIdleIntervalMillis() + timeouts.getRetransmissionMillis();
        if (isPaused || isOverloaded()) {
            disturbedMillis = now;
        }
        tickMillis = now;
        if (uplink.isSaturated()) {
            saturatedMillis = now;
        }

        List<Forwarder.Backlog> late = backlogs.stream().filter(this::isLate).toList();
        hasLateBacklog = !late.isEmpty();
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

    /** A stream would deepen a congestion. A leader may be able to cause one, so it postpones only a young backlog. */
    private boolean canStream(Forwarder.Backlog oldest) {
        return service.hasSpareCapacity()
                && !health.isQuorumSettling()
                && !uplink.isSaturated()
                && (oldest.queuedAgeMillis() >= Timeouts.STABLE_MILLIS
                        || !(wasLinkSaturated() || health.wasQuorumSlow()));
    }

    private boolean isLate(Forwarder.Backlog backlog) {
        // The wait for this node's own link is not the leader's.
        long waitedMillis = (wasLinkSaturated() ? backlog.sentAgeMillis() : backlog.queuedAgeMillis())
                - timeouts.getSigningMillis();
        return waitedMillis >= timeouts.getTurnaroundMillis(0)
                && waitedMillis
                        >= timeouts.getTurnaroundMillis(
                                forwarder.computePrecedingBytes(backlog.bundle().getEncodedLength()));
    }

    private boolean isExcused(Forwarder.Backlog backlog) {
        int member = backlog.bundle().getProducer().member();
        return service.isBacklogExcused(member, backlog.queuedAgeMillis())
                || (wasLinkSaturated() && service.hasFairShare(member));
    }

    /** A saturated link seems free whenever its pacing rate probes upwards. */
    private boolean wasLinkSaturated() {
        return health.getMillis() - saturatedMillis < Timeouts.STABLE_MILLIS;
    }

    /** A peer may have lost an escalation, which blocks all later ones. */
    private void resetIfBlocked(Bundle due) {
        long now = health.getMillis();
        if (!due.getEnd().equals(blockedEnd)) {
            blockedEnd = due.getEnd();
            blockedSinceMillis = now;
        } else if (now - blockedSinceMillis
                >= 2 * timeouts.getTurnaroundMillis(forwarder.computePrecedingBytes(due.getEncodedLength()))) {
            blockedSinceMillis = now;
            forwarder.resetEscalations();
        }
    }

    /** Leaves out what a block carries in time, so a stream costs nothing while the leader takes forwarded bundles. */
    private void streamBacklogs(List<Forwarder.Backlog> backlogs) {
        creditBytes = Math.min(creditBytes, 0)
                + Math.min(broadcast.getBatchLimitBytes(), service.getStreamTickBytes(context.self));
        LedgerState prepared = tree.getPreparedState(head.getHeader().term());
        long queuedBeforeMillis = context.getTimeMillis() - timeouts.getProposalMillis();
        // A peer may be a checkpoint behind, and still hold escalations that this node has released.
        if (detector.getWeight(context.self) >= Forwarder.OTHER_MEMBER_BYTES * 3 / 4
                || forwarder.sumEscalatedWeight()
                        >= Math.min(Forwarder.OTHER_MEMBER_BYTES * 3 / 4, service.getStreamWindowBytes())) {
            return;
        }
        List<Escalation> batch = new ArrayList<>();
        for (Forwarder.Backlog backlog : backlogs) {
            if (creditBytes <= 0) {
                break;
            }
            Escalation escalation = forwarder.createEscalation(
                    backlog.bundle().getProducer(), prepared, queuedBeforeMillis, creditBytes);
            if (escalation != null) {
                batch.add(escalation);
                creditBytes -= Math.max(BundlePool.QUEUE_COST_BYTES, escalation.getDataLength());
            }
        }
        if (!batch.isEmpty()) {
            // Only the own member's bundles show that the leader serves this node, so only they can show the opposite.
            if (batch.stream().anyMatch(item -> item.bundle().getProducer().member() == context.self)) {
                streamedMillis = health.getMillis();
            }
            broadcast.submitBatch(batch);
        }
    }

    /** It needs no relays and no spare bandwidth. Every peer gets a copy, so it is one bundle unless no stream follows. */
    private void escalateDirectly(Bundle first) {
        long tickBytes = Math.min(
                Limits.MAX_SUBMITTED_BUNDLE_BYTES,
                uplink.getRate()
                        * Context.TICK_MILLIS
                        / context.getOtherVoters().size());
        Escalation escalation = forwarder.createEscalation(
                first.getProducer(),
                tree.getRoot(),
                Long.MAX_VALUE,
                isOverloaded() ? Math.min(service.getEqualShareBytes() / 4, tickBytes) : 1);
        if (escalation != null) {
            context.broadcast(escalation);
            detector.onEscalation(context.self, escalation);
        }
    }
}
