package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.ForwardRequest;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The leader's forwarded bundles, and their fair selection for a block. Signatures are checked only at selection, once
 * per producer, so each sender has its own queues: a forged bundle cannot displace a real one.
 */
public final class BundlePool {
    /** A home node sends a bundle again long before this. */
    private static final long EXPIRY_MILLIS = 10_000;

    /** A gap this old is a loss and not a reordering. */
    static final long GAP_MILLIS = 10;

    /** What one signature check costs, in entry bytes, when shares are compared. */
    static final int RUN_COST_BYTES = 4096;

    private static final long SHARED_BYTES = 64 * 1024 * 1024;
    /** Each run costs every node a signature check. A member has this many per block, whatever the others send. */
    static final int MAX_RUNS_PER_MEMBER = 16;

    /** Further runs per block, for the producers of any members that have waited longest. */
    private static final int MAX_SHARED_RUN_COUNT = 128;

    /** Every selection visits every queue, so a queue counts as this many bytes of its account. */
    static final long QUEUE_COST_BYTES = 16 * 1024;

    /** Consecutive bundles of one producer from one sender, not yet verified. */
    public record Run(int sender, @Nullable ClientCertificate certificate, List<Bundle> bundles) {
        long getEndSequence() {
            return bundles.getLast().getEndSequence();
        }
    }

    /** One producer's queues, by sender. */
    private static final class Producer {
        final Map<Integer, ProducerQueue> queues = new TreeMap<>();
        long waitingSinceMillis;

        Producer(long nowMillis) {
            waitingSinceMillis = nowMillis;
        }
    }

    /** One member's part of a selection in progress. */
    private static final class Share {
        final int member;
        final Deque<Run> runs = new ArrayDeque<>();
        /** Breaks ties in favor of the longest wait, so that a large bundle is first in some block and fits. */
        final int rank;

        int takenCount;
        long cost;

        /** The first run is free: in small blocks its cost would exceed the entries of a member that sends little. */
        boolean hasRun;

        Share(int member, int rank, long cost) {
            this.member = member;
            this.rank = rank;
            this.cost = cost;
        }

        long getNextBytes() {
            return runs.isEmpty()
                    ? 0
                    : runs.getFirst().bundles().get(takenCount).getEncodedLength();
        }
    }

    private final Context context;
    private final NetworkEstimator estimator;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final IntSupplier candidate;
    private final Map<ProducerId, Producer> producers = new TreeMap<>();

    /** By {@link #getAccount}. */
    private final long[] weightByAccount;

    /**
     * By member: how far its last bundle took it past the others, or, if negative, what it has saved for its next one. A
     * block holds too few large bundles to even that out.
     */
    private final long[] excessCosts;

    /** The members that got nothing because their bundle exceeded the rest of a block's entry count, oldest first. */
    private final SequencedSet<Integer> skippedMembers = new LinkedHashSet<>();

    /** Whether the last selection began with one of {@link #skippedMembers}. */
    private boolean wasSkippedMemberFirst;

    private long totalWeight;
    private boolean offered;

    /** @param candidate yields the leader of the current term, or the member that this node expects to become it */
    public BundlePool(
            Context context, NetworkEstimator estimator, BlockTree tree, VoteJournal votes, IntSupplier candidate) {
        this.context = context;
        this.estimator = estimator;
        this.tree = tree;
        this.votes = votes;
        this.candidate = candidate;
        this.weightByAccount = new long[2 * Limits.MAX_MEMBER_COUNT];
        this.excessCosts = new long[Limits.MAX_MEMBER_COUNT];
    }

    public long getQueuedBytes() {
        return totalWeight;
    }

    /** Returns whether a selection could yield something. */
    public boolean hasWork() {
        return offered;
    }

    public void add(int sender, Forward forward) {
        Bundle bundle = forward.bundle();
        if (!votes.isCurrent(forward.epoch(), forward.term()) || candidate.getAsInt() != context.self) {
            return;
        }
        if (!context.getCommittee().hasSlot(bundle.getProducer().member())
                || bundle.getEncodedLength() > 2 * Limits.MAX_SUBMITTED_BUNDLE_BYTES) {
            context.reject(sender, "forwarded " + bundle + " is too large or names no member");
            return;
        }
        LedgerState tip = tree.getTipState(votes.getTerm());
        ClientCertificate certificate = forward.certificate();

        int account = getAccount(sender, bundle.getProducer());
        if (!isAppendable(tip, bundle.getProducer(), certificate) || !hasRoom(sender, bundle, tip)) {
            return;
        }
        // The assembly would find a forgery too, but only after it has taken the turn of another member's bundles.
        if (sender != context.self && sender != bundle.getProducer().member() && !isAuthentic(tip, forward)) {
            context.reject(sender, "forwarded " + bundle + " has an invalid signature");
            return;
        }
        ProducerQueue queue = producers
                .computeIfAbsent(bundle.getProducer(), _ -> new Producer(context.getTimeMillis()))
                .queues
                .computeIfAbsent(sender, _ -> createQueue(account));
        // A member can certify two keys for one client, and an honest node may then forward bundles of both.
        if (certificate != null && !certificate.equals(queue.certificate)) {
            // Without a certificate the queued bundles are under the registered key, as every appendable certificate
            // then is.
            if (queue.certificate != null) {
                queue.clear();
            }
            queue.certificate = certificate;
        }
        // Hashing now keeps it off the path from the cut to the proposal.
        bundle.getLeafHashes();
        QueuedBundle queued = new QueuedBundle(bundle, context.getTimeMillis());
        queue.add(queued);
        addWeight(account, queued.getWeight());
        if (!offered) {
            offered = true;
            context.markChanged();
        }
    }

