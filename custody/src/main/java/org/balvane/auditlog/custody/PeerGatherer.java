package org.balvane.auditlog.custody;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.peers.SourceSelector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers verified answers from peers, any of which may lie, stall or stay silent. It asks those that answered fastest before, another
 * for each bad answer, and twice as many after each delay. Thread-safe.
 */
final class PeerGatherer {
    private static final Logger LOG = LoggerFactory.getLogger(PeerGatherer.class);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(300);

    /** The peer first gathers cells itself, several times. */
    private static final Duration REBUILD_HEDGE_DELAY = Duration.ofSeconds(3);

    /** A node drops a message for a peer whose queue is long. */
    private static final Duration RESEND_DELAY = Duration.ofSeconds(2);

    /** What a bad or missing answer adds to a peer's delay. That halves in about three minutes. */
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(3);

    private final CustodyHost host;
    private final Map<Long, Call> callsById = new ConcurrentHashMap<>();

    /** Each is used under its own lock. Rebuilding takes far longer than reading, so its delays are kept apart. */
    private final SourceSelector readSources = createSelector();

    private final SourceSelector rebuildSources = createSelector();

    interface Receiver {
        /** Takes an answer, and returns false if it adds nothing. Throws if it is invalid. */
        boolean accept(int peer, Bytes body) throws VerificationException;
    }

    private interface RoundRunner {
        boolean run(Round round) throws InterruptedException;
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
        return runRound(
                peers,
                createRequest,
                (peer, body) -> {
                    if (receiver.accept(peer, body)) {
                        missingCount.decrementAndGet();
                        return true;
                    }
                    return false;
                },
                round -> round.run(missingCount::get, timeout));
    }

    /** Asks all connected {@code peers} at once, and waits for all their answers up to {@code timeout}. */
    void askAll(
            MemberSet peers, LongFunction<CustodyMessage.Request> createRequest, Duration timeout, Receiver receiver)
            throws InterruptedException {
        runRound(peers.intersect(host.getConnectedPeers()), createRequest, receiver, round -> round.askAll(timeout));
    }

    MemberSet getConnectedPeers() throws InterruptedException {
        return host.getConnectedPeers();
    }

    /** Asks until {@code countMissingAnswers} is 0, for answers of unequal worth. Returns false if that fails within {@code timeout}. */
    boolean gatherMissing(
            LongFunction<CustodyMessage.Request> createRequest,
            IntSupplier countMissingAnswers,
            Duration timeout,
            Receiver receiver)
            throws InterruptedException {
        return runRound(
                host.getConnectedPeers(), createRequest, receiver, round -> round.run(countMissingAnswers, timeout));
    }

    private boolean runRound(
            MemberSet peers, LongFunction<CustodyMessage.Request> createRequest, Receiver receiver, RoundRunner runner)
            throws InterruptedException {
        long id = ThreadLocalRandom.current().nextLong();
        Call call = new Call(ConcurrentHashMap.newKeySet(), new LinkedBlockingQueue<>());
        callsById.put(id, call);
        Round round = new Round(peers, call, createRequest.apply(id), receiver);
        try {
            return runner.run(round);
        } finally {
            round.closeRequests();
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

    private static SourceSelector createSelector() {
        return new SourceSelector(Limits.MAX_MEMBER_COUNT, new SplittableRandom(), _ -> 0);
    }

    private static long getTimeMillis() {
        return System.nanoTime() / 1_000_000;
    }

    private final class Round {
        private final Call call;
        private final Bytes request;
        private final Duration hedgeDelay;
        private final Receiver receiver;
        private final SourceSelector sources;
        private MemberSet unaskedPeers;

        /** The request times of the peers whose answers have not been processed. */
        private final Map<Integer, Long> requestNanosByPeer = new HashMap<>();

        Round(MemberSet peers, Call call, CustodyMessage.Request request, Receiver receiver) {
            this.call = call;
            this.request = CustodyMessage.CODEC.encode(request);
            boolean isRebuild = request instanceof CustodyMessage.GetRebuiltCells;
            hedgeDelay = isRebuild ? REBUILD_HEDGE_DELAY : HEDGE_DELAY;
            sources = isRebuild ? rebuildSources : readSources;
            this.receiver = receiver;
            unaskedPeers = peers;
        }

        boolean run(IntSupplier countMissingAnswers, Duration timeout) throws InterruptedException {
            int answerCount = countMissingAnswers.getAsInt();
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            long hedgeNanos = System.nanoTime() + hedgeDelay.toNanos();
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
                    hedgeNanos = System.nanoTime() + (unaskedPeers.isEmpty() ? RESEND_DELAY : hedgeDelay).toNanos();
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

        boolean askAll(Duration timeout) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            askPeers(unaskedPeers.size());
            while (!requestNanosByPeer.isEmpty()) {
                Map.Entry<Integer, Bytes> answer =
                        call.answers().poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (answer == null) {
                    return false;
                }
                acceptAnswer(answer.getKey(), answer.getValue());
            }
            return true;
        }

        private void askPeers(int peerCount) {
            MemberSet peers = MemberSet.EMPTY;
            while (peers.size() < peerCount && !unaskedPeers.isEmpty()) {
                int peer;
                synchronized (sources) {
                    peer = sources.chooseSource(unaskedPeers, getTimeMillis());
                    sources.recordOpened(peer);
                }
                unaskedPeers = unaskedPeers.without(peer);
                peers = peers.with(peer);
                call.awaitedPeers().add(peer);
                requestNanosByPeer.put(peer, System.nanoTime());
            }
            host.send(peers, request);
        }

        /** Only a peer that has been silent for the hedge delay has failed. */
        void closeRequests() {
            synchronized (sources) {
                requestNanosByPeer.forEach((peer, requestNanos) -> {
                    sources.recordClosed(peer);
                    if (System.nanoTime() - requestNanos >= hedgeDelay.toNanos()) {
                        sources.recordFailure(peer, FAILURE_DELAY.toMillis(), getTimeMillis());
                    }
                });
            }
        }

        private void acceptAnswer(int peer, Bytes body) {
            long elapsedNanos = System.nanoTime() - Objects.requireNonNull(requestNanosByPeer.get(peer));
            boolean isValid = false;
            try {
                if (body.length() > 0) {
                    receiver.accept(peer, body);
                    isValid = true;
                }
            } catch (VerificationException | FormatException e) {
                LOG.warn("Rejected coded history from member {}: {}", peer, e.getMessage());
            }
            requestNanosByPeer.remove(peer);
            synchronized (sources) {
                sources.recordClosed(peer);
                if (isValid) {
                    sources.recordReply(peer, elapsedNanos / 1_000_000, FAILURE_DELAY.toMillis(), getTimeMillis());
                } else {
                    sources.recordFailure(peer, FAILURE_DELAY.toMillis(), getTimeMillis());
                }
            }
        }
    }
}
