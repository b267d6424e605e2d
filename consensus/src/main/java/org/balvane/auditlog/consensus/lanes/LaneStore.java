package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The bundles of all lanes. They are unverified, and may overlap, conflict or leave gaps; none displaces another.
 * Leaders select and followers time them with the same function, {@link #findChain}.
 */
final class LaneStore {
    /** A bundle that the log has not taken by then is dropped. Its home node broadcasts it again if it still has it. */
    static final long EXPIRY_MILLIS = 2 * Timeouts.STABLE_MILLIS;

    /** The entries of {@code stored} that continue the previous link. */
    record Link(StoredBundle stored, Bundle continuation) {}

    private record Retired(StoredBundle stored, long retiredMillis) {}

    private final Context context;
    private final BlockTree tree;
    private final LaneCredit credit;
    private final Map<BundleDigest, StoredBundle> byDigest = new HashMap<>();

    /** The pending bundles, by producer and end sequence number. */
    private final Map<ProducerId, NavigableMap<Long, List<StoredBundle>>> byProducer = new TreeMap<>();

    /** The pending bundles, oldest first. */
    private final SequencedSet<StoredBundle> pending = new LinkedHashSet<>();

    /** Checkpointed bundles, which slower peers may still ask for. */
    private final Deque<Retired> retired = new ArrayDeque<>();

    private long pendingWeight;

    LaneStore(Context context, BlockTree tree, LaneCredit credit) {
        this.context = context;
        this.tree = tree;
        this.credit = credit;
    }

    @Nullable
    StoredBundle find(BundleDigest digest) {
        return byDigest.get(digest);
    }

    List<StoredBundle> findAll(List<BundleDigest> digests) {
        return digests.stream()
                .distinct()
                .map(byDigest::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the bundles that the log may still take, oldest first. */
    Stream<StoredBundle> streamPending() {
        return pending.stream();
    }

    Set<ProducerId> getProducers() {
        return byProducer.keySet();
    }

    long getPendingWeight() {
        return pendingWeight;
    }

    /** Stores {@code content} at the expense of {@code lanes}. Returns null if the log has passed it. */
    @Nullable
    StoredBundle add(LaneBundle content, MemberSet lanes) {
        long endSequence = content.bundle().getEndSequence();
        if (endSequence
                <= tree.getRoot().getProducerState(content.getProducer()).nextSequence()) {
            return null;
        }
        StoredBundle stored =
                byDigest.computeIfAbsent(content.digest(), _ -> new StoredBundle(content, context.getTimeMillis()));
        if (pending.add(stored)) {
            pendingWeight += stored.getWeight();
            byProducer
                    .computeIfAbsent(content.getProducer(), _ -> new TreeMap<>())
                    .computeIfAbsent(endSequence, _ -> new ArrayList<>(1))
                    .add(stored);
        }
        lanes.subtract(stored.lanes).forEach(lane -> credit.addWeight(lane, stored.getWeight()));
        stored.lanes = stored.lanes.union(lanes);
        return stored;
    }

    /** Returns whether a pending bundle of this node's lane includes all entries of {@code bundle}. */
    boolean isInOwnLane(Bundle bundle) {
        for (List<StoredBundle> candidates : getEndingAfter(bundle.getProducer(), bundle.getEndSequence() - 1)) {
            for (StoredBundle stored : candidates) {
                Bundle candidate = stored.content.bundle();
                if (stored.lanes.contains(context.self)
                        && candidate.getFirstSequence() <= bundle.getFirstSequence()
                        && candidate
                                .getLeafHash((int) (bundle.getEndSequence() - 1 - candidate.getFirstSequence()))
                                .equals(bundle.getEnd().lastLeafHash())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns consecutive bundles of {@code producer} that pass {@code filter} and that the log could take after {@code state}. */
    List<Link> findChain(ProducerId producer, LedgerState state, Predicate<StoredBundle> filter) {
        List<Link> chain = new ArrayList<>();
        ProducerState end = state.getProducerState(producer);
        for (List<StoredBundle> candidates : getEndingAfter(producer, end.nextSequence())) {
            for (StoredBundle stored : candidates) {
                Bundle continuation = stored.content.bundle().findContinuation(end);
                if (continuation != null && filter.test(stored) && stored.content.isAppendable(state)) {
                    chain.add(new Link(stored, continuation));
                    end = continuation.getEnd();
                }
            }
        }
        return chain;
    }

    /** Takes the bundles that pass {@code filter} out of {@code lane}, and drops those that no other lane has carried. */
    void removeFromLane(int lane, Predicate<StoredBundle> filter) {
        for (StoredBundle stored : streamPending().filter(filter).toList()) {
            if (stored.lanes.contains(lane)) {
                stored.lanes = stored.lanes.without(lane);
                credit.addWeight(lane, -stored.getWeight());
                if (stored.lanes.isEmpty() && !stored.isDemanded) {
                    remove(stored);
                }
            }
        }
    }

    void remove(StoredBundle stored) {
        if (stored.isPending) {
            release(stored);
            byDigest.remove(stored.getDigest());
        }
    }

    void clear() {
        List.copyOf(pending).forEach(this::remove);
    }

    /** Returns the credit of the bundles that the root has passed. */
    void onCheckpoint() {
        List<StoredBundle> passed = new ArrayList<>();
        byProducer.forEach((producer, byEnd) -> byEnd.headMap(
                        tree.getRoot().getProducerState(producer).nextSequence(), true)
                .values()
                .forEach(passed::addAll));
        for (StoredBundle stored : passed) {
            release(stored);
            stored.lanes.forEach(lane -> credit.recordCheckpointed(lane, stored.getWeight()));
            retired.add(new Retired(stored, context.getTimeMillis()));
        }
    }

    /** Drops expired bundles, and those that were checkpointed over {@code retentionMillis} ago. */
    void removeExpired(long retentionMillis) {
        long now = context.getTimeMillis();
        while (!pending.isEmpty() && now - pending.getFirst().storedMillis > EXPIRY_MILLIS) {
            remove(pending.getFirst());
        }
        while (!retired.isEmpty() && now - retired.getFirst().retiredMillis() > retentionMillis) {
            byDigest.remove(retired.removeFirst().stored().getDigest());
        }
    }

    private Collection<List<StoredBundle>> getEndingAfter(ProducerId producer, long sequence) {
        NavigableMap<Long, List<StoredBundle>> byEnd = byProducer.get(producer);
        return byEnd == null ? List.of() : byEnd.tailMap(sequence, false).values();
    }

    private void release(StoredBundle stored) {
        stored.isPending = false;
        pending.remove(stored);
        pendingWeight -= stored.getWeight();
        stored.lanes.forEach(lane -> credit.addWeight(lane, -stored.getWeight()));
        byProducer.computeIfPresent(stored.content.getProducer(), (_, byEnd) -> {
            byEnd.computeIfPresent(stored.content.bundle().getEndSequence(), (_, candidates) -> {
                candidates.remove(stored);
                return candidates.isEmpty() ? null : candidates;
            });
            return byEnd.isEmpty() ? null : byEnd;
        });
    }
}