    public void removeProducer(ProducerId id, int sender) {
        Producer producer = producers.get(id);
        ProducerQueue queue = producer == null ? null : producer.queues.remove(sender);
        if (queue != null) {
            queue.clear();
            addWeight(getAccount(sender, id), -QUEUE_COST_BYTES);
        }
        offered = true;
    }

    public void removeSender(int sender) {
        List.copyOf(producers.keySet()).forEach(id -> removeProducer(id, sender));
    }

    public void clear() {
        producers.clear();
        Arrays.fill(weightByAccount, 0);
        totalWeight = 0;
        offered = false;
    }

    /** Drops what {@code tip} holds or refuses and what has expired, and asks for what was lost on the way. */
    public void prune(LedgerState tip) {
        long now = context.getTimeMillis();
        producers.forEach((id, producer) -> {
            long nextSequence = tip.getProducerState(id).nextSequence();
            producer.queues.forEach((sender, queue) -> {
                queue.removeThrough(isAppendable(tip, id, queue.certificate) ? nextSequence : Long.MAX_VALUE);
                queue.removeOlderThan(now - EXPIRY_MILLIS);
                if (queue.isEmpty()) {
                    addWeight(getAccount(sender, id), -QUEUE_COST_BYTES);
                    return;
                }
                QueuedBundle first = queue.getAfter(0).iterator().next();
                long waitedMillis = now - first.queuedMillis;
                // A long gap takes several answers, so requests back off only while it does not shrink.
                queue.recordProposed(nextSequence, now);
                long backoffMillis = Math.min(waitedMillis, now - queue.proposedMillis) / 2;
                if (first.bundle.getFirstSequence() > nextSequence
                        && waitedMillis >= GAP_MILLIS
                        && now - queue.gapRequestedMillis
                                >= Math.max(estimator.getRoundTripMillis(sender) + GAP_MILLIS, backoffMillis)) {
                    queue.gapRequestedMillis = now;
                    context.send(sender, new ForwardRequest(id, nextSequence, first.bundle.getFirstSequence()));
                }
            });
            producer.queues.values().removeIf(ProducerQueue::isEmpty);
        });
        producers.values().removeIf(producer -> producer.queues.isEmpty());
    }

    /**
     * Selects about {@code byteLimit} bytes that continue {@code tip}. The member that has the least after its next bundle
     * goes next (weighted fair queueing), and within a member the producer that has waited longest, so a flood delays only its own member.
     */
    public List<Run> select(LedgerState tip, long byteLimit) {
        Map<Integer, Share> shares = collectShares(tip, byteLimit);
        PriorityQueue<Share> waiting =
                new PriorityQueue<>(Comparator.<Share>comparingLong(share -> share.cost + share.getNextBytes())
                        .thenComparingInt(share -> share.rank));
        waiting.addAll(shares.values());
        Share first = selectSkippedShare(shares);
        List<Run> selected = new ArrayList<>();
        long byteCount = 0;
        long entryCount = 0;
        long commonCost = 0;
        while (!waiting.isEmpty()
                && byteCount < byteLimit
                && selected.size() + waiting.size() < Limits.MAX_BLOCK_BUNDLE_COUNT) {
            Share share = entryCount == 0 && first != null && waiting.remove(first) ? first : waiting.remove();
            Run run = share.runs.getFirst();
            Bundle bundle = run.bundles().get(share.takenCount);
            if (entryCount + bundle.getEntries().size() > Limits.MAX_BLOCK_ENTRY_COUNT) {
                if (!share.hasRun) {
                    skippedMembers.add(share.member);
                }
                offered = true;
                continue;
            }
            skippedMembers.remove(share.member);
            commonCost = Math.max(commonCost, share.cost);
            share.cost += bundle.getEncodedLength() + (share.takenCount == 0 && share.hasRun ? RUN_COST_BYTES : 0);
            share.hasRun = true;
            byteCount += bundle.getEncodedLength();
            entryCount += bundle.getEntries().size();
            if (++share.takenCount == run.bundles().size()) {
                selected.add(share.runs.removeFirst());
                share.takenCount = 0;
            }
            if (!share.runs.isEmpty()) {
                waiting.add(share);
            }
        }
        for (int member = 0; member < excessCosts.length; member++) {
            Share share = shares.get(member);
            excessCosts[member] = share == null
                    ? Math.max(0, excessCosts[member] - commonCost)
                    : Math.max(-share.getNextBytes(), share.cost - commonCost);
        }
        for (Share share : shares.values()) {
            if (share.takenCount > 0) {
                Run run = share.runs.getFirst();
                selected.add(
                        new Run(run.sender(), run.certificate(), run.bundles().subList(0, share.takenCount)));
            }
        }
        offered |= !waiting.isEmpty() || byteCount >= byteLimit;
        selected.forEach(run ->
                Objects.requireNonNull(producers.get(run.bundles().getFirst().getProducer())).waitingSinceMillis =
                        context.getTimeMillis());
        return selected;
    }

