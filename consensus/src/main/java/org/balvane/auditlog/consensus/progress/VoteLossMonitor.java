package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PendingBlock;

/**
 * Notices when lost votes delay blocks: this node prepares a block and never assembles its certificate. That happens
 * when only a bare quorum casts valid votes, however many peers are connected (journal/vote-requests.md).
 */
public final class VoteLossMonitor {
    private static final double SAMPLE_WEIGHT = 1.0 / 16;

    /** A bare quorum of 31 at 2% loss misses 45% of the certificates. */
    private static final double MAX_MISSED_FRACTION = 0.2;

    /** Parity hides the losses, so the condition is tested again only after this time. */
    private static final long HOLD_MILLIS = 30_000;

    private final Context context;
    private double missedFraction;
    private long detectedMillis = Context.NEVER;

    public VoteLossMonitor(Context context) {
        this.context = context;
    }

    public void recordCommit(PendingBlock block) {
        if (block.isProposed() && block.getPreparedMillis() != Context.NEVER) {
            missedFraction +=
                    SAMPLE_WEIGHT * ((block.getQuorumPreparedMillis() == Context.NEVER ? 1 : 0) - missedFraction);
            if (missedFraction > MAX_MISSED_FRACTION) {
                detectedMillis = context.getTimeMillis();
            }
        }
    }

    public boolean isLosingVotes() {
        return context.getTimeMillis() - detectedMillis < HOLD_MILLIS;
    }
}
