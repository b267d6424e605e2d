package org.balvane.auditlog.consensus.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.peers.SourceSelector;

/**
 * Decides when to request each missing item, and from which peer. First requests, retries and hedges share one window.
 * A hedge is a request to a second peer while the first is late but has not timed out (journal/state-sync.md).
 *
 * @param <K> identifies an item
 */
final class RequestScheduler<K> {
    /** What the scheduler needs to know about time and peers. */
    interface Network {
        long getTimeMillis();

        /** Returns the peers whose replies can arrive. */
        MemberSet getUsablePeers();

        /** Returns the round trip without any queue. */
        long getLeastRoundTripMillis(int peer);

        /** Returns the current round trip, within a bound that {@code peer} cannot raise. */
        long getRoundTripMillis(int peer);

        /** Returns whether heartbeats arrive without queueing, in this node's downlink or before its event loop. */
        boolean isInboundPathIdle();

        /** Returns whether heartbeats pass this node's downlink without queueing, however slow its event loop is. */
        boolean isDownlinkIdle();
    }

    /**
     * A missing item.
     *
     * @param replyBytes the size of the reply
     * @param isSizeKnown false if the reply may be far larger than {@code replyBytes}
     * @param holders gives the peers worth asking, from the number of requests so far
     * @param sender sends the request to a peer
     */
    record Demand<K>(K key, long replyBytes, boolean isSizeKnown, IntFunction<MemberSet> holders, IntConsumer sender) {}

    /** A request to one peer, sent while {@code precedingBytes} were on request. */
    private record Request(int peer, long sentMillis, long precedingBytes) {}

    /** The requests for one item. It is kept while the item is missing or a request is open. */
    private static final class Item {
        /** The requests that count against the window. */
        final List<Request> open = new ArrayList<>();

        /** Each peer's oldest unanswered request, open or not. */
        final Map<Integer, Request> unanswered = new HashMap<>();

        /** The peers with several unanswered requests. */
        MemberSet repeatedPeers = MemberSet.EMPTY;

        /** The peers that are not asked again before every other holder has been. */
        MemberSet roundPeers = MemberSet.EMPTY;

        final long createdMillis;
        long replyBytes;

        /** The size that the timeout allows for: replies to requests that timed out may still share the link. */
        long backoffBytes;

        long sentMillis;
        int requestCount;
        boolean isSizeKnown = true;
        boolean isMissing;

        Item(long createdMillis) {
            this.createdMillis = createdMillis;
        }

        long getOpenBytes() {
            return replyBytes * open.size();
        }
    }

    private final Network network;
    private final RequestWindow window = new RequestWindow();
    private final ReplyTimes replyTimes = new ReplyTimes();
    private final SourceSelector sources;
    private final Map<K, Item> items = new LinkedHashMap<>();
    private long openBytes;
    private long shardBytesPerSecond;
    private long repliedMillis = Long.MIN_VALUE;
    private long nextDueMillis;
    private boolean isWindowLimiting;

    RequestScheduler(int memberCount, Network network, RandomGenerator random) {
        this.network = network;
        this.sources = new SourceSelector(memberCount, random, network::getLeastRoundTripMillis);
    }

    /**
     * Sends the requests that are due. {@code demands} lists everything that is missing, the most important first.
     * Returns when to call again at the latest, or {@link Long#MAX_VALUE}.
     */
    long sendRequests(List<Demand<K>> demands) {
        long now = network.getTimeMillis();
        if (openBytes < RequestWindow.MIN_BYTES && repliedMillis < now - ProgressTracker.MAX_LAG_MILLIS) {
            replyTimes.clear();
        }
        nextDueMillis = Long.MAX_VALUE;
        if (demands.isEmpty() && items.isEmpty()) {
            shardBytesPerSecond = 0;
            return nextDueMillis;
        }
        if (network.isDownlinkIdle() && !network.isInboundPathIdle()) {
            // A slow event loop makes replies late whatever the window is, and with a smaller one this node would only
            // fall further behind.
            window.raiseTo(shardBytesPerSecond);
        }
        MemberSet usable = network.getUsablePeers();
        long hedgedBytes = 0;
        for (Item item : items.values()) {
            closeExpiredRequests(item, usable, now);
            hedgedBytes += Math.max(0, item.getOpenBytes() - item.replyBytes);
            item.isMissing = false;
        }
        List<Item> missingItems = demands.stream().map(this::trackItem).toList();
        items.values().removeIf(item -> !item.isMissing && item.open.isEmpty());

        isWindowLimiting = false;
        long precedingBytes = 0;
        for (int index = 0; index < demands.size(); index++) {
            Item item = missingItems.get(index);
            boolean isHedge = !item.open.isEmpty();
            // The smallest window is reserved, so that an item that nobody supplies cannot block more important ones.
            if (openBytes >= window.getBytes() && precedingBytes + item.getOpenBytes() >= RequestWindow.MIN_BYTES) {
                isWindowLimiting |= !isHedge;
            } else if (!isHedge) {
                tryRequest(demands.get(index), item, usable, now);
            } else if (hedgedBytes < RequestWindow.MIN_BYTES
                    // A second copy of a large reply would only lengthen the queue that delays the first.
                    && (item.replyBytes < RequestWindow.MIN_BYTES || network.isInboundPathIdle())
                    && isDue(
                            item.sentMillis
                                    + getHedgeDelayMillis(
                                            item, item.open.getLast().peer()),
                            now)
                    && tryRequest(demands.get(index), item, usable, now)) {
                hedgedBytes += item.replyBytes;
            }
            precedingBytes += item.getOpenBytes();
        }
        return nextDueMillis;
    }

