package org.balvane.auditlog.consensus.safety;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.TentativeCheckpointVote;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;

/**
 * Assembles certified checkpoints from final and tentative votes. A quorum may mix them: either one honest signer knows
 * that the block is committed, or the honest signers' commit votes commit it.
 */
public final class CheckpointTally {
    private final Context context;
    private final PeerClaims peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final IntConsumer onPeerAhead;
    private final SignatureTally<Checkpoint> finalTally;

    /** Only of the current term: in the next one, an honest member may sign another block at the same height. */
    private final SignatureTally<Checkpoint> tentativeTally;

    private long certifiedHeight;

    public CheckpointTally(
            Context context,
            PeerClaims peers,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HeaderRegistry headers,
            IntConsumer onPeerAhead) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.headers = headers;
        this.onPeerAhead = onPeerAhead;
        this.finalTally = new SignatureTally<>(context, Checkpoint::getSignedMessage);
        this.tentativeTally = new SignatureTally<>(context, Checkpoint::getSignedMessage);
    }

    /** Returns nobody once {@code checkpoint} or a higher one is certified. */
    public MemberSet getSigners(Checkpoint checkpoint) {
        return finalTally
                .getVoters(checkpoint.height(), checkpoint)
                .union(tentativeTally.getVoters(checkpoint.height(), checkpoint));
    }

    public void onTermChange() {
        tentativeTally.clear();
    }

    public void onEpochChange() {
        finalTally.clear();
    }

    public void onCheckpoint() {
        removeThrough(head.getHeight());
    }

    /** Counts a vote from {@code voter}, which may be this node. */
    public void onFinalVote(int voter, CheckpointVote vote) {
        Checkpoint checkpoint = vote.checkpoint();
        if (!admit(voter, checkpoint, checkpoint.height() - 1)) {
            return;
        }
        SignatureTally.Votes subject = finalTally.add(voter, checkpoint.height(), checkpoint, vote.signature());
        if (subject != null) {
            count(checkpoint, subject.getVoters());
        }
    }

    /** Counts a vote from {@code voter}, which may be this node. */
    public void onTentativeVote(int voter, TentativeCheckpointVote vote) {
        Checkpoint checkpoint = vote.checkpoint();

        if (admit(voter, checkpoint, vote.committedHeight())
                && votes.isCurrent(checkpoint.epoch(), vote.term())
                && tentativeTally.add(voter, checkpoint.height(), checkpoint, vote.signature()) != null) {
            count(checkpoint, MemberSet.EMPTY);
        }
    }

    /** Records the voter's progress. Returns whether {@code checkpoint} may still need its vote. */
    private boolean admit(int voter, Checkpoint checkpoint, long committedHeight) {
        peers.recordCheckpointVote(voter, checkpoint, committedHeight);
        if (checkpoint.epoch() > context.getEpoch() || checkpoint.height() > head.getHorizon()) {
            onPeerAhead.accept(voter);
            return false;
        }
        return checkpoint.epoch() == context.getEpoch()
                && checkpoint.origin().equals(context.getOrigin())
                && checkpoint.height() > Math.max(certifiedHeight, head.getHeight());
    }

    private void count(Checkpoint checkpoint, MemberSet finalVoters) {
        MemberSet signers = getSigners(checkpoint);
        if (signers.size() <= context.getCommittee().getFaultLimit()) {
            return;
        }
        BlockKey key = new BlockKey(checkpoint.height(), checkpoint.headerHash());
        boolean isNear = key.height() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH;
        PendingBlock block = isNear ? tree.trackEndorsed(key, signers) : null;
        if (block != null) {
            tree.commitByFinalVotes(block, finalVoters);
        }
        if (signers.size() == context.getQuorum()) {
            Map<Integer, Signature> signatures = new TreeMap<>();
            for (SignatureTally<Checkpoint> tally : List.of(finalTally, tentativeTally)) {
                SignatureTally.Votes subject = tally.getSubjects(key.height()).get(checkpoint);
                if (subject != null) {
                    signatures.putAll(subject.getSignatures());
                }
            }
            certifiedHeight = key.height();
            removeThrough(certifiedHeight);
            SignedHeader header = headers.find(key);
            if (header != null) {
                head.accept(new CertifiedHeader(header.header(), MemberSignatures.of(signatures)));
            } else if (isNear) {
                head.attach(key, MemberSignatures.of(signatures));
            }
        }
    }

    private void removeThrough(long height) {
        finalTally.removeThrough(height);
        tentativeTally.removeThrough(height);
    }
}
