package org.balvane.auditlog.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.jspecify.annotations.Nullable;

/** A producer's signed entries that lack a receipt, and the verification of what nodes say about them. */
final class SignedSequence {
    private static final int MAX_BUNDLE_ENTRY_COUNT = 4096;

    /**
     * Only a single entry may exceed this. A large bundle leaves the datagram path, and under overload makes each
     * member's turn so rare that its home node suspects censorship (journal/overload-control.md).
     */
    private static final int MAX_BUNDLE_ENTRY_BYTES = 64 * 1024;

    /** A bundle and the state of its transmission. */
    static final class SignedBundle {
        final Bundle bundle;
        final List<PendingEntry> entries;
        final long signedMillis;
        long requestId;

        /** When the latest transmission began. */
        long sentMillis;

        /** The most bytes that were outstanding at any of its transmissions. */
        long precedingBytes;

        private SignedBundle(Bundle bundle, List<PendingEntry> entries, long signedMillis) {
            this.signedMillis = signedMillis;
            this.bundle = bundle;
            this.entries = entries;
        }
    }

    private final Origin origin;
    private final ProducerId producer;
    private final Signer key;
    private final NavigableMap<Long, SignedBundle> bundlesByFirstSequence = new TreeMap<>();
    private final Map<Integer, Long> unprovedConflictsByMember = new HashMap<>();
    private ProducerState savedEnd;
    private ProducerState signedEnd;
    private long lowestConflictSequence = Long.MAX_VALUE;

    SignedSequence(Origin origin, ProducerId producer, Signer key, ProducerState start) {
        this.origin = origin;
        this.producer = producer;
        this.key = key;
        this.savedEnd = start;
        this.signedEnd = start;
    }

    boolean isEmpty() {
        return bundlesByFirstSequence.isEmpty();
    }

    /** Starts a new session. The sequence must be empty, because a block takes the bundles of only one session per producer. */
    void replaceNonce(long nonce) {
        savedEnd = savedEnd.withSessionNonce(nonce);
        signedEnd = savedEnd;
    }

    /** Returns the bundles that hold {@code sequence} or later entries without a receipt. */
    Collection<SignedBundle> getBundlesFrom(long sequence) {
        Long first = bundlesByFirstSequence.floorKey(sequence);
        return sequence >= signedEnd.nextSequence()
                ? List.of()
                : bundlesByFirstSequence.tailMap(first == null ? 0 : first).values();
    }

    /**
     * Returns the bundles from {@code sequence} on that fit into one of {@code maxBytes}, and at least the first. It ends
     * at a bundle that has a proof already: {@link #verifyRun} ignores a receipt that begins in a drained bundle.
     */
    List<SignedBundle> findJoinableRun(long sequence, long maxBytes) {
        List<SignedBundle> run = new ArrayList<>();
        long length = 0;
        int entryCount = 0;
        for (SignedBundle signed : getBundlesFrom(sequence)) {
            length += signed.bundle.getEncodedLength();
            entryCount += signed.entries.size();
            if (!run.isEmpty()
                    && (length > Math.min(maxBytes, MAX_BUNDLE_ENTRY_BYTES) || entryCount > MAX_BUNDLE_ENTRY_COUNT)) {
                break;
            }
            run.add(signed);
            if (signed.entries.getLast().saved != null) {
                break;
            }
        }
        return run;
    }

    /** Returns the part of the consecutive bundles {@code run} that has no receipt yet. */
    Bundle joinUnsaved(List<SignedBundle> run) {
        Bundle joined = run.size() == 1
                ? run.getFirst().bundle
                : Bundle.concatenate(run.stream().map(signed -> signed.bundle).toList());
        return Objects.requireNonNullElse(joined.findContinuation(savedEnd), joined);
    }

    /** Moves as many entries from {@code unsigned}, which is not empty, as fit into a bundle of {@code maxBytes}. */
    SignedBundle signNext(Deque<PendingEntry> unsigned, long maxBytes, long nowMillis) {
        List<PendingEntry> pending = new ArrayList<>();
        List<Entry> entries = new ArrayList<>();
        int length = 0;
        while (!unsigned.isEmpty() && entries.size() < MAX_BUNDLE_ENTRY_COUNT) {
            length += unsigned.getFirst().entry.getEncodedLength();
            if (length > Math.min(maxBytes, MAX_BUNDLE_ENTRY_BYTES) && !entries.isEmpty()) {
                break;
            }
            pending.add(unsigned.removeFirst());
            entries.add(pending.getLast().entry);
        }
        SignedBundle signed =
                new SignedBundle(Bundle.sign(origin, producer, signedEnd, entries, key), pending, nowMillis);
        bundlesByFirstSequence.put(signedEnd.nextSequence(), signed);
        signedEnd = signed.bundle.getEnd();
        return signed;
    }