    /** Skips the growth of the window up to {@code byteCount}, unless requests were waiting for it already. */
    void raiseWindow(long byteCount) {
        if (!isWindowLimiting) {
            window.raiseTo(byteCount);
        }
    }

    /**
     * Takes the load of the shard that this node is behind. A link on which it can follow the shard carries {@code bytesPerSecond} in a
     * second, so the window need not grow to that from one block (journal/restarts-under-load.md).
     */
    void recordShardRate(long bytesPerSecond) {
        shardBytesPerSecond = bytesPerSecond;
        if (!replyTimes.hasLargeSample() && network.isDownlinkIdle()) {
            window.raiseTo(bytesPerSecond);
        }
    }

    /** Asks {@code peer} now, even if the window is full. The caller bounds the number of such requests. */
    void requestFrom(Demand<K> demand, int peer) {
        Item item = trackItem(demand);
        long now = network.getTimeMillis();
        Request request = new Request(peer, now, openBytes);
        closeRequest(item, peer);
        item.open.add(request);
        if (item.unanswered.putIfAbsent(peer, request) != null) {
            item.repeatedPeers = item.repeatedPeers.with(peer);
        }
        item.roundPeers = item.roundPeers.with(peer);
        item.sentMillis = now;
        item.requestCount++;
        openBytes += item.replyBytes;
        sources.recordOpened(peer);
        demand.sender().accept(peer);
    }

    /** Notes a reply of {@code byteCount}. One that was not requested is ignored. */
    void onReply(K key, int peer, long byteCount) {
        Item item = items.get(key);
        Request request = item == null ? null : item.unanswered.get(peer);
        if (item == null || request == null) {
            return;
        }
        long now = network.getTimeMillis();
        long replyMillis = now - request.sentMillis();
        long serviceMillis = Math.max(0, replyMillis - network.getRoundTripMillis(peer));
        repliedMillis = now;
        // It is unknown which of several requests this answers. Assuming the first would count a loss as delay, so
        // that is done only for a large reply, for which a timeout that is too short costs more.
        if (!item.repeatedPeers.contains(peer) || byteCount >= RequestWindow.MIN_BYTES) {
            replyTimes.recordReply(byteCount, serviceMillis);
            sources.recordReply(peer, serviceMillis, getTimeoutMillis(byteCount, peer), now);
            window.recordReply(
                    byteCount,
                    replyMillis,
                    network.getLeastRoundTripMillis(peer),
                    request.precedingBytes(),
                    isWindowLimiting,
                    hasIdleSource() && network.isInboundPathIdle());
        }
        markAnswered(item, peer);
    }

    /** Gives up the open requests to {@code peer}, since a replaced connection loses what it had not delivered. */
    void onReconnection(int peer) {
        items.values().forEach(item -> closeRequest(item, peer));
    }

    /** Notes that {@code peer} cannot supply the items that match {@code filter}, so that others are asked at once. */
    void onRefusal(Predicate<K> filter, int peer) {
        items.forEach((key, item) -> {
            if (filter.test(key) && item.unanswered.containsKey(peer)) {
                sources.recordFailure(peer, getTimeoutMillis(item.replyBytes, peer), network.getTimeMillis());
                markAnswered(item, peer);
            }
        });
    }

