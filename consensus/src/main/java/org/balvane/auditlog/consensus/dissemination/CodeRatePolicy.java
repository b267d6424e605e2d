package org.balvane.auditlog.consensus.dissemination;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.RelayReport;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/**
 * Chooses k, the number of chunks that rebuild a payload, from what the relays deliver (journal/code-rate.md). Each
 * node keeps a limit on k and reports it, and the leader stays within the limits of a quorum of the voters.
 *
 * <p>Relays skip a node that has decoded, so a count of delivered chunks is only a lower bound. The limit therefore
 * falls only when a block is overdue, and rises only when a block arrives with chunks to spare.
 *
 * <p>Under saturation full queues drop chunks, and a lower k would drop more. Limits are then ignored, and only
 * {@link ChunkRepairer#onReport substitutes} make up for absent relays.
 */
public final class CodeRatePolicy {
    /** This share of the relays leaves just enough spare chunks for packet loss, and none for slow relays. */
    private static final int MAX_DATA_CHUNK_PERCENT = 85;

    private record ReceivedReport(RelayReport report, long timeMillis) {}

    private final Context context;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final Uplink uplink;
    private final Map<Integer, ReceivedReport> reportsByPeer = new TreeMap<>();
    private int ownLimit;
    private long reportMillis = Context.NEVER;

    /** The most chunks that relays have delivered of one block since the last periodic report or shortage. */
    private int maxDeliveredCount;

    public CodeRatePolicy(Context context, ProgressTracker progress, NetworkEstimator estimator, Uplink uplink) {
        this.context = context;
        this.progress = progress;
        this.estimator = estimator;
        this.uplink = uplink;
        this.ownLimit = computeMaxCount(context.getOtherVoters().size());
    }

    /** Notes that the leader and the relays have so far delivered {@code chunkCount} chunks of one block. */
    void recordDelivery(int chunkCount) {
        maxDeliveredCount = Math.max(maxDeliveredCount, chunkCount);
    }

    /** Reports that the block of {@code header} is overdue, with chunks only from {@code relays}. */
    void recordShortage(BlockHeader header, MemberSet relays) {
        if (!isSaturated()) {
            ownLimit = Math.max(getMinCount(), Math.min(ownLimit, computeMaxCount(relays.size())));
            reportMillis = context.getTimeMillis();
            maxDeliveredCount = 0;
        }
        context.send(
                header.leader(),
                new RelayReport(ownLimit, context.getOtherVoters().subtract(relays)));
    }

    /** Returns whether recent shortages suggest that too few chunks of the block of {@code header} will come. */
    boolean exceedsLimit(BlockHeader header) {
        return header.payload().dataChunkCount() > ownLimit;
    }

    void onReport(int sender, RelayReport report) {
        reportsByPeer.put(sender, new ReceivedReport(report, context.getTimeMillis()));
    }

    /** Returns the peers whose chunks more nodes have missed than can be faulty. */
    MemberSet findAbsentRelays() {
        return context.getCommittee()
                .getVoters()
                .filter(member -> reportsByPeer.values().stream()
                                .filter(received ->
                                        received.report().absentRelays().contains(member))
                                .count()
                        > context.getCommittee().getFaultLimit())
                .without(context.self);
    }

    /** Raises a reduced limit halfway to what the last period delivered, and reports it to every peer, since any may lead next. */
    void advance() {
        if (context.getTimeMillis() - reportMillis < ProgressTracker.SILENCE_MILLIS) {
            return;
        }
        reportMillis = context.getTimeMillis();
        reportsByPeer
                .values()
                .removeIf(received -> reportMillis - received.timeMillis() > 2 * ProgressTracker.SILENCE_MILLIS);
        if (ownLimit < computeMaxCount(context.getOtherVoters().size())) {
            ownLimit = Math.max(ownLimit, Math.ceilDiv(ownLimit + computeMaxCount(maxDeliveredCount), 2));
            context.broadcast(new RelayReport(ownLimit, MemberSet.EMPTY));
        }
        maxDeliveredCount = 0;
    }

    /** Returns k for the next block. */
    public int getDataChunkCount() {
        int relayCount = progress.getPeers(PeerState.CURRENT).size();
        // Each spare chunk is encrypted, sent, received and decrypted, and most cause decoding.
        int count = estimator.areProcessorsSaturated() ? computeMaxCount(relayCount) : computeCount(relayCount);
        return Math.max(getMinCount(), isSaturated() ? count : Math.min(count, computeQuorumLimit()));
    }

    /** Returns a k that the honest followers deliver by themselves, with one of them late. False reports cannot lower k below it. */
    int getMinCount() {
        return computeMaxCount(context.getQuorum() - 2);
    }

    /** A peer that does not vote fills no quorum, so its limit, which may be false, does not count. */
    private int computeQuorumLimit() {
        int[] limits = Arrays.stream(progress.getVoters().toArray())
                .map(this::getPeerLimit)
                .sorted()
                .toArray();
        return limits.length == 0 ? 0 : limits[Math.max(0, limits.length - (context.getQuorum() - 1))];
    }

    private boolean isSaturated() {
        return uplink.isSaturated() || estimator.areProcessorsSaturated();
    }

    private int getPeerLimit(int member) {
        ReceivedReport received = reportsByPeer.get(member);
        return received == null ? Integer.MAX_VALUE : received.report().chunkLimit();
    }

    private int computeCount(int relayCount) {
        return Math.max(
                context.getCommittee().getFaultLimit() + 1,
                relayCount * context.config.tuning().dataChunkPercent() / 100);
    }

    /** Returns the largest k that {@code relayCount} relays deliver despite packet loss. */
    int computeMaxCount(int relayCount) {
        return Math.max(computeCount(relayCount), relayCount * MAX_DATA_CHUNK_PERCENT / 100);
    }
}
