package org.balvane.auditlog.consensus.dissemination;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether votes get parity. Faulty peers can seem current and yet send no votes, which leaves the honest quorum
 * without slack for a lost packet. Parity then saves retransmissions, but never under saturation, where it would add to
 * the cause of the losses.
 */
public final class VoteParityPolicy {
    /** A missed certificate outweighs this many complete ones. A minimal quorum of 31 at 2% loss misses 45% of them. */
    private static final int MISS_WEIGHT = 4;

    /** Redundancy hides the losses, so the need for it is tested again only after this time. */
    private static final long HOLD_MILLIS = 30_000;

    /** Distant peers prepare a block within this many ticks of this node. */
    private static final int VOTE_TICK_COUNT = 2;

    /** Peers that have not voted for this long are lagging, and the transport no longer counts on them. */
    private static final long SCARCITY_HOLD_MILLIS = 1000;

    private final Context context;
    private final Peers peers;
    /** This node's highest prepare vote at each of the last ticks. */
    private final Deque<BlockId> ownVotes = new ArrayDeque<>();

    private final BooleanSupplier isSaturated;
    private int missScore;
    private long scarceVotersMillis = Context.NEVER;
    private long voteShortageMillis = Context.NEVER;

    public VoteParityPolicy(Context context, Peers peers, BooleanSupplier isSaturated) {
        this.context = context;
        this.peers = peers;
        this.isSaturated = isSaturated;
    }

    /** Notices when this node prepares blocks and never assembles their certificates (journal/vote-requests.md). */
    public void recordCommit(PendingBlock block) {
        if (block.isProposed() && block.getPreparedMillis() != Context.NEVER) {
            missScore = Math.max(0, missScore + (block.getQuorumPreparedMillis() == Context.NEVER ? MISS_WEIGHT : -1));
            if (missScore > 3 * MISS_WEIGHT) {
                missScore = 0;
                voteShortageMillis = isSaturated.getAsBoolean() ? Context.NEVER : context.getTimeMillis();
            }
        }
    }

    /**
     * Notices at once that many peers have stopped voting. Their lag and the missed certificates show only after further
     * checkpoints, which the lost votes delay (journal/failures-on-real-processes.md).
     */
    public void tick(@Nullable BlockId highestVoted) {
        if (highestVoted == null) {
            ownVotes.clear();
            return;
        }
        ownVotes.add(highestVoted);
        if (ownVotes.size() > VOTE_TICK_COUNT) {
            BlockId due = ownVotes.removeFirst();
            int voterCount = 1
                    + peers.select(peer -> peer.newestPrepare != null && !due.isAfter(peer.newestPrepare.block()))
                            .size();
            // Far fewer votes than a quorum are slowness, which parity would worsen.
            if (Math.abs(voterCount - context.getQuorum()) < context.getStragglerLimit()) {
                scarceVotersMillis = context.getTimeMillis();
            }
        }
    }

    public boolean needsVoteParity() {
        long now = context.getTimeMillis();
        return (now - voteShortageMillis < HOLD_MILLIS || now - scarceVotersMillis < SCARCITY_HOLD_MILLIS)
                && !isSaturated.getAsBoolean();
    }
}
