package org.balvane.auditlog.consensus.progress;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Measures delay and loss with heartbeats. Each figure is that of the quorum: of the worst peer among the best q - 1.
 * Faulty peers, the leader included, can therefore move it only within the range of the honest peers' figures. That
 * holds only if the choice is among all reachable peers: without one that lags, f faulty ones would decide the figure.
 */
public final class NetworkEstimator {

    /**
     * A heartbeat waits for a processor at both ends, and twice as long as the average event, because it travels with a
     * burst of votes. That wait is no queue in the network, and pacing would only add wake-ups to it.
     */
    private static final int LOOP_DELAYS_PER_MESSAGE = 4;

    /** Four times the loop delay of a node at peak load that has a processor to itself. */
    private static final int SATURATED_LOOP_DELAY_MICROS = 8000;

    private final long bootId;
    private final IntSupplier voterCount;
    private final PeerPath[] paths;
    private final LoopDelayMeter ownLoopDelay = new LoopDelayMeter();
    private final DeliveryEstimator delivery;
    private MemberSet peers = MemberSet.EMPTY;
    private long hopMillis;
    private long peerHopMillis;
    private long hopSpreadMillis;

    /** Leaves out the quorum's slowest peer, or else a slow leader that the quorum needs would seem as fast as its followers. */
    private long reportedHopMillis;

    private long quorumWorkMillis;
    private long quorumLoopDelayMicros;
    private long medianLoopDelayMicros;
    private long ownPacingRate = Integer.MAX_VALUE;
    private long peerPacingRate = Integer.MAX_VALUE;

    public NetworkEstimator(IntSupplier voterCount, long bootId) {
        this.bootId = bootId;
        this.voterCount = voterCount;
        this.delivery = new DeliveryEstimator(this::getFaultLimit);
        this.paths = new PeerPath[Limits.MAX_MEMBER_COUNT];

        Arrays.setAll(paths, _ -> new PeerPath());
    }

    public void recordTick(long nowMillis) {
        ownLoopDelay.recordTick(nowMillis);
    }

    public void recordSent(MemberSet recipients, Message message) {
        int byteCount = message.estimateWireBytes();
        for (int recipient : recipients) {
            delivery.recordSent(recipient, byteCount);
        }
    }

    public void recordReceived(int sender, Message message) {
        paths[sender].countBytes(message.estimateWireBytes());
    }

    public void recordHeartbeat(int sender, Heartbeat heartbeat, PacketCounts counts, long nowMillis) {
        Heartbeat previous = paths[sender].findNewest();
        if (previous != null && previous.bootId() != heartbeat.bootId()) {
            paths[sender] = new PeerPath();
        }
        // One heartbeat may wait for no processor, and the next one twice as long as the average.
        double jitterMillis = PathSample.MAX_JITTER_MILLIS + 2 * LOOP_DELAYS_PER_MESSAGE * getLoopDelayMillis();
        paths[sender].recordHeartbeat(heartbeat, counts, bootId, nowMillis, jitterMillis);
    }

    /** Keeps what is lost while {@code member} is unreachable from being taken for congestion. */
    public void discardSample(int member) {
        paths[member].discardSample();
    }

    public Heartbeat createHeartbeat(
            int recipient,
            long nowMillis,
            long committedHeight,
            long workMillis,
            long pacingRate,
            boolean isSaturated) {
        return new Heartbeat(
                bootId,
                nowMillis,
                paths[recipient].findOwnEcho(),
                committedHeight,
                (int) reportedHopMillis,
                (int) Math.min(workMillis, ProgressTracker.MAX_LAG_MILLIS),
                ownLoopDelay.getDelayMicros(),
                (int) pacingRate,
                isSaturated);
    }

    /** Takes the peers among which the quorum is chosen, and the time that this node's own work takes. */
    public void update(MemberSet candidates, long ownWorkMillis) {
        peers = candidates;
        quorumLoopDelayMicros = Math.min(
                1000 * Context.TICK_MILLIS, selectQuorumValue(path -> getClaim(path, Heartbeat::loopDelayMicros, 0)));
        medianLoopDelayMicros = Math.min(
                quorumLoopDelayMicros,
                selectValue((peers.size() + 1) / 2, path -> getClaim(path, Heartbeat::loopDelayMicros, 0)));
        quorumWorkMillis = Math.min(
                ProgressTracker.MAX_LAG_MILLIS,
                Math.max(ownWorkMillis, selectQuorumValue(path -> getClaim(path, Heartbeat::workMillis, 0))));
        peerHopMillis = computeHopMillis(getQuorum() - 1, 0);
        hopSpreadMillis = Math.max(0, peerHopMillis - computeHopMillis((peers.size() + 1) / 2, 0) * 3 / 2);
        hopMillis = computeHopMillis(getQuorum() - 1, ownWorkMillis);
        // A leader compares it with its median peer. At a lower rank, each member could seem slower than the others.
        reportedHopMillis = computeHopMillis(Math.max(getQuorum() - 2, (peers.size() + 1) / 2), ownWorkMillis);
        peerPacingRate = peers.isEmpty()
                ? Integer.MAX_VALUE
                : -selectQuorumValue(path -> -getClaim(path, Heartbeat::pacingRate, Integer.MAX_VALUE));
    }