    /** Verifies that the entries of {@code run} are in the tree of {@code certified}, a verified checkpoint. */
    void verifyRun(IncludedRun run, CertifiedCheckpoint certified) throws VerificationException {
        long first = run.firstSequence();
        long end = first + run.entryCount();
        if (end > signedEnd.nextSequence()) {
            throw new VerificationException("the receipt covers sequence " + (end - 1) + ", which is not signed");
        }
        Long firstKey = bundlesByFirstSequence.floorKey(first);
        if (firstKey == null) {
            // The answer to a resubmission can repeat receipts that arrived before.
            return;
        }
        Collection<SignedBundle> bundles =
                bundlesByFirstSequence.subMap(firstKey, end).values();
        Encoder leafHashes = new Encoder(run.entryCount() * Hash.LENGTH);
        for (SignedBundle signed : bundles) {
            leafHashes.writeRaw(signed.bundle.getLeafHashes());
        }
        ProvenRun proven = ProvenRun.verify(
                certified,
                run.firstIndex(),
                leafHashes.toBytes().slice((int) (first - firstKey) * Hash.LENGTH, run.entryCount() * Hash.LENGTH),
                run.proof());
        for (SignedBundle signed : bundles) {
            long start = signed.bundle.getFirstSequence();
            for (long sequence = Math.max(first, start);
                    sequence < Math.min(end, signed.bundle.getEndSequence());
                    sequence++) {
                int offset = (int) (sequence - start);
                signed.entries.get(offset).saved =
                        new SavedEntry(proven, run.firstIndex() + sequence - first, signed.bundle, offset);
            }
        }
    }

    /** Passes on, in order, each entry that has a proof and follows only entries that have one. */
    void drainSaved(Consumer<PendingEntry> onSaved, Consumer<SignedBundle> onBundleSaved) {
        while (!isEmpty()) {
            SignedBundle first = bundlesByFirstSequence.firstEntry().getValue();
            int start = (int) (savedEnd.nextSequence() - first.bundle.getFirstSequence());
            int end = start;
            while (end < first.entries.size() && first.entries.get(end).saved != null) {
                onSaved.accept(first.entries.get(end++));
            }
            if (end > start) {
                savedEnd = new ProducerState(first.bundle.getFirstSequence() + end, first.bundle.getLeafHash(end - 1));
            }
            if (end < first.entries.size()) {
                return;
            }
            bundlesByFirstSequence.pollFirstEntry();
            onBundleSaved.accept(first);
        }
    }

    /** Verifies that the log holds another leaf than this sequence does; {@code proof} has a verified checkpoint. */
    void verifyConflict(Receipt proof) throws VerificationException {
        proof.verifyInclusion();
        long sequence = proof.leaf().sequence();
        ProducerState ownEnd = findStateAfter(sequence);
        if (!proof.leaf().producer().equals(producer)
                || ownEnd == null
                || ownEnd.equalsIgnoringNonce(
                        new ProducerState(sequence + 1, proof.leaf().computeHash()))) {
            throw new VerificationException(
                    "the leaf at index " + proof.index() + " does not conflict with producer " + producer);
        }
        lowestConflictSequence = Math.min(lowestConflictSequence, sequence);
    }

    /** Accepts a conflict at or before a sequence number once more than {@code faultLimit} members report one there. */
    void recordUnprovedConflict(int member, long sequence, int faultLimit) {
        unprovedConflictsByMember.merge(member, sequence, Math::min);
        unprovedConflictsByMember.values().stream()
                .sorted()
                .skip(faultLimit)
                .findFirst()
                .ifPresent(confirmed -> lowestConflictSequence = Math.min(lowestConflictSequence, confirmed));
    }

    /** Returns whether it is proven that none of the remaining entries can ever be included. */
    boolean isSuperseded() {
        return lowestConflictSequence <= savedEnd.nextSequence();
    }

    long getFirstUnsavedSequence() {
        return savedEnd.nextSequence();
    }

    /** Returns the entries without a receipt, oldest first. */
    List<PendingEntry> listUnsaved() {
        List<PendingEntry> entries = new ArrayList<>();
        for (SignedBundle signed : bundlesByFirstSequence.values()) {
            int start = (int) Math.max(0, savedEnd.nextSequence() - signed.bundle.getFirstSequence());
            entries.addAll(signed.entries.subList(start, signed.entries.size()));
        }
        return entries;
    }

    private @Nullable ProducerState findStateAfter(long sequence) {
        if (sequence == savedEnd.nextSequence() - 1) {
            return savedEnd;
        }
        if (sequence < savedEnd.nextSequence() || sequence >= signedEnd.nextSequence()) {
            return null;
        }
        Bundle bundle = bundlesByFirstSequence.floorEntry(sequence).getValue().bundle;
        return new ProducerState(sequence + 1, bundle.getLeafHash((int) (sequence - bundle.getFirstSequence())));
    }
}
