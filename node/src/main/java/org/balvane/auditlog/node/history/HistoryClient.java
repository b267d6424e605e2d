package org.balvane.auditlog.node.history;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one history request at a time and waits for its response, which the waiting thread decodes. */
final class HistoryClient {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryClient.class);
    static final Duration MIN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(5);

    private final HistoryNetwork network;
    private final Duration minTimeout;
    /** How long each peer's last request for blocks took, or its last one that timed out. */
    private final long[] responseNanos = new long[Limits.MAX_MEMBER_COUNT];

    private volatile @Nullable Call call;

    private record Call(int member, long id, BlockingQueue<Bytes> responses) {}

    /** A peer gets twice the time that it last needed, and at least {@code minTimeout}, so that a narrow link works too. */
    HistoryClient(HistoryNetwork network, Duration minTimeout) {
        this.minTimeout = minTimeout;
        this.network = network;
    }

    /** Returns the connected peers in random order. */
    Deque<Integer> listPeers() throws InterruptedException {
        List<Integer> peers = new ArrayList<>();
        network.awaitConnectedPeers().forEach(peers::add);
        Collections.shuffle(peers);
        return new ArrayDeque<>(peers);
    }

    /** Returns the response to the request that {@code createRequest} makes from an id, or null if it is late or malformed. */
    @Nullable
    HistoryMessage request(int member, LongFunction<HistoryMessage.Request> createRequest) throws InterruptedException {
        Call current = new Call(member, ThreadLocalRandom.current().nextLong(), new ArrayBlockingQueue<>(1));
        call = current;
        try {
            HistoryMessage.Request request = createRequest.apply(current.id());
            long startNanos = System.nanoTime();
            network.send(member, HistoryMessage.CODEC.encode(request));
            long timeoutNanos = Math.clamp(2 * responseNanos[member], minTimeout.toNanos(), MAX_TIMEOUT.toNanos());
            Bytes response = current.responses().poll(timeoutNanos, TimeUnit.NANOSECONDS);
            if (response == null || request instanceof HistoryMessage.GetBlocks) {
                responseNanos[member] = System.nanoTime() - startNanos;
            }
            return response == null ? null : HistoryMessage.CODEC.decode(response);
        } catch (FormatException e) {
            LOG.warn("Member {} sent a malformed history response", member);
            return null;
        } finally {
            call = null;
        }
    }

    boolean isWaitingFor(int member) {
        Call current = call;
        return current != null && current.member() == member;
    }

    void onResponse(int member, Bytes response) {
        Call current = call;
        if (current != null && current.member() == member && current.id() == HistoryMessage.readId(response)) {
            current.responses().offer(response);
        }
    }
}
