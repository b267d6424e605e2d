package org.balvane.auditlog.client;

import java.io.IOException;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;

/**
 * Leaves a node that gives receipts, but keeps reaching each checkpoint long after the {@link Standby} node. Such a node neither stalls nor
 * causes a hedge, and an overload of the shard delays both nodes alike. Confined to the shard's event loop.
 */
final class LagDetector {
    /** Several times the difference between healthy nodes in a wide area. */
    static final long MAX_LAG_MILLIS = 300;
    /** Bundles that are saved sooner cause no comparison. Also the pause between two comparisons. */
    private static final long SLOW_RECEIPT_MILLIS = 400;
    /** A single pause of the node is left to the {@link Hedger}. */
    private static final int CONCLUSIVE_SAMPLE_COUNT = 2;

    private final ShardContext shard;
    private final AppendLink link;
    private boolean isComparing;
    private int laggingSampleCount;

    LagDetector(ShardContext shard, AppendLink link) {
        this.shard = shard;
        this.link = link;
    }

    /** {@code waitedMillis} is the age of the oldest outstanding bundle. */
    void checkLag(long waitedMillis) {
        NodeConnection active = link.getConnection();
        NodeConnection standby = isComparing || waitedMillis < SLOW_RECEIPT_MILLIS ? null : link.findStandby();
        if (active == null || standby == null) {
            return;
        }
        isComparing = true;
        shard.handle(
                standby.call(new Request.GetStatus(), NodeStatus.class),
                reference -> shard.schedule(MAX_LAG_MILLIS, () -> compareNode(active, reference)),
                _ -> finishSample(active, false));
    }

    private void compareNode(NodeConnection active, NodeStatus reference) {
        shard.handle(
                active.call(new Request.GetStatus(), NodeStatus.class),
                status -> finishSample(
                        active,
                        reference.available()
                                && status.getCheckpointHeight() < reference.getCheckpointHeight()
                                && isCertified(reference)),
                _ -> finishSample(active, false));
    }

    /** A standby must not attract the producer with an invented height. */
    private boolean isCertified(NodeStatus status) {
        CertifiedHeader checkpoint = status.checkpoint();
        if (checkpoint == null) {
            return false;
        }
        try {
            var _ = shard.getVerified().verifyCurrent(checkpoint.toCertifiedCheckpoint(), shard.getShard());
            return true;
        } catch (VerificationException | UnavailableException _) {
            return false;
        }
    }

    private void finishSample(NodeConnection active, boolean isLagging) {
        shard.schedule(SLOW_RECEIPT_MILLIS, () -> isComparing = false);
        laggingSampleCount = isLagging && active.equals(link.getConnection()) ? laggingSampleCount + 1 : 0;
        if (laggingSampleCount == CONCLUSIVE_SAMPLE_COUNT) {
            laggingSampleCount = 0;
            link.failOver(
                    NodeSelector.Failure.STALLED,
                    new IOException(
                            "member " + active.getMember() + " is over " + MAX_LAG_MILLIS + " ms behind its shard"));
            link.connect();
        }
    }
}
