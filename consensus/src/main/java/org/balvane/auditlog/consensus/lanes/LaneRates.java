package org.balvane.auditlog.consensus.lanes;

import java.util.Arrays;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;

/** Measures the traffic of all lanes, and derives from it how often and how much this node may broadcast. */
final class LaneRates {
    /** The weight of one tick in the moving averages. */
    private static final double TICK_WEIGHT = 0.125;

    /** The least share of the upload that counts as batches. It bounds what faulty relays can pretend. */
    private static final double MIN_EFFICIENCY = 0.5;

    /** The share of a link that the lanes may fill. The rest is for votes and repair. */
    private static final double DATA_SHARE = 0.9;

    /** How much another lane is assumed to grow. */
    private static final double GROWTH_FACTOR = 1.125;

    /** With shorter batches, parity and headers take over a fifth of a link. */
    private static final long EFFICIENT_BATCH_BYTES = 16L * Message.PACKET_BYTES;

    private final Context context;
    private final ProgressTracker progress;

    private final Uplink uplink;

    /** By lane: the bytes per millisecond of its batches. */
    private final double[] laneRates;

    /** By member: the bytes per millisecond that it sends to each peer, for its own lane and as a relay. */
    private final double[] uploadRates;

    LaneRates(Context context, ProgressTracker progress, Uplink uplink) {
        this.context = context;
        this.progress = progress;

        this.uplink = uplink;
        this.laneRates = new double[context.getCommittee().getMemberCount()];
        this.uploadRates = new double[laneRates.length];
    }

    void recordBatch(int lane, int byteCount) {
        laneRates[lane] += TICK_WEIGHT * byteCount / Context.TICK_MILLIS;
    }

    void recordUpload(int member, Message message) {
        uploadRates[member] += TICK_WEIGHT * message.estimateWireBytes() / Context.TICK_MILLIS;
    }

    /** Also charges the owner of a relayed chunk, which has sent it once. */
    void recordRelayedChunk(int relay, LaneChunk chunk) {
        recordUpload(relay, chunk);
        if (chunk.batch().lane() < uploadRates.length) {
            uploadRates[chunk.batch().lane()] +=
                    TICK_WEIGHT * chunk.estimateWireBytes() / Context.TICK_MILLIS / context.others.size();
        }
    }

    void tick() {
        Arrays.setAll(laneRates, lane -> laneRates[lane] * (1 - TICK_WEIGHT));
        Arrays.setAll(uploadRates, member -> uploadRates[member] * (1 - TICK_WEIGHT));
    }

    double getLaneRate(int lane) {
        return laneRates[lane];
    }

    double getUploadRate(int member) {
        return uploadRates[member];
    }

    double getMeanUploadRate() {
        return Arrays.stream(uploadRates).sum() / countUploaders();
    }

    /** Returns the bytes per millisecond of its lane that a node may send to every peer itself. */
    double getDirectRate() {
        return Math.max(
                Arrays.stream(laneRates).sum() / countUploaders(),
                2.0 * Message.PACKET_BYTES / (double) getIntervalMillis());
    }

    /** Returns the time between batches: the shortest block interval, or longer on links too narrow for short batches. */
    long getIntervalMillis() {
        return Math.clamp(
                EFFICIENT_BATCH_BYTES * context.others.size() / uplink.getQuorumRate(),
                context.config.tuning().getMinBlockIntervalMillis(laneRates.length),
                Timeouts.IDLE_INTERVAL_MILLIS);
    }

    /** Returns this lane's max-min fair share, in bytes per millisecond, of what the quorum's links carry. */
    double getFairRate() {
        double[] demands = Arrays.stream(context.others.toArray())
                .mapToDouble(lane -> GROWTH_FACTOR * laneRates[lane])
                .sorted()
                .toArray();
        double efficiency = Math.clamp(
                (1 + Arrays.stream(laneRates).sum())
                        / (1 + Arrays.stream(uploadRates).sum()),
                MIN_EFFICIENCY,
                1);
        double remainingRate = efficiency * DATA_SHARE * (double) uplink.getQuorumRate();
        int sharerCount = laneRates.length;
        for (double demand : demands) {
            if (demand * sharerCount < remainingRate) {
                remainingRate -= demand;
                sharerCount--;
            }
        }
        return remainingRate / sharerCount;
    }

    /** Returns how long the batches and chunks that this node has queued wait for its uplink. */
    long getBacklogMillis(boolean includesRelayed) {
        return uplink.getBacklogMillis(Priority.FORWARD)
                + (includesRelayed ? uplink.getBacklogMillis(Priority.LIVE) : 0);
    }

    /** Returns whether the quorum's links could carry twice the present traffic. Only then may redundancy rise. */
    boolean hasSpareCapacity() {
        return !uplink.isSaturated() && 2 * Arrays.stream(uploadRates).sum() < (double) uplink.getQuorumRate();
    }

    /** Returns the longest batch that is worth no relays: its chunks would be mostly headers and parity. */
    long getMaxUncodedBytes() {
        return 4L * Message.PACKET_BYTES;
    }

    /** Returns the longest batch whose direct broadcast takes {@code intervalCount} intervals of a node's share, or of a saturated link. */
    long getMaxDirectBytes(int intervalCount) {
        double rate =
                hasSpareCapacity() ? getDirectRate() / 2 : (double) uplink.getQuorumRate() / context.others.size();
        return Math.max(getMaxUncodedBytes(), (long) (rate * (double) (intervalCount * getIntervalMillis())));
    }

    /** Returns how long a batch may wait in queues. On saturated links a late batch is rarely lost, and must not be repeated. */
    long getQueueingMillis() {
        return getBacklogMillis(true) + (hasSpareCapacity() ? 0 : ProgressTracker.SILENCE_MILLIS);
    }

    private int countUploaders() {
        return Math.max(
                context.getQuorum(), 1 + progress.getPeers(PeerState.CURRENT).size());
    }
}
