package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;

/** This node's lane: cuts its clients' bundles into batches, and broadcasts each one itself or through relays. */
final class LaneSender {
    /** The allowance for direct broadcasts accumulates over this many intervals, which evens out random arrivals. */
    private static final int DIRECT_BURST_INTERVAL_COUNT = 4;

    private record Submission(ClientCertificate certificate, Bundle bundle) {}

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final Timeouts timeouts;
    private final LaneStore store;
    private final LaneCredit credit;
    private final LaneRates rates;
    private final LaneProbation probation;
    private final Disperser disperser;
    private final Supplier<MemberSet> getRecipients;
    private final Consumer<List<LaneBundle>> onStored;
    private final Alarm alarm;
    private final SequencedSet<Submission> submissions = new LinkedHashSet<>();
    private final SequencedSet<StoredBundle> repetitions = new LinkedHashSet<>();
    private long cutMillis = Context.NEVER;
    private long pacedUntilMillis;
    private long sentMillis = Context.NEVER;
    private double directBytes;

    LaneSender(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            Timeouts timeouts,
            LaneStore store,
            LaneCredit credit,
            LaneRates rates,
            LaneProbation probation,
            Disperser disperser,
            Supplier<MemberSet> getRecipients,
            Consumer<List<LaneBundle>> onStored) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.timeouts = timeouts;
        this.store = store;
        this.credit = credit;
        this.rates = rates;
        this.probation = probation;
        this.disperser = disperser;
        this.getRecipients = getRecipients;
        this.onStored = onStored;
        this.alarm = new Alarm(context);
    }

    /** Queues a verified bundle, unless the lane has it already: neither a timeout nor a new leader moves it again. */
    void submit(ClientCertificate certificate, Bundle bundle) {
        if (!store.isInOwnLane(bundle) && (!isForeign(bundle) || hasRoomForOtherMembers())) {
            submissions.add(new Submission(certificate, bundle));
            alarm.setNoLaterThan(cutMillis + rates.getIntervalMillis());
        }
    }

    void advance() {
        cutIfDue(rates.getIntervalMillis());
    }

    /** Broadcasts another lane's chunk. A batch that leaves with it shares its parity, so one is cut early. */
    void relay(LaneChunk chunk) {
        if (rates.getBacklogMillis(true) > ProgressTracker.SILENCE_MILLIS) {
            return;
        }
        cutIfDue(rates.getIntervalMillis() / 4);
        rates.recordRelayedChunk(context.self, chunk);
        broadcast(chunk.withHop(LaneChunk.Hop.TO_FOLLOWER), chunk.withHop(LaneChunk.Hop.TO_LEADER));
    }

    void tick() {
        repetitions.addAll(store.findAll(disperser.removeOverdue()));
        repetitions.removeIf(stored -> !isUnproposed(stored));
        submissions.removeIf(submission -> submission.bundle().getEndSequence()
                <= tree.getRoot()
                        .getProducerState(submission.bundle().getProducer())
                        .nextSequence());
    }

    /** Returns this lane's bundles that a block should have named by now, and restarts their timeouts. */
    List<BundleDigest> takeOverdue() {
        long now = context.getTimeMillis();
        List<StoredBundle> overdue = store.streamPending()
                .filter(stored -> stored.lanes.contains(context.self)
                        && now >= stored.reminderMillis
                        && isUnproposed(stored)
                        && !repetitions.contains(stored))
                .limit(LaneDigests.MAX_DIGEST_COUNT)
                .toList();
        for (StoredBundle stored : overdue) {
            stored.isReminded = true;
            stored.reminderMillis = now + timeouts.getRetransmissionMillis();
        }
        return overdue.stream().map(StoredBundle::getDigest).toList();
    }

    void onRepeatRequest(List<BundleDigest> digests) {
        for (StoredBundle stored : store.findAll(digests)) {
            if (stored.isReminded) {
                stored.isReminded = false;
                repetitions.add(stored);
                context.markChanged();
            }
        }
    }

    /** The new epoch may have invalidated certificates. The home node submits the bundles again that remain valid. */
    void onEpochChange() {
        submissions.clear();
        repetitions.clear();
    }

    private void cutIfDue(long intervalMillis) {
        if ((repetitions.isEmpty() && (submissions.isEmpty() || !credit.canSend())) || !context.isRecovered()) {
            return;
        }
        long now = context.getTimeMillis();
        long dueMillis = Math.max(cutMillis + intervalMillis, pacedUntilMillis);
        if (now >= dueMillis) {
            dueMillis = now + rates.getBacklogMillis(hasExcess()) - rates.getIntervalMillis();
        }
        if (now < dueMillis) {
            alarm.setNoLaterThan(dueMillis);
            return;
        }
        double fairRate = rates.getFairRate();
        long maxBytes = Math.min(Limits.MAX_SUBMITTED_BUNDLE_BYTES, (long)
                (fairRate * (double) (DIRECT_BURST_INTERVAL_COUNT * rates.getIntervalMillis())));
        boolean isRepetition = !repetitions.isEmpty();
        int byteCount = send(isRepetition ? takeRepetitions(maxBytes) : takeSubmissions(maxBytes), isRepetition);
        pacedUntilMillis = now + Math.min((long) (byteCount / fairRate), ProgressTracker.MAX_LAG_MILLIS);
        if (submissions.isEmpty() && repetitions.isEmpty()) {
            cutMillis = now;
        } else {
            alarm.setNoLaterThan(pacedUntilMillis);
        }
    }

    /** Returns whether this lane takes more than an equal share. Only then does it wait for the chunks that it relays. */
    private boolean hasExcess() {
        return rates.getLaneRate(context.self) > rates.getDirectRate();
    }

    private List<LaneBundle> takeRepetitions(long maxBytes) {
        List<LaneBundle> batch = LaneBundle.partition(
                        repetitions.stream().map(stored -> stored.content).toList(), maxBytes)
                .getFirst();
        batch.forEach(_ -> repetitions.removeFirst());
        return batch;
    }

    /** Joins each producer's consecutive bundles, so that they take one signature and one digest. */
    private List<LaneBundle> takeSubmissions(long maxBytes) {
        List<List<Submission>> runs = new ArrayList<>();
        Map<ProducerId, List<Submission>> newestRuns = new HashMap<>();
        long byteCount = 0;
        long entryCount = 0;
        while (!submissions.isEmpty()) {
            Submission next = submissions.getFirst();
            byteCount += LaneBundle.computeEncodedLength(next.certificate(), next.bundle());
            entryCount += next.bundle().getEntries().size();
            if (!runs.isEmpty() && (byteCount > maxBytes || entryCount > Limits.MAX_BLOCK_ENTRY_COUNT)) {
                break;
            }
            List<Submission> run = newestRuns.get(next.bundle().getProducer());
            if (run == null
                    || !run.getLast().certificate().equals(next.certificate())
                    || !run.getLast().bundle().getEnd().equals(next.bundle().getStart())) {
                run = new ArrayList<>();
                runs.add(run);
                newestRuns.put(next.bundle().getProducer(), run);
            }
            run.add(submissions.removeFirst());
        }
        return runs.stream().map(this::concatenate).toList();
    }

    private LaneBundle concatenate(List<Submission> run) {
        ClientCertificate certificate = run.getFirst().certificate();
        return LaneBundle.create(
                certificate.publicKey().equals(tree.getRoot().findClientKey(certificate.client())) ? null : certificate,
                Bundle.concatenate(run.stream().map(Submission::bundle).toList()));
    }

    /** Returns the length of the batch. */
    private int send(List<LaneBundle> batch, boolean isRepetition) {
        long now = context.getTimeMillis();
        Bytes content = LaneBundle.encodeAll(batch);
        rates.recordBatch(context.self, content.length());
        directBytes = Math.min(
                directBytes + rates.getDirectRate() * (double) (now - sentMillis),
                rates.getDirectRate() * (double) (DIRECT_BURST_INTERVAL_COUNT * rates.getIntervalMillis()));
        sentMillis = now;
        boolean isDirect = content.length()
                        <= (directBytes > 0
                                ? rates.getMaxDirectBytes(DIRECT_BURST_INTERVAL_COUNT)
                                : rates.getMaxUncodedBytes())
                || !context.canVote()
                || !disperser.tryDisperse(
                        content, batch.stream().map(LaneBundle::digest).toList(), isCautious(isRepetition));
        if (isDirect) {
            directBytes = Math.max(directBytes, 0) - content.length();
            LaneBatch message = new LaneBatch(context.getEpoch(), LaneBatch.Kind.BROADCAST, content);
            rates.recordUpload(context.self, message);
            broadcast(message, new LaneBatch(context.getEpoch(), LaneBatch.Kind.LEADER_COPY, content));
        }
        long timeoutMillis = timeouts.getRetransmissionMillis()
                + 2 * rates.getIntervalMillis()
                + rates.getQueueingMillis()
                + timeouts.getTransferMillis(content.length());
        for (LaneBundle bundle : batch) {
            StoredBundle stored = store.add(bundle, MemberSet.of(context.self));
            if (stored != null) {
                stored.isReminded = false;
                stored.broadcastMillis = now + (isDirect ? rates.getBacklogMillis(false) : timeoutMillis);
                stored.reminderMillis = now + timeoutMillis + (now - stored.storedMillis) / 4;
            }
        }
        onStored.accept(batch);
        return content.length();
    }

    /** Under saturation only a lane that cannot reach the log otherwise adds redundancy. */
    private boolean isCautious(boolean isRepetition) {
        return rates.hasSpareCapacity()
                ? isRepetition || probation.wasRecent(context.self)
                : isRepetition && probation.contains(context.self);
    }

    /** The leader is last, so that it names nothing that is still queued here for its followers. */
    private void broadcast(Message message, Message leaderCopy) {
        MemberSet leader = votes.getLeader() < 0 ? MemberSet.EMPTY : MemberSet.of(votes.getLeader());
        context.send(getRecipients.get().subtract(leader), message);
        context.send(leader, leaderCopy);
    }

    private boolean isUnproposed(StoredBundle stored) {
        return stored.isPending
                && stored.content.bundle().getEndSequence()
                        > tree.getTipState(votes.getTerm())
                                .getProducerState(stored.content.getProducer())
                                .nextSequence();
    }

    private boolean isForeign(Bundle bundle) {
        return bundle.getProducer().member() != context.self;
    }

    /** Other members' clients could otherwise use up the lane's credit with bundles that the log never takes. */
    private boolean hasRoomForOtherMembers() {
        Stream<Bundle> broadcastBundles = store.streamPending()
                .filter(stored -> stored.lanes.contains(context.self))
                .map(stored -> stored.content.bundle());
        return Stream.concat(broadcastBundles, submissions.stream().map(Submission::bundle))
                        .filter(this::isForeign)
                        .mapToLong(Bundle::estimateRetainedBytes)
                        .sum()
                < credit.getLimit(context.self) - DeliveryWindow.MIN_BYTES;
    }
}
