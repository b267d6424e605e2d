package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.mempool.BundlePool;
import org.balvane.auditlog.consensus.mempool.BundleSource;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;

/** The leader's selection from the lanes. It leaves out duplicates, gaps and conflicts, so followers only concatenate. */
final class LanePool implements BundleSource {
    /** One member's part of a selection in progress. */
    private static final class Share {
        final Deque<LaneStore.Link> links = new ArrayDeque<>();
        long cost;
    }

    private final Context context;
    private final LaneStore store;
    private final LaneProbation probation;
    private Map<ProducerId, List<LaneStore.Link>> selection = Map.of();
    private boolean hasWork;

    LanePool(Context context, LaneStore store, LaneProbation probation) {
        this.context = context;
        this.store = store;
        this.probation = probation;
    }

    /** Notes that a bundle has arrived or become available. */
    void markWork() {
        if (!hasWork) {
            hasWork = true;
            context.markChanged();
        }
    }

    /** Returns whether the followers can be expected to hold {@code stored}, or demand it in any case. */
    boolean isAvailable(StoredBundle stored) {
        return findTrustedLane(stored) >= 0
                || stored.isDemanded
                || stored.holders.with(context.self).size() >= context.getQuorum();
    }

    /** Returns the references to the bundles of a block that was built from the last selection. */
    List<Manifest.Reference> createReferences(Payload payload) {
        return payload.bundles().stream()
                .flatMap(bundle -> Objects.requireNonNull(selection.get(bundle.getProducer())).stream())
                .map(link -> new Manifest.Reference(
                        getLane(link.stored()),
                        link.stored().getDigest(),
                        link.continuation().getEntries().size()))
                .toList();
    }

    @Override
    public long getQueuedBytes() {
        return store.getPendingWeight();
    }

    @Override
    public boolean hasWork() {
        return hasWork;
    }

    /** The member with the fewest bytes so far goes next. The oldest bundle is first, so a large one fits some block. */
    @Override
    public List<BundlePool.Run> select(LedgerState tip, long byteLimit) {
        PriorityQueue<Share> waiting = new PriorityQueue<>(Comparator.<Share>comparingLong(share -> share.cost)
                .thenComparingLong(share -> share.links.getFirst().stored().storedMillis));
        waiting.addAll(collectShares(tip));
        selection = new LinkedHashMap<>();
        hasWork = false;
        long byteCount = 0;
        long entryCount = 0;
        int referenceCount = 0;
        while (!waiting.isEmpty() && byteCount < byteLimit && referenceCount < Manifest.MAX_REFERENCE_COUNT) {
            Share share = waiting.remove();
            LaneStore.Link link = share.links.removeFirst();
            Bundle bundle = link.continuation();
            if (entryCount + bundle.getEntries().size() > Limits.MAX_BLOCK_ENTRY_COUNT) {
                hasWork = true;
                continue;
            }
            selection
                    .computeIfAbsent(bundle.getProducer(), _ -> new ArrayList<>())
                    .add(link);
            share.cost += bundle.estimateRetainedBytes();
            byteCount += bundle.getEncodedLength();
            entryCount += bundle.getEntries().size();
            referenceCount++;
            if (!share.links.isEmpty()) {
                waiting.add(share);
            }
        }
        hasWork |= !waiting.isEmpty();
        // The last signature covers the whole run, so its lane answers for it.
        return selection.values().stream()
                .map(links -> new BundlePool.Run(
                        getLane(links.getLast().stored()),
                        links.getLast().stored().content.certificate(),
                        links.stream().map(LaneStore.Link::continuation).toList()))
                .toList();
    }

    /** The store prunes itself at checkpoints. A probation may have ended, or a block may have registered a key. */
    @Override
    public void prune(LedgerState tip) {
        hasWork |= !store.getProducers().isEmpty();
    }

    @Override
    public void removeProducer(ProducerId id, int sender) {
        store.removeFromLane(sender, stored -> stored.content.getProducer().equals(id));
    }

    @Override
    public void removeSender(int sender) {
        store.removeFromLane(sender, _ -> true);
    }

    @Override
    public void clear() {
        selection = Map.of();
        hasWork = true;
    }

    private Collection<Share> collectShares(LedgerState tip) {
        Map<Integer, Share> shares = new TreeMap<>();
        store.getProducers().stream()
                .map(producer -> store.findChain(
                        producer,
                        tip,
                        stored -> stored.isDemanded
                                || (isAvailable(stored) && stored.broadcastMillis <= context.getTimeMillis())))
                .filter(chain -> !chain.isEmpty())
                .sorted(Comparator.comparingLong(chain -> chain.getFirst().stored().storedMillis))
                .forEach(chain -> shares.computeIfAbsent(
                                chain.getFirst().continuation().getProducer().member(), _ -> new Share())
                        .links
                        .addAll(chain));
        return shares.values();
    }

    /** Returns the lane that answers for {@code stored}. For a bundle that it has fetched, that is the leader's own. */
    private int getLane(StoredBundle stored) {
        int lane = findTrustedLane(stored);
        return lane >= 0
                ? lane
                : stored.lanes.isEmpty() ? context.self : stored.lanes.toArray()[0];
    }

    private int findTrustedLane(StoredBundle stored) {
        for (int lane : stored.lanes.toArray()) {
            if (!probation.contains(lane)) {
                return lane;
            }
        }
        return -1;
    }
}
