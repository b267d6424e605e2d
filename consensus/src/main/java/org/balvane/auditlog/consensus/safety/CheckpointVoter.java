package org.balvane.auditlog.consensus.safety;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Signs the checkpoints of durable, committed blocks. A signature on a block that a later term can replace would count
 * toward a false receipt for as long as receipts are verified (journal/tentative-signatures-forge-a-receipt.md).
 *
 * <p>Once the commit votes alone have certified a block here, the vote goes only to the peers that seem unable to decrypt
 * them: those that lag, and those that send their own checkpoint vote.
 */
public final class CheckpointVoter {
    /** When many blocks become signable at once, only the newest few are signed: each certifies its ancestors. */
    private static final int MAX_SIGNED_AT_ONCE = 3;

    /** Enough for a peer's vote that is two hops late. */
    private static final int MAX_WITHHELD_COUNT = 64;

    private record WithheldVote(CheckpointVote vote, MemberSet uninformedPeers) {}

    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final CheckpointTally tally;
    private final EscrowTally escrowTally;
    private final Supplier<MemberSet> currentPeers;
    private final NavigableMap<Long, WithheldVote> withheldVotesByHeight = new TreeMap<>();

    /** By member: the height of its last checkpoint vote. */
    private final long[] peerVoteHeights = new long[Limits.MAX_MEMBER_COUNT];

    private @Nullable CheckpointVote newestVote;

    public CheckpointVoter(
            Context context,
            BlockTree tree,
            CertifiedHead head,
            CheckpointTally tally,
            EscrowTally escrowTally,
            Supplier<MemberSet> currentPeers) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.tally = tally;
        this.escrowTally = escrowTally;
        this.currentPeers = currentPeers;
    }

    public @Nullable CheckpointVote getNewestVote() {
        return newestVote;
    }

    public @Nullable Checkpoint getHighestSigned() {
        return newestVote == null ? null : newestVote.checkpoint();
    }

    public void onEpochChange() {
        newestVote = null;
        withheldVotesByHeight.clear();
    }

    /** Answers the checkpoint vote of {@code peer} at {@code height} with this node's, unless the peer has got that. */
    public void onPeerVote(int peer, long height) {
        peerVoteHeights[peer] = height;
        WithheldVote withheld = withheldVotesByHeight.get(height);
        if (withheld != null && withheld.uninformedPeers().contains(peer)) {
            withheldVotesByHeight.put(
                    height,
                    new WithheldVote(withheld.vote(), withheld.uninformedPeers().without(peer)));
            context.send(peer, withheld.vote());
        }
    }

    public void advance() {
        if (context.canVote()) {
            signCommittedBlocks();
        }
    }

    private void signCommittedBlocks() {
        long signedHeight = Math.max(
                newestVote == null ? 0 : newestVote.checkpoint().height(),
                head.getHeight() - PrepareVoter.MAX_VOTE_LAG_BLOCKS);
        Deque<PendingBlock> unsigned = new ArrayDeque<>();
        tree.commitAncestors();
        for (PendingBlock block : tree.getBlocks().reversed()) {
            if (block.committed
                    && block.durable
                    && block.getHeight() > signedHeight
                    && unsigned.size() < MAX_SIGNED_AT_ONCE
                    && !isCarrier(block)) {
                unsigned.addFirst(block);
            }
        }
        for (PendingBlock block : unsigned) {
            Checkpoint checkpoint = block.getHeader().toCheckpoint();
            newestVote = new CheckpointVote(checkpoint, block.signCheckpoint(context.getSigner()));
            sendVote(newestVote);
            tally.onVote(context.self, newestVote);
        }
    }

    private void sendVote(CheckpointVote vote) {
        long height = vote.checkpoint().height();
        if (height > escrowTally.getDecryptedHeight()) {
            context.broadcast(vote);
            return;
        }
        MemberSet uninformedPeers = currentPeers.get().filter(peer -> peerVoteHeights[peer] < height);
        withheldVotesByHeight.put(height, new WithheldVote(vote, uninformedPeers));
        if (withheldVotesByHeight.size() > MAX_WITHHELD_COUNT) {
            withheldVotesByHeight.pollFirstEntry();
        }
        context.send(context.getOtherVoters().subtract(uninformedPeers), vote);
    }

    /** A block after the last one of its epoch only carries votes for that one, and never enters the log. */
    private static boolean isCarrier(PendingBlock block) {
        return Objects.requireNonNull(block.state).isEpochClosed()
                && block.getHeader().handover() != Handover.CONFIGURATION;
    }
}