    /** Returns the time for a message to reach the quorum and to be processed and synced there. */
    public long getHopMillis() {
        return hopMillis;
    }

    /** Like {@link #getHopMillis}, but without this node's own disk and processors. */
    public long getPeerHopMillis() {
        return peerHopMillis;
    }

    /** Returns by how much the quorum's hop exceeds 1.5 times the median peer's. A saturation of all nodes does not raise it. */
    public long getHopSpreadMillis() {
        return hopSpreadMillis;
    }

    /** Returns the time that a computation and a write take in the quorum. */
    public long getWorkMillis() {
        return quorumWorkMillis;
    }

    /** Returns how long an event waits for a processor at the median peer. */
    public double getMedianLoopDelayMillis() {
        return (double) medianLoopDelayMicros / 1000;
    }

    /** Returns how long an event waits for a processor at this node or in the quorum, whichever is longer. */
    public double getLoopDelayMillis() {
        return (double) Math.max(ownLoopDelay.getDelayMicros(), quorumLoopDelayMicros) / 1000;
    }

    /** Returns whether the quorum's processors limit the shard. */
    public boolean areProcessorsSaturated() {
        return quorumLoopDelayMicros >= SATURATED_LOOP_DELAY_MICROS;
    }

    /** Like {@link #areProcessorsSaturated}, for the median peer. */
    public boolean areMostProcessorsSaturated() {
        return medianLoopDelayMicros >= SATURATED_LOOP_DELAY_MICROS;
    }

    /** Returns the median peer's loop delay as a multiple of that at which processors count as saturated. */
    public double getProcessorLoad() {
        return (double) medianLoopDelayMicros / SATURATED_LOOP_DELAY_MICROS;
    }

    /** Returns how many of {@code members} claim saturated processors, a slow disk or a saturated link. */
    public long countResourceBound(MemberSet members) {
        return Arrays.stream(members.toArray())
                .filter(member -> getClaim(paths[member], Heartbeat::loopDelayMicros, 0) >= SATURATED_LOOP_DELAY_MICROS
                        || getClaim(paths[member], Heartbeat::workMillis, 0) > quorumWorkMillis + Context.TICK_MILLIS
                        || isSaturated(member))
                .count();
    }

    public long getRoundTripMillis(int member) {
        return paths[member].getRoundTripMillis();
    }

    /** Returns the round trip to {@code member} without queues, or {@link Long#MAX_VALUE} if there is no sample. */
    public long getLeastRoundTripMillis(int member) {
        return paths[member].getLeastRoundTripMillis();
    }

    /** Like {@link #getHopMillis} for the median peer, without its work. Faulty peers and a few slow ones cannot raise it. */
    public long computeOwnHopMillis(long ownWorkMillis) {
        return Math.min(
                ProgressTracker.MAX_LAG_MILLIS,
                selectValue((peers.size() + 1) / 2, PeerPath::getRoundTripMillis) / 2 + ownWorkMillis);
    }

    /** Returns the last sample of the median peer. */
    public long computeNewestRoundTripMillis() {
        return selectValue((peers.size() + 1) / 2, PeerPath::getNewestRoundTripMillis);
    }

    /** Returns the queue of this node's downlink: that on more paths than the faulty peers and one narrow link explain. */
    public long computeInboundQueueMillis() {
        return selectValue(getMajorityRank(), PeerPath::getInboundQueueMillis)
                - Math.round(LOOP_DELAYS_PER_MESSAGE * getLoopDelayMillis());
    }

    /** Returns the queue on the way to the median peer. */
    public long computeMedianQueueMillis() {
        return selectValue((peers.size() + 1) / 2, PeerPath::getQueueMillis);
    }

    /** Returns the figures of the path to {@code member} alone. */
    public PathSample getSample(int member) {
        return paths[member].getLastSample();
    }

    public long getPacingRate(int member) {
        return getClaim(paths[member], Heartbeat::pacingRate, Integer.MAX_VALUE);
    }

    public boolean isSaturated(int member) {
        Heartbeat heartbeat = paths[member].findNewest();
        return heartbeat != null && heartbeat.isSaturated();
    }

    /** Returns the bytes per millisecond that every node of the quorum, this one included, can send. */
    public long getQuorumRate() {
        return Math.max(1, Math.min(ownPacingRate, getPeerRate()));
    }

    /** Like {@link #getQuorumRate}, but without this node's own link. */
    public long getPeerRate() {
        // A peer paces below its capacity, and need not relay every chunk.
        return Math.max(1, peerPacingRate + peerPacingRate / 4);
    }

    public void setOwnPacingRate(long rate) {
        ownPacingRate = rate;
    }

    /** Returns whether the peers whose heartbeats satisfy {@code condition} are most of the active members, and of a quorum. */
    public boolean isMajority(Predicate<Heartbeat> condition) {
        return 2 * countPeers(condition) > Math.max(getQuorum(), peers.size() + 1);
    }