    /** The one test of admission, pruning and assembly. A bundle that is queued and then refused takes the turn of a valid one. */
    public static boolean isAppendable(
            LedgerState state, ProducerId producer, @Nullable ClientCertificate certificate) {
        return certificate == null
                ? state.canAppendWithRegisteredKey(producer)
                : state.canAppend(producer, certificate);
    }

    /** Requires {@link #isAppendable}. */
    private boolean isAuthentic(LedgerState tip, Forward forward) {
        PublicKey key = tip.findClientKey(forward.bundle().getProducer().getClientId());
        ClientCertificate certificate = forward.certificate();
        if (key == null && certificate != null && tip.isAuthentic(certificate)) {
            key = certificate.publicKey();
        }
        return key != null && forward.bundle().isSignedBy(key, context.getCommittee());
    }

    /** A bundle near the entry limit fits only in first position. It may fill the block, so at most every second block begins with one. */
    private @Nullable Share selectSkippedShare(Map<Integer, Share> shares) {
        skippedMembers.retainAll(shares.keySet());
        wasSkippedMemberFirst = !wasSkippedMemberFirst && !skippedMembers.isEmpty();
        return wasSkippedMemberFirst ? shares.get(skippedMembers.getFirst()) : null;
    }

    private Map<Integer, Share> collectShares(LedgerState tip, long byteLimit) {
        offered = false;
        Map<Integer, Share> shares = new TreeMap<>();
        List<Map.Entry<ProducerId, Producer>> entries = new ArrayList<>(producers.entrySet());
        entries.sort(Comparator.comparingLong(entry -> entry.getValue().waitingSinceMillis));
        int sharedRunCount = 0;
        for (Map.Entry<ProducerId, Producer> entry : entries) {
            Run run = findLongestRun(entry.getKey(), entry.getValue(), tip, byteLimit);
            if (run != null) {
                Share share = shares.computeIfAbsent(
                        entry.getKey().member(), member -> new Share(member, shares.size(), excessCosts[member]));
                if (share.runs.size() < MAX_RUNS_PER_MEMBER || sharedRunCount++ < MAX_SHARED_RUN_COUNT) {
                    share.runs.add(run);
                } else {
                    offered = true;
                }
            }
        }
        return shares;
    }

    /** Preferring the longest keeps a lying home node from trickling entries that it has escalated. */
    private static @Nullable Run findLongestRun(ProducerId id, Producer producer, LedgerState tip, long byteLimit) {
        return producer.queues.entrySet().stream()
                .map(entry -> new Run(
                        entry.getKey(),
                        entry.getValue().certificate,
                        entry.getValue().findRun(tip, id, byteLimit)))
                .filter(run -> !run.bundles().isEmpty())
                .max(Comparator.comparingLong(Run::getEndSequence))
                .orElse(null);
    }

    /** Each account is guaranteed a member's equal share. A bundle that the next block can take has room of its own, so that bundles behind gaps cannot crowd it out. */
    private boolean hasRoom(int sender, Bundle bundle, LedgerState tip) {
        long accountWeight = weightByAccount[getAccount(sender, bundle.getProducer())];
        return accountWeight < DeliveryWindow.MAX_BYTES
                && (accountWeight < SHARED_BYTES / context.getVoterCount()
                        || totalWeight < SHARED_BYTES
                        || (totalWeight < 2 * SHARED_BYTES && isContinuation(sender, bundle, tip)));
    }

    /** Returns whether {@code bundle} continues {@code tip}, or the bundles from {@code sender} that do. */
    private boolean isContinuation(int sender, Bundle bundle, LedgerState tip) {
        Producer producer = producers.get(bundle.getProducer());
        ProducerQueue queue = producer == null ? null : producer.queues.get(sender);
        List<Bundle> run =
                queue == null ? List.of() : queue.findRun(tip, bundle.getProducer(), Forwarder.OTHER_MEMBER_BYTES);
        return tip.findContinuation(bundle) != null
                || (!run.isEmpty() && bundle.findContinuation(run.getLast().getEnd()) != null);
    }

    /** Each sender has two accounts, so that other members' clients cannot use up the room of its own. */
    private static int getAccount(int sender, ProducerId producer) {
        return 2 * sender + (producer.member() == sender ? 0 : 1);
    }

    private ProducerQueue createQueue(int account) {
        addWeight(account, QUEUE_COST_BYTES);
        return new ProducerQueue(queued -> addWeight(account, -queued.getWeight()));
    }

    private void addWeight(int account, long weight) {
        weightByAccount[account] += weight;
        totalWeight += weight;
    }
}
