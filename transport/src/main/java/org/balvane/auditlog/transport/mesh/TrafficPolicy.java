package org.balvane.auditlog.transport.mesh;

import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.Scheduling;
import org.balvane.auditlog.transport.datagram.Protection;
import org.jspecify.annotations.Nullable;

/** The parity, connection and queue of each {@link TrafficClass}. */
public final class TrafficPolicy {
    /** With fewer live nodes than this above the quorum, a few lost votes or chunks delay a block. */
    private static final int MIN_SPARE_NODE_COUNT = 6;

    /** With fewer live peers than this, a block has too few spare chunks to cover lost ones. */
    private static final int MIN_RELAY_COUNT = 16;

    /** Shared by the queues of all peers. One peer's share must still hold the chunks of a few blocks. */
    private static final long TOTAL_CHUNK_QUEUE_BYTES = 96L << 20;

    private static final long CONTROL_QUEUE_BYTES = 2 << 20;
    private static final long VOTE_QUEUE_BYTES = 1 << 20;
    private static final long FORWARD_QUEUE_BYTES = 16 << 20;

    // On a slow link a queue that is bounded only in bytes holds many seconds of messages that were long since
    // requested again.
    private static final Scheduling URGENT = new Scheduling(false, 1000);
    private static final Scheduling BACKGROUND = new Scheduling(true, 2000);

    /** Later bundles are useless without earlier ones, so they are kept longer. */
    private static final Scheduling ORDERED = new Scheduling(false, 10_000);

    private TrafficPolicy() {}

    /** Returns null for a message that uses TCP. */
    public static @Nullable Protection selectProtection(
            TrafficClass trafficClass, int length, int livePeerCount, int quorum, SendConditions conditions) {
        if (length > conditions.maxBurstBytes()) {
            return null;
        }
        boolean isQuorumBare = conditions.isLosingVotes() || livePeerCount + 1 - quorum < MIN_SPARE_NODE_COUNT;
        return switch (trafficClass) {
            case CONTROL, BULK -> null;
            case VOTE -> isQuorumBare ? Protection.STRONG : Protection.NONE;
            case PROBE -> Protection.NONE;
            case CHUNK ->
                livePeerCount < MIN_RELAY_COUNT && !conditions.isSaturated()
                        ? Protection.STRONG
                        : isQuorumBare ? Protection.LIGHT : Protection.SPARSE;
            // With parity, short forwards would need three times their bytes of the leader's link.
            case FORWARD -> conditions.isSaturated() ? null : Protection.RELIABLE;
        };
    }

    /** Returns the class under which a message that the datagram path returns is sent over TCP. */
    public static TrafficClass getFallbackClass(Protection protection) {
        return protection == Protection.RELIABLE ? TrafficClass.FORWARD : TrafficClass.CHUNK;
    }

    public static Purpose getPurpose(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case CONTROL, VOTE -> Purpose.CONTROL;
            case PROBE, CHUNK, BULK, FORWARD -> Purpose.BULK;
        };
    }

    /** Returns the length of a connection's queue from which messages of {@code trafficClass} are dropped. */
    public static long getMaxQueuedBytes(TrafficClass trafficClass, int peerCount) {
        long chunkQueueBytes = TOTAL_CHUNK_QUEUE_BYTES / peerCount;
        return switch (trafficClass) {
            case CONTROL -> CONTROL_QUEUE_BYTES;
            case VOTE -> VOTE_QUEUE_BYTES;
            case PROBE, CHUNK -> chunkQueueBytes;
            case BULK -> 2 * chunkQueueBytes;
            case FORWARD -> Math.max(FORWARD_QUEUE_BYTES, chunkQueueBytes);
        };
    }

    public static Scheduling getScheduling(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case CONTROL -> Scheduling.RELIABLE;
            case VOTE, PROBE, CHUNK -> URGENT;
            case BULK -> BACKGROUND;
            case FORWARD -> ORDERED;
        };
    }
}
