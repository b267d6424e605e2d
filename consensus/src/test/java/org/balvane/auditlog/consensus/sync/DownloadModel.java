package org.balvane.auditlog.consensus.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.balvane.auditlog.consensus.sync.RequestScheduler.Demand;
import org.balvane.auditlog.format.MemberSet;

/** A scheduler that fetches numbered items from peers, whose replies queue at the requester's downlink. */
final class DownloadModel implements RequestScheduler.Network {
    private static final long TIMEOUT_MILLIS = 600_000;

    record SentRequest(int item, int peer, long timeMillis) {}

    private record Reply(int item, int peer, long byteCount, double timeMillis) {}

    final RequestScheduler<Integer> scheduler;
    final List<SentRequest> requests = new ArrayList<>();
    final NavigableMap<Integer, Long> missingBytesByItem = new TreeMap<>();
    MemberSet holders;
    MemberSet usablePeers;
    MemberSet silentPeers = MemberSet.EMPTY;
    IntToLongFunction roundTripMillis;
    IntToLongFunction serviceMillis = _ -> 1;
    double megabitsPerSecond;
    boolean isSizeKnown = true;
    boolean isEventLoopSlow;

    /** Only items this close to the lowest missing one are requested, as a memory budget would have it. */
    int lookaheadCount = 100;

    long nowMillis;
    long deliveredBytes;
    double maxQueueMillis;

    private final Queue<Reply> travellingReplies = new PriorityQueue<>(Comparator.comparingDouble(Reply::timeMillis));
    private final Queue<Reply> queuedReplies = new PriorityQueue<>(Comparator.comparingDouble(Reply::timeMillis));
    private double linkIdleMillis;
    private long dueMillis;
    private int itemCount;

    DownloadModel(int peerCount, double megabitsPerSecond, long roundTripMillis) {
        this.megabitsPerSecond = megabitsPerSecond;
        this.roundTripMillis = _ -> roundTripMillis;
        holders = MemberSet.ofAll(peerCount);
        usablePeers = holders;
        scheduler = new RequestScheduler<>(peerCount, this, new SplittableRandom(1));
    }

    @Override
    public long getTimeMillis() {
        return nowMillis;
    }

    @Override
    public MemberSet getUsablePeers() {
        return usablePeers;
    }

    @Override
    public long getLeastRoundTripMillis(int peer) {
        return roundTripMillis.applyAsLong(peer);
    }

    @Override
    public long getRoundTripMillis(int peer) {
        return roundTripMillis.applyAsLong(peer);
    }

    @Override
    public boolean isInboundPathIdle() {
        return !isEventLoopSlow && isDownlinkIdle();
    }

    @Override
    public boolean isDownlinkIdle() {
        return linkIdleMillis - nowMillis < 10;
    }

    void addItems(int count, long byteCount) {
        for (int i = 0; i < count; i++) {
            missingBytesByItem.put(itemCount++, byteCount);
        }
    }

    /** Adds items and returns the time until no item is missing. */
    long fetchItems(int count, long byteCount) {
        addItems(count, byteCount);
        long startMillis = nowMillis;
        sendRequests();
        while (!missingBytesByItem.isEmpty()) {
            if (nowMillis - startMillis > TIMEOUT_MILLIS) {
                throw new AssertionError(
                        missingBytesByItem.size() + " items are missing after " + TIMEOUT_MILLIS + " ms");
            }
            advanceOneMillisecond();
        }
        return nowMillis - startMillis;
    }

    void runFor(long durationMillis) {
        sendRequests();
        for (long i = 0; i < durationMillis; i++) {
            advanceOneMillisecond();
        }
    }

    /** Returns the share of the link that carries missing items during the next {@code durationMillis}. */
    double measureUtilization(long durationMillis) {
        long startBytes = deliveredBytes;
        runFor(durationMillis);
        return computeTransferMillis(deliveredBytes - startBytes) / durationMillis;
    }

    double computeTransferMillis(long byteCount) {
        return byteCount / (megabitsPerSecond * 125);
    }

    private void advanceOneMillisecond() {
        nowMillis++;
        while (!travellingReplies.isEmpty() && travellingReplies.element().timeMillis() <= nowMillis) {
            Reply reply = travellingReplies.remove();
            maxQueueMillis = Math.max(maxQueueMillis, linkIdleMillis - nowMillis);
            linkIdleMillis = Math.max(linkIdleMillis, (double) nowMillis) + computeTransferMillis(reply.byteCount());
            queuedReplies.add(new Reply(reply.item(), reply.peer(), reply.byteCount(), linkIdleMillis));
        }
        while (!queuedReplies.isEmpty() && queuedReplies.element().timeMillis() <= nowMillis) {
            Reply reply = queuedReplies.remove();
            scheduler.onReply(reply.item(), reply.peer(), reply.byteCount());
            deliveredBytes += missingBytesByItem.remove(reply.item()) == null ? 0 : reply.byteCount();
            dueMillis = nowMillis;
        }
        if (dueMillis <= nowMillis) {
            sendRequests();
        }
    }

    private void sendRequests() {
        List<Demand<Integer>> demands = new ArrayList<>();
        int endItem = missingBytesByItem.isEmpty() ? 0 : missingBytesByItem.firstKey() + lookaheadCount;
        missingBytesByItem
                .headMap(endItem)
                .forEach((item, byteCount) -> demands.add(new Demand<>(
                        item,
                        isSizeKnown ? byteCount : 16 * 1024,
                        isSizeKnown,
                        _ -> holders,
                        peer -> send(item, peer, byteCount))));
        dueMillis = scheduler.sendRequests(demands);
    }

    private void send(int item, int peer, long byteCount) {
        requests.add(new SentRequest(item, peer, nowMillis));
        if (!silentPeers.contains(peer)) {
            long delayMillis = roundTripMillis.applyAsLong(peer) + serviceMillis.applyAsLong(peer);
            travellingReplies.add(new Reply(item, peer, byteCount, (double) (nowMillis + delayMillis)));
        }
    }
}