    /** Returns how many peers' newest heartbeats satisfy {@code condition}. */
    public int countPeers(Predicate<Heartbeat> condition) {
        return (int) Arrays.stream(peers.toArray())
                .mapToObj(member -> paths[member].findNewest())
                .filter(heartbeat -> heartbeat != null && condition.test(heartbeat))
                .count();
    }

    /**
     * Returns a sample once the quorum has reported on messages sent at {@code sinceMillis} or later, or else null. Faulty
     * peers and one narrow link can fake a queue before the quorum, so beyond the median path's queue it counts only as
     * far as blocks are late: up to {@code blockDelayMillis}.
     */
    public @Nullable PathSample findSample(long sinceMillis, long nowMillis, long blockDelayMillis) {
        // A full buffer drops the heartbeats to the same peers each time, so a late round needs fewer reports.
        boolean isLate = nowMillis - sinceMillis > 2 * (hopMillis + 3 * Context.TICK_MILLIS);
        long reportCount = peers.filter(member -> paths[member].getMeasuredMillis() >= sinceMillis)
                .size();
        int bestCount = Math.min(peers.size(), getQuorum() - 1);
        if (bestCount == 0 || reportCount * (isLate ? 2L : 1L) < bestCount) {
            return null;
        }
        List<PeerPath> best = Arrays.stream(peers.toArray())
                .mapToObj(member -> paths[member])
                .sorted(Comparator.comparingDouble(PeerPath::getLossRate))
                .limit(bestCount)
                .toList();
        // A full buffer drops most on the paths that are served last, so those count like the quorum's worst path.
        List<PeerPath> counted = IntStream.range(0, peers.size())
                .mapToObj(rank -> best.get(Math.min(rank, best.size() - 1)))
                .toList();
        long countedPacketCount =
                counted.stream().mapToLong(PeerPath::getPacketCount).sum();
        // If this node's own route has become longer, one path may have missed that step.
        long quorumQueueMillis = selectQuorumValue(PeerPath::getQueueMillis)
                - selectValue((peers.size() + 1) / 2, PeerPath::getRouteDelayMillis);
        long queueMillis = Math.max(computeMedianQueueMillis(), Math.min(quorumQueueMillis, blockDelayMillis));
        // A longer route makes blocks late by itself, so the jitter of any one path would count. It also lengthens the
        // rounds, in which a needless decrease is undone.
        long toleratedMillis = selectQuorumValue(PeerPath::getRouteDelayMillis) / 2;
        return new PathSample(
                Math.clamp(
                        queueMillis - toleratedMillis - Math.round(LOOP_DELAYS_PER_MESSAGE * getLoopDelayMillis()),
                        0,
                        ProgressTracker.MAX_LAG_MILLIS),
                counted.stream()
                                .mapToDouble(path -> path.getLossRate() * (double) path.getPacketCount())
                                .sum()
                        / (double) Math.max(1, countedPacketCount),
                best.stream().mapToLong(PeerPath::getPacketCount).sum(),
                Math.max(
                        delivery.sumRates(peers, member -> paths[member].getDeliveryRate(), nowMillis - sinceMillis),
                        delivery.sumRates(
                                peers, member -> paths[member].getRecentDeliveryRate(), nowMillis - sinceMillis)),
                selectQuorumValue(PeerPath::getRoundTripMillis));
    }

    /** Begins the next sample, without the messages that were sent before {@code startMillis}. */
    public void startSample(long startMillis) {
        Arrays.stream(paths).forEach(path -> path.startSample(startMillis));
        delivery.startSample();
    }

    private long computeHopMillis(int rank, long ownWorkMillis) {
        return Math.min(
                ProgressTracker.MAX_LAG_MILLIS,
                Math.max(
                        selectValue(
                                rank, path -> path.getRoundTripMillis() / 2 + getClaim(path, Heartbeat::workMillis, 0)),
                        selectValue(rank, PeerPath::getRoundTripMillis) / 2 + ownWorkMillis));
    }

    private int getMajorityRank() {
        return Math.max(1, peers.size() - Math.max(peers.size() / 2, getFaultLimit() + 1));
    }

    private long selectQuorumValue(ToLongFunction<PeerPath> getValue) {
        return selectValue(getQuorum() - 1, getValue);
    }

    /** Returns the value at {@code rank}, from 1 for the smallest; the largest if there are fewer peers, or 0 if there are none. */
    private long selectValue(int rank, ToLongFunction<PeerPath> getValue) {
        int[] members = peers.toArray();
        long[] values = new long[members.length];
        Arrays.setAll(values, index -> getValue.applyAsLong(paths[members[index]]));
        Arrays.sort(values);
        return values.length == 0 ? 0 : values[Math.min(rank, values.length) - 1];
    }

    private static long getClaim(PeerPath path, ToLongFunction<Heartbeat> getField, long defaultValue) {
        Heartbeat heartbeat = path.findNewest();
        return heartbeat == null ? defaultValue : getField.applyAsLong(heartbeat);
    }

    private int getQuorum() {
        return Configuration.computeQuorum(voterCount.getAsInt());
    }

    private int getFaultLimit() {
        return voterCount.getAsInt() - getQuorum();
    }
}
