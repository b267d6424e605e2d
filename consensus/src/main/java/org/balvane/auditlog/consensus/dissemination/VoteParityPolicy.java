package org.balvane.auditlog.consensus.dissemination;

import java.util.function.BooleanSupplier;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PendingBlock;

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

    private final Context context;
    private final BooleanSupplier isSaturated;
    private int missScore;
    private long voteShortageMillis = Context.NEVER;

    public VoteParityPolicy(Context context, BooleanSupplier isSaturated) {
        this.context = context;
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

    public boolean needsVoteParity() {
        return context.getTimeMillis() - voteShortageMillis < HOLD_MILLIS && !isSaturated.getAsBoolean();
    }
}
