package org.balvane.auditlog.consensus.dissemination;

import java.util.function.BooleanSupplier;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.MemberSet;

/**
 * Chooses the redundancy of chunks and votes. Faulty peers can seem current and yet relay or vote nothing, which leaves
 * the honest quorum without slack for a lost packet. More redundancy then saves repairs, but never under saturation,
 * where it would add to the cause of the losses.
 */
public final class RedundancyPolicy {
    /** The share of the honest followers whose chunks rebuild a payload, while the others may be withholding theirs. */
    private static final int CAUTIOUS_DATA_CHUNK_PERCENT = 80;

    /** Under saturation bandwidth matters more than the wait for slower relays. */
    private static final int SATURATED_DATA_CHUNK_PERCENT = 75;

    /** Each spare chunk is encrypted, sent, received and decrypted, and most cause decoding. */
    private static final int PROCESSOR_BOUND_DATA_CHUNK_PERCENT = 85;

    /** A missed certificate outweighs this many complete ones. A minimal quorum of 31 at 2% loss misses 45% of them. */
    private static final int MISS_WEIGHT = 4;

    /** Redundancy hides the losses, so the need for it is tested again only after this time. */
    private static final long HOLD_MILLIS = 30_000;

    private final Context context;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final BooleanSupplier isSaturated;
    private int missScore;
    private long voteShortageMillis = Context.NEVER;
    private long chunkShortageMillis = Context.NEVER;

    public RedundancyPolicy(
            Context context, ProgressTracker progress, NetworkEstimator estimator, BooleanSupplier isSaturated) {
        this.context = context;
        this.progress = progress;
        this.estimator = estimator;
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

    /** Notes that more peers than can be faulty needed repairs of one block. */
    void recordChunkShortage() {
        chunkShortageMillis = isSaturated.getAsBoolean() ? Context.NEVER : context.getTimeMillis();
    }

    public boolean needsVoteParity() {
        return isHolding(voteShortageMillis);
    }

    /** Returns the number of chunks that rebuild a payload. A block with a deadline does not rely on peers that only seem current. */
    int getDataChunkCount(boolean hasDeadline) {
        int honestCount = context.getQuorum() - 1;
        MemberSet relays = progress.getPeers(PeerState.CURRENT);
        int percent = Math.max(context.config.tuning().dataChunkPercent(), hasDeadline ? 0 : getMinDataChunkPercent());
        int count = Math.max(relays.size(), honestCount) * percent / 100;
        if (hasDeadline || isHolding(chunkShortageMillis)) {
            count = Math.min(count, honestCount * CAUTIOUS_DATA_CHUNK_PERCENT / 100);
        }
        return Math.max(context.getCommittee().getFaultLimit() + 1, count);
    }

    private int getMinDataChunkPercent() {
        if (isSaturated.getAsBoolean()) {
            return SATURATED_DATA_CHUNK_PERCENT;
        }
        return estimator.areProcessorsSaturated() ? PROCESSOR_BOUND_DATA_CHUNK_PERCENT : 0;
    }

    private boolean isHolding(long shortageMillis) {
        return context.getTimeMillis() - shortageMillis < HOLD_MILLIS && !isSaturated.getAsBoolean();
    }
}
