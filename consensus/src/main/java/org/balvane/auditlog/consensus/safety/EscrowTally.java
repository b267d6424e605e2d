package org.balvane.auditlog.consensus.safety;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.jspecify.annotations.Nullable;

/** Decrypts the checkpoint signatures in a quorum's commit votes, which saves the round of plain checkpoint votes. */
public final class EscrowTally {
    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final CheckpointTally checkpoints;

    /** The current term's votes, at most one per member and height. */
    private final NavigableMap<Long, Map<BlockId, EscrowVotes>> votesByHeight = new TreeMap<>();

    /** The highest block that has a quorum's votes, and no header yet. */
    private @Nullable BlockId awaitedBlock;

    /** The voter whose seed was last found to be false, or at first this node. It is no proof: a signer can frame anyone. */
    private int suspect;

    private long decryptedHeight;

    public EscrowTally(
            Context context, BlockTree tree, VoteJournal votes, CertifiedHead head, CheckpointTally checkpoints) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.checkpoints = checkpoints;
        this.suspect = context.self;
    }

    /** Returns the height of the newest checkpoint that decrypted signatures have certified. */
    long getDecryptedHeight() {
        return decryptedHeight;
    }

    public void onTermChange() {
        votesByHeight.clear();
        awaitedBlock = null;
    }

    public void onCheckpoint() {
        votesByHeight.headMap(head.getHeight(), true).clear();
    }

    /** Takes a vote from {@code voter}, which may be this node. */
    void onVote(int voter, EscrowCommit vote) {
        BlockId id = vote.block();
        if (!votes.isCurrent(id.epoch(), id.term())
                || id.height() <= head.getHeight()
                || id.height() > Math.min(head.getHorizon(), tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH)) {
            return;
        }
        EscrowCode code = EscrowVoter.createCode(context);
        if (!code.isWellFormed(vote.signature())) {
            context.reject(voter, "the escrow corrections at height " + id.height() + " have the wrong length");
            return;
        }
        Map<BlockId, EscrowVotes> blocks = votesByHeight.computeIfAbsent(id.height(), _ -> new LinkedHashMap<>());
        for (EscrowVotes other : blocks.values()) {
            if (other.getVoters().contains(voter)) {
                return;
            }
        }
        EscrowVotes blockVotes = blocks.computeIfAbsent(id, _ -> new EscrowVotes(code, context.getQuorum()));
        blockVotes.add(voter, vote);
        if (blockVotes.getVoters().size() >= context.getQuorum()) {
            tryCertify(id, blockVotes);
        }
    }

    /** Picks up the votes that arrived before their block's header. */
    public void advance() {
        BlockId id = awaitedBlock;
        if (id != null) {
            awaitedBlock = null;
            EscrowVotes blockVotes =
                    votesByHeight.getOrDefault(id.height(), Map.of()).get(id);
            if (blockVotes != null) {
                tryCertify(id, blockVotes);
            }
        }
    }

    private void tryCertify(BlockId id, EscrowVotes blockVotes) {
        PendingBlock block = tree.trackEndorsed(BlockKey.of(id), blockVotes.getVoters());
        if (block == null) {
            return;
        }
        if (block.header == null) {
            awaitedBlock = awaitedBlock == null || id.isAfter(awaitedBlock) ? id : awaitedBlock;
            return;
        }
        Checkpoint checkpoint = block.header.toCheckpoint();
        while (!checkpoints.addSignatures(checkpoint, blockVotes.decrypt(suspect))) {
            int voter = blockVotes.findFalseSeed();
            if (voter < 0) {
                return;
            }
            suspect = voter;
        }
        decryptedHeight = Math.max(decryptedHeight, id.height());
    }
}
