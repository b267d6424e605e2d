package org.balvane.auditlog.client;

import org.balvane.auditlog.format.ProducerId;

/**
 * Finds out whether a disaster recovery has lost entries that a producer's sequence follows. Nodes hold such a sequence for ever, like any that
 * begins after a gap. Confined to the shard's event loop.
 */
final class LossDetector {
    private static final long CHECK_INTERVAL_MILLIS = 3000;

    private final ShardContext shard;
    private final ProducerId producer;
    private long checkedMillis;
    private boolean isChecking;

    LossDetector(ShardContext shard, ProducerId producer) {
        this.shard = shard;
        this.producer = producer;
    }

    /** Runs {@code onLoss} if the entries of {@code sequence} wait long, and f+1 current nodes lack an earlier one. */
    void checkSequence(SignedSequence sequence, Runnable onLoss) {
        if (isChecking || sequence.isEmpty()) {
            return;
        }
        long now = Futures.getTimeMillis();
        long signedMillis = sequence.getBundlesFrom(0).iterator().next().signedMillis;
        if (now - Math.max(signedMillis, checkedMillis) < CHECK_INTERVAL_MILLIS
                || shard.getVerified().getConfigurations().computeRetainedHeight(shard.getShard(), 0)
                        == Long.MAX_VALUE) {
            return;
        }
        checkedMillis = now;
        isChecking = true;
        long savedEnd = sequence.getFirstUnsavedSequence();
        shard.handle(
                ProducerStateQuery.fetchEnd(shard, producer),
                end -> {
                    isChecking = false;
                    if (end.nextSequence() < savedEnd) {
                        onLoss.run();
                    }
                },
                _ -> isChecking = false);
    }
}
