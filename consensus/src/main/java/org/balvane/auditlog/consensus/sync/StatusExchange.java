package org.balvane.auditlog.consensus.sync;

import java.util.List;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.RangeOffer;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Signature;

/** Tells peers how far this node has come, and sends those that are behind the proofs that they lack. */
public final class StatusExchange {

    private final Context context;
    private final Timeouts timeouts;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final BlockServer server;

    public StatusExchange(
            Context context,
            Timeouts timeouts,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            BlockServer server) {
        this.context = context;
        this.timeouts = timeouts;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.server = server;
    }

    public Status createStatus() {
        return new Status(
                context.config.bootId(),
                context.getEpoch(),
                votes.getTerm(),
                votes.getElection() != null,
                head.getHeight(),
                tree.getRootHeight());
    }

    /** Returns about the length of a term's proof, a lock and a checkpoint. For each member of a quorum they hold three signatures and a block's hash. */
    public long estimateReplyBytes() {
        return context.getQuorum() * (3L * Signature.LENGTH + Hash.LENGTH) + HeaderReply.HEADER_BYTES;
    }

    /** Sends this node's status to a peer that seems to be ahead, at most once per interval. */
    public void probe(int member) {
        Peers.Peer peer = peers.get(member);
        if (context.getTimeMillis() - peer.probedMillis >= timeouts.getRetransmissionMillis()) {
            peer.probedMillis = context.getTimeMillis();
            context.send(member, createStatus());
        }
    }

    public void recordStatus(int sender, Status status) {
        peers.recordStatus(sender, status.bootId(), status.committedHeight());
    }

    public void onStatus(int sender, Status status) {
        recordStatus(sender, status);
        if (!peers.tryServe(sender, estimateReplyBytes())) {
            return;
        }
        CertifiedHeader newest = head.get();
        // A peer on a branch that a disaster recovery has lost may claim any height.
        int recoveryEpoch = tree.getRoot().getConfigurations().findRecoveryEpoch(context.config.shard());
        if (newest != null && (status.certifiedHeight() < head.getHeight() || status.epoch() < recoveryEpoch)) {
            CertifiedRange recent = status.certifiedHeight() < tree.getRootHeight()
                    ? server.findRecentRange(status.committedHeight() + 1)
                    : null;
            context.send(
                    sender,
                    new RangeOffer(
                            recent != null
                                            && peers.tryServe(
                                                    sender,
                                                    (long) recent.ancestors().size() * HeaderReply.HEADER_BYTES)
                                    ? recent
                                    : new CertifiedRange(List.of(), newest)));
        }
        TermProof proof = votes.get().proof();
        if (proof != null
                && status.epoch() == context.getEpoch()
                && (status.term() < votes.getTerm()
                        || (status.term() == votes.getTerm()
                                && !status.hasElection()
                                && votes.getElection() != null))) {
            context.send(sender, new TermAnnouncement(proof));
        }
        if (votes.isBehind(status.epoch(), status.term())
                || (votes.isCurrent(status.epoch(), status.term())
                        && status.hasElection()
                        && votes.getElection() == null)
                || status.epoch() < context.getEpoch()
                || status.committedHeight() < tree.getRootHeight()) {
            probe(sender);
        }
    }

    /** Sends this node's status to about log2(n) random peers, as in gossip. Each one that is ahead answers with the same proofs. */
    public void probeSome() {
        int[] reachable = peers.getUsable().toArray();
        int fanOut = Integer.SIZE - Integer.numberOfLeadingZeros(reachable.length);
        for (int count = 0; count < fanOut; count++) {
            int index = context.random.nextInt(count, reachable.length);
            context.send(reachable[index], createStatus());
            reachable[index] = reachable[count];
        }
    }
}
