package org.balvane.auditlog.custody;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers verified answers from peers, any of which may lie, stall or stay silent. It asks those that answered fastest before, another
 * for each bad answer, and twice as many after each delay. Thread-safe.
 */
final class PeerGatherer {
    private static final Logger LOG = LoggerFactory.getLogger(PeerGatherer.class);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(300);

    /** A node drops a message for a peer whose queue is long. */
    private static final Duration RESEND_DELAY = Duration.ofSeconds(2);

    private final CustodyHost host;
    private final Map<Long, Call> callsById = new ConcurrentHashMap<>();

    /** When each peer's last answer arrived after its request, or the maximum if that answer was bad or is outstanding. */
    private final AtomicLongArray latencyNanos = new AtomicLongArray(Limits.MAX_MEMBER_COUNT);

    interface Receiver {
        /** Takes an answer, and returns false if it adds nothing. Throws if it is invalid. */
        boolean accept(int peer, Bytes body) throws VerificationException;
    }

    private record Call(Set<Integer> awaitedPeers, BlockingQueue<Map.Entry<Integer, Bytes>> answers) {}

    PeerGatherer(CustodyHost host) {
        this.host = host;
    }

    /** Returns false if {@code receiver} accepted fewer than {@code answerCount} answers within {@code timeout}. */
    boolean gather(
            LongFunction<CustodyMessage.Request> createRequest, int answerCount, Duration timeout, Receiver receiver)
            throws InterruptedException {
        return gatherFrom(host.getConnectedPeers(), createRequest, answerCount, timeout, receiver);
    }

    boolean gatherFrom(
            MemberSet peers,
            LongFunction<CustodyMessage.Request> createRequest,
            int answerCount,
            Duration timeout,
            Receiver receiver)
            throws InterruptedException {
        AtomicInteger missingCount = new AtomicInteger(answerCount);
        return runRound(peers, createRequest, missingCount::get, timeout, (peer, body) -> {
            if (receiver.accept(peer, body)) {
                missingCount.decrementAndGet();
                return true;
            }
            return false;
        });
    }

    /** Asks until {@code countMissingAnswers} is 0, for answers of unequal worth. Returns false if that fails within {@code timeout}. */
    boolean gatherMissing(
            LongFunction<CustodyMessage.Request> createRequest,
            IntSupplier countMissingAnswers,
            Duration timeout,
            Receiver receiver)
            throws InterruptedException {
        return runRound(host.getConnectedPeers(), createRequest, countMissingAnswers, timeout, receiver);
    }

    private boolean runRound(
            MemberSet peers,
            LongFunction<CustodyMessage.Request> createRequest,
            IntSupplier countMissingAnswers,
            Duration timeout,
            Receiver receiver)
            throws InterruptedException {
        long id = ThreadLocalRandom.current().nextLong();
        Call call = new Call(ConcurrentHashMap.newKeySet(), new LinkedBlockingQueue<>());
        callsById.put(id, call);
        try {
            return new Round(peers, call, CustodyMessage.CODEC.encode(createRequest.apply(id)), receiver)
                    .run(countMissingAnswers, timeout);
        } finally {
            callsById.remove(id);
        }
    }

    boolean isWaitingFor(int peer) {
        return callsById.values().stream().anyMatch(call -> call.awaitedPeers().contains(peer));
    }

    void onResponse(int peer, CustodyMessage.Response response) {
        Call call = callsById.get(response.id());
        if (call != null && call.awaitedPeers().remove(peer)) {
            call.answers().add(Map.entry(peer, response.body()));
        }
    }

    private final class Round {
        private final Call call;
        private final Bytes request;
        private final Receiver receiver;
        private final Deque<Integer> unaskedPeers = new ArrayDeque<>();

        /** The request times of the peers whose answers have not been processed. */
        private final Map<Integer, Long> requestNanosByPeer = new HashMap<>();

        Round(MemberSet peers, Call call, Bytes request, Receiver receiver) {
            this.call = call;
            this.request = request;
            this.receiver = receiver;
            List<Map.Entry<Integer, Long>> latencies = new ArrayList<>();
            peers.forEach(peer -> latencies.add(Map.entry(peer, latencyNanos.get(peer))));
            Collections.shuffle(latencies);
            latencies.sort(Map.Entry.comparingByValue());
            latencies.forEach(latency -> unaskedPeers.add(latency.getKey()));
        }

        boolean run(IntSupplier countMissingAnswers, Duration timeout) throws InterruptedException {
            int answerCount = countMissingAnswers.getAsInt();
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            long hedgeNanos = System.nanoTime() + HEDGE_DELAY.toNanos();
            askPeers(answerCount);
            for (int missingCount = answerCount; missingCount > 0; ) {
                if (requestNanosByPeer.size() + unaskedPeers.size() < missingCount
                        || System.nanoTime() - deadlineNanos > 0) {
                    return false;
                }
                Map.Entry<Integer, Bytes> answer =
                        call.answers().poll(hedgeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (answer == null) {
                    if (unaskedPeers.isEmpty()) {
                        host.send(MemberSet.select(Limits.MAX_MEMBER_COUNT, call.awaitedPeers()::contains), request);
                    }
                    askPeers(Math.max(answerCount, requestNanosByPeer.size()));
                    hedgeNanos = System.nanoTime() + (unaskedPeers.isEmpty() ? RESEND_DELAY : HEDGE_DELAY).toNanos();
                } else {
                    acceptAnswer(answer.getKey(), answer.getValue());
                    if (countMissingAnswers.getAsInt() == missingCount) {
                        askPeers(1);
                    }
                    missingCount = countMissingAnswers.getAsInt();
                }
            }
            return true;
        }

        private void askPeers(int peerCount) {
            MemberSet peers = MemberSet.EMPTY;
            while (peers.size() < peerCount && !unaskedPeers.isEmpty()) {
                int peer = unaskedPeers.remove();
                peers = peers.with(peer);
                call.awaitedPeers().add(peer);
                requestNanosByPeer.put(peer, System.nanoTime());
                latencyNanos.set(peer, Long.MAX_VALUE);
            }
            host.send(peers, request);
        }

        private void acceptAnswer(int peer, Bytes body) {
            long elapsedNanos = System.nanoTime() - Objects.requireNonNull(requestNanosByPeer.remove(peer));
            if (body.length() == 0) {
                return;
            }
            try {
                receiver.accept(peer, body);
                latencyNanos.set(peer, elapsedNanos);
            } catch (VerificationException | FormatException e) {
                LOG.warn("Rejected coded history from member {}: {}", peer, e.getMessage());
            }
        }
    }
}
