package org.balvane.auditlog.consensus.safety;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Locks on prepare certificates, casts commit votes once the lock is synced, and counts everyone's. */
public final class CommitVoter {
    private final Context context;
    private final PeerClaims peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final Convictions convictions;
    private final EscrowVoter escrowVoter;
    private final EscrowTally escrowTally;

    /** Each voter's newest vote that names a block whose header has not arrived. */
    private final Map<Integer, BlockId> unmatchedVotes = new TreeMap<>();

    private @Nullable CommitVote newestVote;

    public CommitVoter(
            Context context,
            PeerClaims peers,
            BlockTree tree,
            VoteJournal votes,
            Convictions convictions,
            EscrowVoter escrowVoter,
            EscrowTally escrowTally) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.convictions = convictions;
        this.escrowVoter = escrowVoter;
        this.escrowTally = escrowTally;
    }

    public @Nullable CommitVote getNewestVote() {
        return newestVote;
    }

    public MemberSet getVoters(BlockId id) {
        PendingBlock block = tree.find(BlockKey.of(id));
        return block == null ? MemberSet.EMPTY : block.commitVoters;
    }

    public void onTermChange() {
        unmatchedVotes.clear();
        newestVote = null;
    }

    public void onCommit(int voter, CommitVote vote) {
        BlockId id = vote.block();
        peers.recordCommit(voter, id);
        if (votes.isCurrent(id.epoch(), id.term()) && !tryCount(voter, id)) {
            unmatchedVotes.put(voter, id);
        }
        if (vote instanceof EscrowCommit escrowVote) {
            escrowTally.onVote(voter, escrowVote);
        }
    }

    public void advance() {
        unmatchedVotes.entrySet().removeIf(vote -> tryCount(vote.getKey(), vote.getValue()));
        if (!context.canVote()) {
            return;
        }
        for (PendingBlock block : tree.getBlocks().reversed()) {
            if (block.durable && block.prepareCertificate != null && isVotable(block.getHeader())) {
                votes.raiseLock(block.prepareCertificate);
                break;
            }
        }
        PrepareCertificate lock = votes.getDurable().lock();
        if (lock == null
                || !votes.isTermDurable()
                || (newestVote != null && !lock.block().isAfter(newestVote.block()))) {
            return;
        }
        PendingBlock block = tree.find(BlockKey.of(lock.block()));
        LedgerState root = tree.getRoot();
        if (block != null && block.durable && isVotable(block.getHeader())) {
            castVote(escrowVoter.createVote(
                    Objects.requireNonNull(block.state), () -> block.signCheckpoint(context.getSigner())));
        } else if (lock.block().equals(root.getId())
                && root.getHeader().height() == escrowTally.getDecryptedHeight()
                && isVotable(root.getHeader())) {
            // The others' votes have overtaken the lock's sync. A peer that lost one of them needs this one.
            castVote(escrowVoter.createVote(
                    root,
                    () -> context.getSigner()
                            .sign(root.getHeader().toCheckpoint().getSignedMessage())));
        }
    }

    private void castVote(CommitVote vote) {
        newestVote = vote;
        context.broadcast(vote);
        tryCount(context.self, vote.block());
        if (vote instanceof EscrowCommit escrowVote) {
            escrowTally.onVote(context.self, escrowVote);
        }
    }

    private boolean isVotable(BlockHeader header) {
        return votes.isCurrent(header.epoch(), header.term()) && !convictions.isConvicted(header.leader());
    }

    /**
     * Counts a vote for its block and that block's ancestors of the same term: the voter's lock is at or above each of
     * them, so one lost vote delays nothing for long. Returns false if the block's header is still unknown.
     */
    private boolean tryCount(int voter, BlockId id) {
        PendingBlock block = tree.find(BlockKey.of(id));
        if (block == null || block.header == null) {
            return id.height() <= tree.getRootHeight();
        }
        for (;
                block != null && block.isInTerm(id.epoch(), id.term()) && !block.commitVoters.contains(voter);
                block = block.parent) {
            block.commitVoters = block.commitVoters.with(voter);
            block.holders = block.holders.with(voter);
            if (block.commitVoters.size() == context.getQuorum()) {
                tree.commitByCommitVotes(block, block.commitVoters);
            }
        }
        return true;
    }
}