    /** Returns whether {@code peer} has an unanswered request for an item that matches {@code filter}. */
    boolean isReplyExpected(Predicate<K> filter, int peer) {
        return items.entrySet().stream()
                .anyMatch(entry -> entry.getValue().unanswered.containsKey(peer) && filter.test(entry.getKey()));
    }

    /** Returns whether a request for the item has timed out. */
    boolean hasTimedOut(K key) {
        Item item = items.get(key);
        return item != null && item.backoffBytes > item.replyBytes;
    }

    /** Returns whether the item has been missing for less than the timeout of a request to {@code peer}. */
    boolean isNew(K key, int peer) {
        Item item = items.get(key);
        return item == null
                || !isDue(item.createdMillis + getTimeoutMillis(item.replyBytes, peer), network.getTimeMillis());
    }

    /** Returns whether the window is smaller than two open requests of the mean size to each peer, which keep its connection busy. */
    private boolean hasIdleSource() {
        return window.getBytes() * sources.getOpenCount()
                < 2 * openBytes * network.getUsablePeers().size();
    }

    private long getTimeoutMillis(long replyBytes, int peer) {
        return replyTimes.getTimeoutMillis(replyBytes, network.getRoundTripMillis(peer));
    }

    private Item trackItem(Demand<K> demand) {
        Item item = items.computeIfAbsent(demand.key(), _ -> new Item(network.getTimeMillis()));
        // The size of a payload is unknown until its header arrives.
        openBytes += (demand.replyBytes() - item.replyBytes) * item.open.size();
        item.replyBytes = demand.replyBytes();
        item.backoffBytes = Math.max(item.backoffBytes, item.replyBytes);
        item.isSizeKnown = demand.isSizeKnown();
        item.isMissing = true;
        return item;
    }

    private boolean tryRequest(Demand<K> demand, Item item, MemberSet usable, long now) {
        MemberSet holders = demand.holders().apply(item.requestCount).intersect(usable);
        for (Request request : item.open) {
            holders = holders.without(request.peer());
        }
        if (holders.isEmpty()) {
            return false;
        }
        MemberSet unasked = holders.subtract(item.roundPeers);
        int peer = sources.chooseSource(unasked.isEmpty() ? holders : unasked, now);
        if (unasked.isEmpty()) {
            // Holders that have all refused are unlikely to answer differently soon, so each round waits longer.
            int waitCount = item.unanswered.isEmpty() ? item.requestCount : 1;
            if (!isDue(item.sentMillis + waitCount * getHedgeDelayMillis(item, peer), now)) {
                return false;
            }
            item.roundPeers = item.roundPeers.subtract(holders);
        }
        requestFrom(demand, peer);
        nextDueMillis = Math.min(nextDueMillis, now + getHedgeDelayMillis(item, peer));
        return true;
    }

    private void closeExpiredRequests(Item item, MemberSet usable, long now) {
        for (int index = item.open.size() - 1; index >= 0; index--) {
            Request request = item.open.get(index);
            int peer = request.peer();
            if (!usable.contains(peer)) {
                closeRequest(item, peer);
            } else if (isDue(request.sentMillis() + getTimeoutMillis(item.backoffBytes, peer), now)) {
                closeRequest(item, peer);
                sources.recordFailure(peer, getTimeoutMillis(item.replyBytes, peer), now);
                boolean doubles = !item.isSizeKnown && 2 * item.backoffBytes <= Limits.MAX_PAYLOAD_BYTES;
                item.backoffBytes += doubles ? item.backoffBytes : item.replyBytes;
                // A small reply is also late while this node works through the messages of a pause.
                if (repliedMillis < request.sentMillis() && item.replyBytes >= RequestWindow.MIN_BYTES) {
                    window.reset();
                }
            }
        }
    }

    private void markAnswered(Item item, int peer) {
        item.unanswered.remove(peer);
        item.repeatedPeers = item.repeatedPeers.without(peer);
        closeRequest(item, peer);
    }

    private void closeRequest(Item item, int peer) {
        if (item.open.removeIf(request -> request.peer() == peer)) {
            openBytes -= item.replyBytes;
            sources.recordClosed(peer);
        }
    }

    private long getHedgeDelayMillis(Item item, int peer) {
        return replyTimes.getHedgeDelayMillis(item.backoffBytes, network.getRoundTripMillis(peer));
    }

    /** Returns whether {@code dueMillis} has come, and otherwise notes it as a time to call again. */
    private boolean isDue(long dueMillis, long now) {
        if (dueMillis > now) {
            nextDueMillis = Math.min(nextDueMillis, dueMillis);
        }
        return dueMillis <= now;
    }
}
