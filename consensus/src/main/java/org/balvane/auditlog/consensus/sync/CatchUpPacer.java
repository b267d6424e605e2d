package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.CertifiedHead;

/**
 * Limits the rate at which this node requests whole payloads, so that many nodes that return at once do not fill the
 * links of the quorum that carries the shard meanwhile (journal/catch-up-pacing.md).
 */
public final class CatchUpPacer {
    /** Shared by all nodes that are catching up. */
    private static final long SHARED_BYTES_PER_MILLISECOND = 192 * 1024;

    /** Over one and a half times the peak load. */
    private static final long MIN_BYTES_PER_MILLISECOND = 20 * 1024;

    /** The minimum grows by this much each second, so that no load and no liar can keep a node behind. */
    private static final long GROWTH_BYTES_PER_MILLISECOND = 512;

    /** A shard without checkpoints has free links, and may need this node for its quorum. */
    private static final long STALL_MILLIS = 1000;

    private static final long BURST_MILLIS = 2 * Context.TICK_MILLIS;
    private static final long RESET_MILLIS = 2000;

    private final Context context;
    private final ProgressTracker peers;
    private final CertifiedHead head;
    private final HealthClock health;
    private long startMillis;
    private double requestedUntilMillis = Context.NEVER;

    public CatchUpPacer(Context context, ProgressTracker peers, CertifiedHead head, HealthClock health) {
        this.context = context;
        this.peers = peers;
        this.head = head;
        this.health = health;
    }

    /** A payload that exceeds the burst waits until the earlier ones are paid for. */
    boolean hasCapacity(long byteCount) {
        double pendingMillis = requestedUntilMillis - context.getTimeMillis();
        return pendingMillis <= 0
                || (pendingMillis <= BURST_MILLIS && pendingMillis + computeCostMillis(byteCount) <= BURST_MILLIS);
    }

    void recordRequest(long byteCount) {
        long now = context.getTimeMillis();
        if (now - requestedUntilMillis > RESET_MILLIS) {
            startMillis = now;
        }
        requestedUntilMillis = Math.max(requestedUntilMillis, (double) now) + computeCostMillis(byteCount);
    }

    private double computeCostMillis(long byteCount) {
        // A peer that is down counts too, since it may be starting.
        int laggingPeerCount = health.getMillis() - head.getAdvancedHealthMillis() > STALL_MILLIS
                ? 0
                : context.others.subtract(peers.getPeers(PeerState.CURRENT)).size();
        long bytesPerMillisecond = Math.max(
                SHARED_BYTES_PER_MILLISECOND / (laggingPeerCount + 1),
                MIN_BYTES_PER_MILLISECOND
                        + GROWTH_BYTES_PER_MILLISECOND * (context.getTimeMillis() - startMillis) / 1000);
        return (double) byteCount / bytesPerMillisecond;
    }
}
