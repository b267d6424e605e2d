package org.balvane.auditlog.consensus.safety;

import java.util.Map;
import java.util.function.IntConsumer;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;

/** Assembles certified checkpoints from checkpoint votes. */
public final class CheckpointTally {
    private final Context context;
    private final PeerClaims peers;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final IntConsumer onPeerAhead;
    private final SignatureTally<Checkpoint> tally;

    private long certifiedHeight;

    public CheckpointTally(
            Context context,
            PeerClaims peers,
            BlockTree tree,
            CertifiedHead head,
            HeaderRegistry headers,
            IntConsumer onPeerAhead) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.head = head;
        this.headers = headers;
        this.onPeerAhead = onPeerAhead;
        this.tally = new SignatureTally<>(context, Checkpoint::getSignedMessage);
    }

    /** Returns nobody once {@code checkpoint} or a higher one is certified. */
    public MemberSet getSigners(Checkpoint checkpoint) {
        return tally.getVoters(checkpoint.height(), checkpoint);
    }

    public void onEpochChange() {
        tally.clear();
    }

    public void onCheckpoint() {
        tally.removeThrough(head.getHeight());
    }

    /** Counts a vote from {@code voter}, which may be this node. */
    public void onVote(int voter, CheckpointVote vote) {
        Checkpoint checkpoint = vote.checkpoint();
        if (!admit(voter, checkpoint)) {
            return;
        }
        SignatureTally<Checkpoint>.Votes subject = tally.add(voter, checkpoint.height(), checkpoint, vote.signature());
        if (subject != null) {
            count(checkpoint, subject);
        }
    }

    /** Counts signatures that this node has decrypted. Returns whether {@code checkpoint} or a higher one is certified. */
    boolean addSignatures(Checkpoint checkpoint, Map<Integer, Signature> signaturesBySigner) {
        SignatureTally<Checkpoint>.Votes subject = null;
        for (Map.Entry<Integer, Signature> entry : signaturesBySigner.entrySet()) {
            SignatureTally<Checkpoint>.Votes added =
                    tally.add(entry.getKey(), checkpoint.height(), checkpoint, entry.getValue());
            subject = added != null ? added : subject;
        }
        if (subject != null && checkpoint.height() > certifiedHeight) {
            count(checkpoint, subject);
        }
        return checkpoint.height() <= certifiedHeight;
    }

    /** Records the voter's progress. Returns whether {@code checkpoint} may still need its vote. */
    private boolean admit(int voter, Checkpoint checkpoint) {
        peers.recordCheckpointVote(voter, checkpoint);
        if (checkpoint.epoch() > context.getEpoch() || checkpoint.height() > head.getHorizon()) {
            onPeerAhead.accept(voter);
            return false;
        }
        return checkpoint.epoch() == context.getEpoch()
                && checkpoint.origin().equals(context.getOrigin())
                && checkpoint.height() > Math.max(certifiedHeight, head.getHeight());
    }

    private void count(Checkpoint checkpoint, SignatureTally<Checkpoint>.Votes subject) {
        BlockKey key = new BlockKey(checkpoint.height(), checkpoint.headerHash());
        boolean isNear = key.height() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH;
        PendingBlock known = tree.find(key);
        if (known != null && known.committed && known.endorsed) {
            known.holders = known.holders.union(subject.getVoters());
        } else if (isNear && subject.tryProve(context.getCommittee().getFaultLimit() + 1) != null) {
            PendingBlock block = tree.trackEndorsed(key, subject.getVoters());
            if (block != null) {
                tree.commitByCheckpointVotes(block, subject.getVoters());
            }
        }
        MemberSignatures signatures = subject.tryProve(context.getQuorum());
        if (signatures != null) {
            certifiedHeight = key.height();
            tally.removeThrough(certifiedHeight);
            SignedHeader header = headers.find(key);
            if (header != null) {
                head.accept(new CertifiedHeader(header.header(), signatures));
            } else if (isNear) {
                head.attach(key, signatures);
            }
        }
    }
}
