package org.balvane.auditlog.consensus.mempool;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.dissemination.BlockPacer;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.pacemaker.TimeoutScale;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/** Counters censorship: a home node shows a waiting bundle to all peers, and each of them times its inclusion. */
public final class Escalations {
    private static final long ESCALATION_DELAY_MILLIS = 1000;
    private static final long NEW_LEADER_DELAY_MILLIS = 500;
    private static final long REPEAT_MILLIS = 2000;

    private static final int SHARE_PERIOD_MILLIS = 2000;

    /** The size of a repeated escalation, and the least that a member must be given while one is open. */
    private static final long MIN_SHARE_BYTES = 128 * 1024;

    /** Every peer gets a copy, so an escalation takes one bundle unless another of this term came this shortly before. */
    private static final long FOLLOW_UP_MILLIS = 5000;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;

    private final CertifiedHead head;
    private final HealthClock health;
    private final PipelineMetrics metrics;
    private final TimeoutScale scale;
    private final Forwarder forwarder;
    private final InclusionTimers timers;

    /** One escalation per sender is open at a time. */
    private final Map<Integer, OpenEscalation> openBySender = new TreeMap<>();

    private final List<SlidingSum> servedByMember;
    private long unestablishedMillis;
    private long sentMillis = Context.NEVER;

    private final class OpenEscalation implements InclusionTimers.Claim {
        private final Escalation escalation;
        private boolean closed;

        OpenEscalation(Escalation escalation) {
            this.escalation = escalation;
        }

        /** It closes when its sequence numbers are used, by any bundle: the sender may have signed two. */
        @Override
        public boolean isOpen(LedgerState state) {
            Bundle bundle = escalation.bundle();
            return !closed
                    && state.canAppend(bundle.getProducer(), escalation.certificate())
                    && bundle.findContinuation(state.getProducerState(bundle.getProducer())) != null;
        }

        @Override
        public void offerToLeader() {
            forwarder.sendToLeader(escalation.certificate(), escalation.bundle());
        }

        @Override
        public boolean isLarge() {
            return true;
        }

        @Override
        public boolean isExcused() {
            return hasFairShare(escalation.bundle().getProducer().member());
        }
    }

    public Escalations(
            Context context,
            Peers peers,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            PipelineMetrics metrics,
            TimeoutScale scale,
            Forwarder forwarder,
            InclusionTimers timers) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;

        this.head = head;
        this.health = health;
        this.metrics = metrics;
        this.scale = scale;
        this.forwarder = forwarder;
        this.timers = timers;
        this.servedByMember = Stream.generate(() -> new SlidingSum(SHARE_PERIOD_MILLIS))
                .limit(context.getCommittee().getMemberCount())
                .toList();
    }

    public void onEscalation(int sender, Escalation escalation) {
        Bundle bundle = escalation.bundle();
        OpenEscalation open = new OpenEscalation(escalation);
        if (openBySender.containsKey(sender)
                || !context.getCommittee().hasMember(bundle.getProducer().member())
                || bundle.getEncodedLength() > 2 * Limits.MAX_SUBMITTED_BUNDLE_BYTES
                || !peers.tryServe(sender, bundle.getEncodedLength())
                || !open.isOpen(tree.getRoot())
                || !forwarder.isAppendable(bundle.getProducer(), escalation.certificate())) {
            return;
        }
        if (!bundle.isSignedBy(escalation.certificate().publicKey(), context.getCommittee())
                || !bundle.routesTo(context.getCommittee())) {
            context.reject(sender, "escalated " + bundle + " has an invalid signature or a key of another shard");
            return;
        }
        openBySender.put(sender, open);
        timers.start(open);
    }

    public void onCheckpoint(List<Block> blocks, boolean isNewEpoch) {
        for (Block block : blocks) {
            for (Bundle bundle : block.payload().bundles()) {
                servedByMember
                        .get(bundle.getProducer().member())
                        .add(context.getTimeMillis(), bundle.getEncodedLength() + BundlePool.RUN_COST_BYTES);
            }
        }
        // A new epoch may have invalidated the certificate.
        openBySender.values().forEach(open -> open.closed = isNewEpoch || !open.isOpen(tree.getRoot()));
        openBySender.values().removeIf(open -> open.closed);
    }

    public void tick() {
        long now = health.getMillis();
        // While no checkpoints come, the progress timer applies, and every home node's bundles wait alike.
        if (!head.isTermEstablished()
                || now - head.getAdvancedHealthMillis()
                        > metrics.getIdleIntervalMillis() + BlockPacer.IDLE_INTERVAL_MILLIS
                || head.getHeight() > tree.getRootHeight() + 8) {
            unestablishedMillis = now;
        }
        // In a stalled run no term lasts long enough.
        boolean isTermSettled = now - unestablishedMillis >= NEW_LEADER_DELAY_MILLIS;
        if (!context.canVote() || !(isTermSettled || scale.isInStalledRun())) {
            return;
        }
        OpenEscalation open = openBySender.get(context.self);
        boolean isFollowUp = sentMillis > unestablishedMillis && now - sentMillis < FOLLOW_UP_MILLIS;
        Forwarder.Backlog backlog = open == null ? forwarder.findBacklog(isFollowUp ? MIN_SHARE_BYTES : 1) : null;
        if (backlog != null
                && backlog.waitedMillis()
                        >= ESCALATION_DELAY_MILLIS
                                + Math.max(metrics.getStretchMillis(), forwarder.getLeaderQueueMillis())
                && !hasFairShare(backlog.certificate().client().member())) {
            Escalation escalation = new Escalation(backlog.certificate(), Bundle.concatenate(backlog.run()));
            sentMillis = now;
            context.broadcast(escalation);
            onEscalation(context.self, escalation);
        } else if (open != null && now - sentMillis >= REPEAT_MILLIS && !open.isExcused()) {
            sentMillis = now;
            context.broadcast(open.escalation);
        }
    }

    /** A leader cannot give each member the full minimum while the shard is saturated, or right after a pause. */
    private long getMinServedBytes() {
        return metrics.isSaturated() || health.getMillis() - unestablishedMillis < SHARE_PERIOD_MILLIS
                ? 1
                : 2 * MIN_SHARE_BYTES;
    }

    /** Returns whether the member got its minimum and half of an equal share of the log in the last two seconds. */
    private boolean hasFairShare(int member) {
        long equalShareBytes = 2 * metrics.getBytesPerSecond() / servedByMember.size();
        return servedByMember.get(member).get(context.getTimeMillis())
                >= Math.max(getMinServedBytes(), equalShareBytes / 2);
    }
}
