package org.balvane.auditlog.node.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.balvane.auditlog.transport.api.Response;

/** Sends receipts, or the proof of a conflict, for the bundles that one session has submitted. Confined to the event loop. */
final class ReceiptTracker {
    /** The replica forgets a bundle after this time, and its client has moved on long before. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(35);

    private static final int WAITER_OVERHEAD_BYTES = 256;

    /** Keeps a message far below the transport's limit, with proofs of at most 4 KiB. */
    private static final int MAX_RUNS_PER_MESSAGE = 1024;

    /** A bundle in the log, and the index of its first leaf. */
    record LoggedBundle(Bundle bundle, long firstIndex) {}

    private record Match(long firstSequence, long firstIndex, int entryCount) {}

    private static final class Waiter {
        final SubmittedLeaves leaves;
        final long addedNanos = System.nanoTime();

        /** The first sequence number without an answer. */
        long nextSequence;

        Waiter(SubmittedLeaves leaves) {
            this.leaves = leaves;
            this.nextSequence = leaves.getFirstSequence();
        }

        long getHeapBytes() {
            return WAITER_OVERHEAD_BYTES + (long) leaves.leafHashes().length();
        }
    }

    private final ServiceContext context;
    private final ClientSession session;
    private final ProducerId producer;
    private final NavigableMap<Long, Waiter> waitersByFirstSequence = new TreeMap<>();
    private boolean lookupRunning;

    ReceiptTracker(ServiceContext context, ClientSession session, ProducerId producer) {
        this.context = context;
        this.session = session;
        this.producer = producer;
    }

    ProducerId getProducer() {
        return producer;
    }

    /** Starts to wait for {@code bundle}; returns false if its member's budget is exhausted. */
    boolean tryAdd(long requestId, Bundle bundle) {
        remove(bundle.getFirstSequence());
        Waiter waiter = new Waiter(new SubmittedLeaves(requestId, bundle.getStart(), bundle.getLeafHashes()));
        if (!context.appendBudget().tryAcquire(producer.member(), waiter.getHeapBytes())) {
            return false;
        }
        waitersByFirstSequence.put(bundle.getFirstSequence(), waiter);
        return true;
    }

    void remove(long firstSequence) {
        Waiter waiter = waitersByFirstSequence.remove(firstSequence);
        if (waiter != null) {
            context.appendBudget().release(producer.member(), waiter.getHeapBytes());
        }
    }

    /**
     * Answers from the producer's bundles in the newly checkpointed blocks, whose subtrees are still in memory. It builds at most one
     * proof for each, and removes that bundle from {@code unprovenBundles}, which is keyed by first sequence number. Any other answer
     * takes a lookup off the event loop, where members take turns.
     */
    void onCheckpoint(NavigableMap<Long, LoggedBundle> unprovenBundles, CertifiedCheckpoint certified) {
        NavigableMap<Long, Match> matchesByBundle = new TreeMap<>();
        long endSequence = unprovenBundles.isEmpty()
                ? 0
                : unprovenBundles.lastEntry().getValue().bundle().getEndSequence();
        for (Waiter waiter :
                List.copyOf(waitersByFirstSequence.headMap(endSequence).values())) {
            Map.Entry<Long, LoggedBundle> logged = unprovenBundles.floorEntry(waiter.nextSequence);
            while (logged != null && matchWaiter(waiter, logged.getValue(), matchesByBundle)) {
                logged = unprovenBundles.higherEntry(logged.getKey());
            }
        }
        matchesByBundle.keySet().forEach(unprovenBundles::remove);

        List<Match> matches = List.copyOf(matchesByBundle.values());
        for (int start = 0; start < matches.size() && session.isOpen(); start += MAX_RUNS_PER_MESSAGE) {
            long treeSize = certified.checkpoint().treeSize();
            List<IncludedRun> runs = new ArrayList<>();
            for (Match match : matches.subList(start, Math.min(matches.size(), start + MAX_RUNS_PER_MESSAGE))) {
                RangeProof proof = RangeProof.build(
                        context.history(), match.firstIndex(), match.firstIndex() + match.entryCount(), treeSize);
                runs.add(new IncludedRun(match.firstSequence(), match.firstIndex(), match.entryCount(), proof));
            }
            session.notifyClient(Envelope.NO_REQUEST, new Response.Receipts(certified, runs));
        }
        answerFromLog();
    }

