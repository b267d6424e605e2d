package org.balvane.auditlog.consensus.mempool;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.pacemaker.Deadline;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/** Counters censorship: a home node shows a waiting bundle to all peers, and each of them times its inclusion. */
public final class CensorshipDetector {

    /** The size of a repeated escalation. A member is owed twice this per scoring window, if the shard can carry that. */
    private static final long MIN_SHARE_BYTES = 128 * 1024;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;

    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final ProgressTracker progress;
    private final Forwarder forwarder;
    private final InclusionTimers timers;

    /** One escalation per sender is open at a time. */
    private final Map<Integer, OpenEscalation> openBySender = new TreeMap<>();

    private final List<SlidingSum> servedByMember;
    private long servedBytes;
    /** On the health clock: when checkpoints last paused, or this node last lagged. */
    private long pausedMillis;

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
        public long getPrecedingBytes() {
            return forwarder.computePrecedingBytes(escalation.bundle());
        }

        @Override
        public boolean isExcused() {
            return hasFairShare(escalation.bundle().getProducer().member());
        }
    }

    public CensorshipDetector(
            Context context,
            Peers peers,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            ProgressTracker progress,
            Forwarder forwarder,
            InclusionTimers timers) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;

        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.progress = progress;
        this.forwarder = forwarder;
        this.timers = timers;
        this.servedByMember = Stream.generate(SlidingSum::new)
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
        servedBytes = servedByMember.stream()
                .mapToLong(served -> served.getSince(context.getTimeMillis() - LedgerState.WINDOW_MILLIS))
                .sum();
        // A new epoch may have invalidated the certificate.
        openBySender.values().forEach(open -> open.closed = isNewEpoch || !open.isOpen(tree.getRoot()));
        openBySender.values().removeIf(open -> open.closed);
    }

    public void tick() {
        long now = health.getMillis();
        // While no checkpoints come, the pacemaker's timeout applies, and every home node's bundles wait alike.
        if (!head.isTermEstablished()
                || now - head.getAdvancedHealthMillis()
                        > timeouts.getIdleIntervalMillis() + timeouts.getRetransmissionMillis()
                || progress.classify(tree.getRootHeight()) != PeerState.CURRENT) {
            pausedMillis = now;
        }
        if (!context.canVote()
                || (now - pausedMillis < timeouts.getMillis(Deadline.INCLUSION, 0) && !timeouts.isSlackExhausted())) {
            return;
        }
        OpenEscalation open = openBySender.get(context.self);
        // Every peer gets a copy, so the first escalation takes only one bundle.
        boolean isFollowUp = sentMillis > pausedMillis && now - sentMillis < Timeouts.STABLE_MILLIS;
        Forwarder.Backlog backlog = open == null ? forwarder.findBacklog(isFollowUp ? getOwedBytes() / 2 : 1) : null;
        if (backlog != null && isStarved(backlog)) {
            Escalation escalation = new Escalation(backlog.certificate(), Bundle.concatenate(backlog.run()));
            sentMillis = now;
            context.broadcast(escalation);

            onEscalation(context.self, escalation);
        } else if (open != null
                && now - sentMillis >= 2 * timeouts.getTurnaroundMillis(open.getPrecedingBytes())
                && !open.isExcused()) {
            sentMillis = now;
            context.broadcast(open.escalation);
        }
    }

    /** Returns whether a bundle of this node is overdue although its member gets less than a fair share. */
    public boolean isMemberStarved() {
        Forwarder.Backlog backlog = forwarder.findBacklog(1);
        return backlog != null && isStarved(backlog);
    }

    private boolean isStarved(Forwarder.Backlog backlog) {
        return backlog.waitedMillis()
                        >= timeouts.getTurnaroundMillis(
                                forwarder.computePrecedingBytes(backlog.run().getFirst()))
                && !hasFairShare(backlog.certificate().client().member());
    }

    /** Returns what the quorum's measured capacity allows each member per scoring window, up to twice {@link #MIN_SHARE_BYTES}. */
    private long getOwedBytes() {
        long transferMillis = timeouts.getTransferMillis(2 * MIN_SHARE_BYTES * servedByMember.size());
        return 2 * MIN_SHARE_BYTES * LedgerState.WINDOW_MILLIS / Math.max(transferMillis, LedgerState.WINDOW_MILLIS);
    }

    /** Returns whether the member got what it is owed, and half of an equal share, in the length of a scoring window. */
    private boolean hasFairShare(int member) {
        long owedBytes = health.getMillis() - pausedMillis < LedgerState.WINDOW_MILLIS ? 0 : getOwedBytes();
        return servedByMember.get(member).getSince(context.getTimeMillis() - LedgerState.WINDOW_MILLIS)
                > Math.max(owedBytes, servedBytes / servedByMember.size() / 2);
    }
}
