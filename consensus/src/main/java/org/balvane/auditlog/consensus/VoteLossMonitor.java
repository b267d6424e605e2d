package org.balvane.auditlog.consensus;

/**
 * Notices when lost votes delay blocks: this node prepares a block and never assembles its certificate. That happens
 * when only a bare quorum casts valid votes, however many peers are connected (journal/vote-requests.md).
 */
final class VoteLossMonitor {
    private static final double SAMPLE_WEIGHT = 1.0 / 16;

    /** A bare quorum of 31 at 2% loss misses 45% of the certificates. */
    private static final double MAX_MISSED_FRACTION = 0.2;

    /** Parity hides the losses, so the condition is tested again only after this time. */
    private static final long HOLD_MILLIS = 30_000;

    private final Context context;
    private double missedFraction;
    private long detectedMillis = Peers.NEVER;

    VoteLossMonitor(Context context) {
        this.context = context;
    }

    void recordCommit(PendingBlock block) {
        if (block.proposed && block.preparedMillis != Peers.NEVER) {
            missedFraction += SAMPLE_WEIGHT * ((block.quorumPreparedMillis == Peers.NEVER ? 1 : 0) - missedFraction);
            if (missedFraction > MAX_MISSED_FRACTION) {
                detectedMillis = context.getTimeMillis();
            }
        }
    }

    boolean isLosingVotes() {
        return context.getTimeMillis() - detectedMillis < HOLD_MILLIS;
    }
}
