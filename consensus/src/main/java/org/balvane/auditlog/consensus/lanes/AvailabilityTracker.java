package org.balvane.auditlog.consensus.lanes;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;

/** The leader's part for bundles that it cannot simply name: those of lanes on probation, and those that it lacks. */
final class AvailabilityTracker {
    private final Context context;
    private final Timeouts timeouts;
    private final LaneStore store;
    private final LanePool pool;

    /** Each peer's newest offer. */
    private final Map<Integer, Set<BundleDigest>> offersBySender = new TreeMap<>();

    AvailabilityTracker(Context context, Timeouts timeouts, LaneStore store, LanePool pool) {
        this.context = context;
        this.timeouts = timeouts;
        this.store = store;
        this.pool = pool;
    }

    /** Asks the followers to acknowledge the bundles of lanes on probation. */
    void sendQueries() {
        long now = context.getTimeMillis();
        List<StoredBundle> unavailable = store.streamPending()
                .filter(stored -> !pool.isAvailable(stored)
                        && now - stored.queriedMillis
                                >= Math.max(
                                        timeouts.getRetransmissionMillis(), stored.queriedMillis - stored.storedMillis))
                .limit(LaneDigests.MAX_DIGEST_COUNT)
                .toList();
        if (!unavailable.isEmpty()) {
            unavailable.forEach(stored -> stored.queriedMillis = now);
            context.broadcast(new LaneDigests(
                    LaneDigests.Kind.QUERY,
                    unavailable.stream().map(StoredBundle::getDigest).toList()));
        }
    }

    void onAcknowledgement(int sender, List<BundleDigest> digests) {
        for (StoredBundle stored : store.findAll(digests)) {
            stored.holders = stored.holders.with(sender);
            if (pool.isAvailable(stored)) {
                pool.markWork();
            }
        }
    }

    /**
     * A follower times only bundles that 2f + 1 nodes have offered, and so f + 1 honest ones. A leader is therefore safe
     * if it fetches and names every bundle that f + 1 nodes offer.
     */
    void onOffer(int sender, List<BundleDigest> digests, boolean isLeader) {
        offersBySender.put(sender, new HashSet<>(digests));
        for (StoredBundle stored : store.findAll(digests)) {
            stored.offerers = stored.offerers.with(sender);
            if (stored.offerers.size() > context.getCommittee().getFaultLimit()
                    || (isLeader && isDemanded(stored.getDigest()))) {
                markDemanded(stored);
            }
        }
        List<BundleDigest> missing = digests.stream()
                .filter(digest -> isLeader && store.find(digest) == null && isDemanded(digest))
                .toList();
        if (!missing.isEmpty()) {
            context.send(sender, new LaneDigests(LaneDigests.Kind.REQUEST, missing));
        }
    }

    boolean isReplyExpected(int sender) {
        return offersBySender.getOrDefault(sender, Set.of()).stream()
                .anyMatch(digest -> store.find(digest) == null && isDemanded(digest));
    }

    void onReply(List<LaneBundle> bundles) {
        for (LaneBundle bundle : bundles) {
            StoredBundle stored = isDemanded(bundle.digest()) ? store.add(bundle, MemberSet.EMPTY) : null;
            if (stored != null) {
                markDemanded(stored);
            }
        }
    }

    List<BundleDigest> selectUnavailable(List<BundleDigest> digests) {
        return digests.stream()
                .filter(digest -> {
                    StoredBundle stored = store.find(digest);
                    return stored == null || !pool.isAvailable(stored);
                })
                .toList();
    }

    void clearOffers() {
        offersBySender.clear();
    }

    private boolean isDemanded(BundleDigest digest) {
        StoredBundle stored = store.find(digest);
        return (stored != null && stored.isDemanded)
                || offersBySender.values().stream()
                                .filter(offer -> offer.contains(digest))
                                .count()
                        > context.getCommittee().getFaultLimit();
    }

    private void markDemanded(StoredBundle stored) {
        stored.isDemanded = true;
        pool.markWork();
    }
}
