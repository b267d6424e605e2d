package org.balvane.auditlog.consensus.mempool;

import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/** Takes the bundles that peers call late. It keeps one escalated bundle per home node, and times its inclusion. */
public final class CensorshipDetector {
    private final class OpenEscalation implements InclusionTimers.Claim {
        private final Escalation escalation;
        private final int epoch = context.getEpoch();

        OpenEscalation(Escalation escalation) {
            this.escalation = escalation;
        }

        /** It closes when its sequence numbers are used, by any bundle: the sender may have signed two. A new epoch may invalidate its certificate. */
        @Override
        public boolean isOpen(LedgerState state) {
            return epoch == context.getEpoch()
                    && state.canAppend(escalation.bundle().getProducer(), escalation.certificate())
                    && state.findContinuation(escalation.bundle()) != null;
        }

        @Override
        public void offerToLeader() {
            forwarder.sendToLeader(escalation.certificate(), escalation.bundle());
        }

        @Override
        public boolean isRecord() {
            return false;
        }

        @Override
        public boolean isWaitingForShare(long ageMillis) {
            int member = escalation.bundle().getProducer().member();
            return shares.isWaitingForTurn(member, ageMillis) || shares.isLimitedToShare(member);
        }

        @Override
        public long getPrecedingBytes() {
            return forwarder.computePrecedingBytes(escalation.bundle().getEncodedLength());
        }
    }

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final MemberShares shares;
    private final Forwarder forwarder;
    private final InclusionTimers timers;
    private final Map<Integer, OpenEscalation> escalationsBySender = new TreeMap<>();

    public CensorshipDetector(
            Context context,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            MemberShares shares,
            Forwarder forwarder,
            InclusionTimers timers) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.shares = shares;
        this.forwarder = forwarder;
        this.timers = timers;
    }

    boolean hasOpenEscalation(int sender) {
        return escalationsBySender.containsKey(sender);
    }

    /** An escalation replaces the sender's previous one only once a block carries that, which bounds the offers that one sender can cause. */
    public void onEscalation(int sender, Escalation escalation) {
        OpenEscalation previous = escalationsBySender.get(sender);
        OpenEscalation next = new OpenEscalation(escalation);
        if ((sender != context.self && !peers.tryServe(sender, 0))
                || (previous != null && previous.isOpen(tree.getTipState(votes.getTerm())))
                || !context.getCommittee()
                        .hasSlot(escalation.bundle().getProducer().member())
                || !next.isOpen(tree.getRoot())
                || !verifyBundle(sender, escalation.certificate(), escalation.bundle())) {
            return;
        }
        if (previous != null) {
            timers.cancel(previous);
        }
        escalationsBySender.put(sender, next);
        timers.start(next);
    }

    /** As the proxy of a member that has spent its complaint, forwards that member's bundle, and so sees for itself whether the leader takes it. */
    public void onProxyForward(int sender, Forward forward) {
        ClientCertificate certificate = forward.certificate();
        if (certificate != null
                && forward.bundle().getProducer().member() == sender
                && tree.getRoot().isComplaintBudgetSpent(sender)
                && peers.tryServe(sender, 0)
                && verifyBundle(sender, certificate, forward.bundle())) {
            var _ = forwarder.submit(certificate, forward.bundle());
        }
    }

    public void onCheckpoint() {
        escalationsBySender.values().removeIf(open -> !open.isOpen(tree.getRoot()));
    }

    /** Returns whether an honest leader takes {@code bundle} once it continues the log. */
    private boolean verifyBundle(int sender, ClientCertificate certificate, Bundle bundle) {
        if (bundle.getEncodedLength() > 2 * Limits.MAX_SUBMITTED_BUNDLE_BYTES
                || !forwarder.isAppendable(bundle.getProducer(), certificate)) {
            return false;
        }
        boolean isValid = bundle.isSignedBy(certificate.publicKey(), context.getCommittee())
                && bundle.routesTo(context.getCommittee());
        if (!isValid) {
            context.reject(sender, bundle + " has an invalid signature or a key of another shard");
        }
        return isValid;
    }
}