    /** Starts a lookup for the first bundle whose sequence numbers the log has already used. */
    void answerFromLog() {
        CertifiedHeader checkpoint = context.replica().getCheckpoint();
        if (lookupRunning || checkpoint == null) {
            return;
        }
        ProducerState logEnd = context.replica().getState().getProducerState(producer);
        for (Waiter waiter :
                waitersByFirstSequence.headMap(logEnd.nextSequence(), true).values()) {
            long end = Math.min(waiter.leaves.getEndSequence(), logEnd.nextSequence());
            if (waiter.nextSequence < end) {
                startLookup(waiter, waiter.nextSequence, end, checkpoint);
                return;
            }
            if (waiter.leaves.getFirstSequence() == logEnd.nextSequence()
                    && !waiter.leaves.start().equalsIgnoringNonce(logEnd)) {
                startLookup(waiter, end - 1, end, checkpoint);
                return;
            }
        }
    }

    void removeExpired() {
        long now = System.nanoTime();
        List.copyOf(waitersByFirstSequence.values()).stream()
                .filter(waiter -> now - waiter.addedNanos > EXPIRY_NANOS)
                .forEach(this::removeWaiter);
    }

    void close() {
        List.copyOf(waitersByFirstSequence.keySet()).forEach(this::remove);
    }

    /** Returns whether {@code waiter} has advanced. */
    private boolean matchWaiter(Waiter waiter, LoggedBundle logged, Map<Long, Match> matchesByBundle) {
        Bundle bundle = logged.bundle();
        long first = waiter.nextSequence;
        long end = Math.min(waiter.leaves.getEndSequence(), bundle.getEndSequence());
        if (first < bundle.getFirstSequence()
                || first >= end
                || !waiter.leaves.getLeafHash(end - 1).equals(bundle.getLeafHash((int)
                        (end - 1 - bundle.getFirstSequence())))) {
            return false;
        }
        Match run = matchesByBundle.getOrDefault(
                bundle.getFirstSequence(),
                new Match(first, logged.firstIndex() + first - bundle.getFirstSequence(), 0));
        if (run.firstSequence() + run.entryCount() != first) {
            return false;
        }
        matchesByBundle.put(bundle.getFirstSequence(), new Match(run.firstSequence(), run.firstIndex(), (int)
                (end - run.firstSequence())));
        advanceWaiter(waiter, end);
        return true;
    }

    private void startLookup(Waiter waiter, long firstSequence, long endSequence, CertifiedHeader checkpoint) {
        lookupRunning = true;
        context.lookups()
                .submit(
                        session,
                        () -> ReceiptLookup.findAnswers(
                                context.history(),
                                checkpoint.toCertifiedCheckpoint(),
                                producer,
                                waiter.leaves,
                                firstSequence,
                                endSequence),
                        answers -> finishLookup(waiter, endSequence, answers),
                        refusal -> finishLookup(waiter, endSequence, List.of(refusal)));
    }

    private void finishLookup(Waiter waiter, long endSequence, List<Response> answers) {
        lookupRunning = false;
        for (Response answer : answers) {
            session.notifyClient(
                    answer instanceof Response.Refusal ? waiter.leaves.requestId() : Envelope.NO_REQUEST, answer);
        }
        if (answers.getLast() instanceof Response.Receipts) {
            advanceWaiter(waiter, endSequence);
        } else {
            removeWaiter(waiter);
        }
        answerFromLog();
    }

    private void advanceWaiter(Waiter waiter, long nextSequence) {
        waiter.nextSequence = nextSequence;
        if (nextSequence == waiter.leaves.getEndSequence()) {
            removeWaiter(waiter);
        }
    }

    private void removeWaiter(Waiter waiter) {
        if (waiter.equals(waitersByFirstSequence.get(waiter.leaves.getFirstSequence()))) {
            remove(waiter.leaves.getFirstSequence());
        }
    }
}
