package org.balvane.auditlog.consensus.safety;

import java.util.function.IntConsumer;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PrepareCertificate;

/**
 * Assembles prepare certificates. A certificate shows that no conflicting block of its term has one. It shows neither
 * that the block is valid nor that anyone holds it, because its votes may be early.
 */
public final class PrepareTally {
    private final Context context;
    private final PeerClaims peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final IntConsumer onPeerAhead;
    private final SignatureTally<BlockId> tally;
    private long certifiedHeight;

    public PrepareTally(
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
        this.tally = new SignatureTally<>(context, id -> id.getPrepareMessage(context.getOrigin()));
    }

    /** Returns nobody once {@code id} or a higher block has a certificate. */
    public MemberSet getVoters(BlockId id) {
        return tally.getVoters(id.height(), id);
    }

    public void onTermChange() {
        tally.clear();
        certifiedHeight = 0;
    }

    public void onCheckpoint() {
        tally.removeThrough(head.getHeight());
    }

    /** {@code holdsBlock} is false for an early vote. */
    public void onVote(int sender, Prepare vote, boolean holdsBlock) {
        BlockId id = vote.block();
        peers.recordPrepare(sender, vote, holdsBlock);
        requestContestedHeader(sender, id);
        if (votes.isBehind(id.epoch(), id.term()) || id.height() > head.getHorizon()) {
            onPeerAhead.accept(sender);
        } else if (votes.isCurrent(id.epoch(), id.term())
                && id.height() > Math.max(certifiedHeight, head.getHeight())
                // A node that is catching up needs its processor time more than the certificate.
                && tree.getRootHeight() > head.getHeight() - PrepareVoter.MAX_VOTE_LAG_BLOCKS) {
            count(sender, vote, holdsBlock);
        }
    }

    void onOwnVote(Prepare vote) {
        BlockId id = vote.block();
        tally.getSubjects(id.height()).forEach((other, otherVotes) -> {
            if (!otherVotes.getVoters().isEmpty()) {
                requestContestedHeader(otherVotes.getVoters().toArray()[0], other);
            }
        });
        if (id.height() > certifiedHeight) {
            count(context.self, vote, false);
        }
    }

    private void count(int voter, Prepare vote, boolean holdsBlock) {
        BlockId id = vote.block();
        SignatureTally<BlockId>.Votes subject = tally.add(voter, id.height(), id, vote.signature());
        // A repeated vote tracks the block too: the leader's first one cannot if it arrives before the election.
        MemberSet voters = getVoters(id);
        if (!voters.contains(voter)) {
            return;
        }
        BlockKey key = BlockKey.of(id);
        boolean hasHonestVoter = voters.size() > context.getCommittee().getFaultLimit();
        PendingBlock block;
        if (id.height() > tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH) {
            block = null;
        } else {
            // The leader's vote announces a block whose chunks may all have been lost.
            block = hasHonestVoter || voter == votes.getLeader() ? tree.track(key) : tree.find(key);
        }
        if (block != null && holdsBlock) {
            block.holders = block.holders.union(voters.intersect(peers.selectHolders(id)));
            if (block.holders.size() > context.getCommittee().getFaultLimit()) {
                tree.trackRequired(key, block.holders, id.term());
            }
        }
        MemberSignatures signatures = subject == null ? null : subject.tryProve(context.getQuorum());
        if (signatures != null) {
            if (block != null) {
                block.prepareCertificate = new PrepareCertificate(id, signatures);
                block.quorumPreparedMillis = context.getTimeMillis();
            }
            certifiedHeight = id.height();
            tally.removeThrough(certifiedHeight);
            context.markChanged();
        }
    }

    /** A vote for another block at a known term and height leads to evidence, even after that term has ended. */
    private void requestContestedHeader(int voter, BlockId id) {
        if (headers.isContested(id) && peers.tryServe(voter, 0)) {
            context.send(voter, new HeaderRequest(id.height(), id.hash(), Math.max(0, id.height() - 1)));
        }
    }
}
