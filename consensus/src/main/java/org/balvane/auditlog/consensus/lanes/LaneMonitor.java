package org.balvane.auditlog.consensus.lanes;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Times the leader against all lanes. Their bandwidth is spent already, so a leader owes the log every bundle in them,
 * and no share of the throughput excuses it: throttling and censorship are the same fault.
 */
final class LaneMonitor {
    /** The bundles that 2f + 1 nodes had offered at one time. */
    private final class Backlog implements InclusionTimers.Claim {
        private final Set<StoredBundle> bundles;
        private final List<ProducerId> producers;
        private final long precedingBytes = store.getPendingWeight();
        private boolean isClosed;

        Backlog(List<StoredBundle> bundles) {
            this.bundles = new LinkedHashSet<>(bundles);
            this.producers = bundles.stream()
                    .map(stored -> stored.content.getProducer())
                    .distinct()
                    .toList();
        }

        @Override
        public boolean isOpen(LedgerState state) {
            return !isClosed
                    && producers.stream()
                            .anyMatch(producer -> !store.findChain(producer, state, bundles::contains)
                                    .isEmpty());
        }

        @Override
        public void offerToLeader() {
            sendOffer(MemberSet.of(votes.getLeader()), bundles);
        }

        @Override
        public long getPrecedingBytes() {
            return Math.max(precedingBytes, store.getPendingWeight());
        }

        @Override
        public boolean isOfferedByDigest() {
            return true;
        }
    }

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final ProgressTracker progress;
    private final Timeouts timeouts;
    private final InclusionTimers timers;
    private final LaneStore store;
    private final LaneRates rates;
    private @Nullable Backlog backlog;
    private boolean isVerifying;
    private long nextOfferMillis;

    LaneMonitor(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            ProgressTracker progress,
            Timeouts timeouts,
            InclusionTimers timers,
            LaneStore store,
            LaneRates rates) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.progress = progress;
        this.timeouts = timeouts;
        this.timers = timers;
        this.store = store;
        this.rates = rates;
    }

    void onCheckpoint() {
        if (backlog != null && !backlog.isOpen(tree.getRoot())) {
            backlog.isClosed = true;
            backlog = null;
        }
    }

    void tick() {
        if (progress.classify(tree.getRootHeight()) != PeerState.CURRENT
                || tree.getRoot().getHeader().summary().window() == 0) {
            return;
        }
        if (!isVerifying && context.getTimeMillis() >= nextOfferMillis) {
            verifyOverdueBundles();
        }
        if (backlog == null) {
            // Faulty members can give each follower another bundle. Such suspicions must not add up.
            List<StoredBundle> widelyOffered = store.streamPending()
                    .filter(stored ->
                            stored.offerers.size() > 2 * context.getCommittee().getFaultLimit())
                    .toList();
            if (!widelyOffered.isEmpty()) {
                backlog = new Backlog(widelyOffered);
                timers.start(backlog);
            }
        }
    }

    private void verifyOverdueBundles() {
        List<StoredBundle> overdue = findOverdueBundles();
        if (overdue.isEmpty()) {
            return;
        }
        isVerifying = true;
        LedgerState root = tree.getRoot();
        Committee committee = context.getCommittee();
        List<StoredBundle> unverified = overdue.stream()
                .filter(stored -> !stored.offerers.contains(context.self))
                .toList();
        context.compute(
                () -> unverified.stream()
                        .filter(stored -> !stored.content.isAuthentic(root, committee))
                        .toList(),
                forged -> {
                    isVerifying = false;
                    forged.forEach(this::rejectLanes);
                    if (forged.isEmpty()) {
                        overdue.forEach(stored -> stored.offerers = stored.offerers.with(context.self));
                        sendOffer(context.others, overdue);
                        nextOfferMillis = context.getTimeMillis()
                                + 2 * timeouts.getRetransmissionMillis()
                                + rates.getQueueingMillis();
                    }
                });
    }

    /** Each member has an equal part of an offer, so that no member's bundles crowd out another's. */
    private List<StoredBundle> findOverdueBundles() {
        LedgerState tip = tree.getTipState(votes.getTerm());
        long overdueMillis = context.getTimeMillis() - timeouts.getRetransmissionMillis();
        Predicate<StoredBundle> isOverdue = stored -> stored.storedMillis <= overdueMillis;
        int[] countsByMember = new int[context.getCommittee().getMemberCount()];
        return store.streamPending()
                .takeWhile(isOverdue)
                .map(stored -> stored.content.getProducer())
                .distinct()
                .filter(producer -> !store.findChain(producer, tip, isOverdue).isEmpty())
                .flatMap(producer -> store.findChain(producer, tree.getRoot(), isOverdue).stream())
                .map(LaneStore.Link::stored)
                .filter(stored -> countsByMember[stored.content.getProducer().member()]++
                        < LaneDigests.MAX_DIGEST_COUNT / countsByMember.length)
                .toList();
    }

    private void rejectLanes(StoredBundle forged) {
        for (int lane : forged.lanes) {
            store.removeFromLane(lane, _ -> true);
            context.reject(lane, "broadcast " + forged.content.bundle() + " has an invalid signature");
        }
        store.remove(forged);
    }

    private void sendOffer(MemberSet recipients, Collection<StoredBundle> bundles) {
        context.send(
                recipients,
                new LaneDigests(
                        LaneDigests.Kind.OFFER,
                        bundles.stream()
                                .filter(stored -> stored.isPending)
                                .limit(LaneDigests.MAX_DIGEST_COUNT)
                                .map(StoredBundle::getDigest)
                                .toList()));
    }
}
