package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.congestion.CongestionController;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.ForwardRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.RecentMinimum;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** The home node's part: admits bundles, sends them to the leader, and keeps them until they are checkpointed. */
public final class Forwarder {
    /** Bundles expire only once no block has carried their producer for this long. */
    private static final long STALLED_PRODUCER_MILLIS = 10_000;

    /** What a node holds for one other member as the home node of its clients. */
    static final long OTHER_MEMBER_BYTES = 4 * 1024 * 1024;

    /** What each other member may queue however much the rest hold: above the weight of any bundle of the client library. */
    private static final long RESERVED_MEMBER_BYTES = 1024 * 1024;

    private static final long EXPIRY_MILLIS = 30_000;
    private static final long MAX_PACING_MILLIS = 2 * Timeouts.IDLE_INTERVAL_MILLIS;

    /** The bundle of a producer that the log could take next, and how long ago it arrived and was first sent to a leader. Time behind a gap or an earlier run does not count.  */
    record Backlog(Bundle bundle, long queuedAgeMillis, long sentAgeMillis) {
        int getMember() {
            return bundle.getProducer().member();
        }
    }

    /** The bundles that wait to be sent, and the size of those that were sent and are not checkpointed. */
    private static final class Window {
        final SequencedSet<QueuedBundle> unsent = new LinkedHashSet<>();
        final DeliveryWindow limit = new DeliveryWindow();
        long outstandingBytes;
        long pacedUntilMillis;
    }

    /** The node that gets the bundles in one term. */
    private record Destination(int epoch, long term, int member) {}

    private final Context context;
    private final NetworkEstimator estimator;
    private final Uplink uplink;
    private final BlockWindow blockWindow;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final Timeouts timeouts;
    private final BundlePool pool;
    private final IntSupplier candidate;
    private final Alarm alarm;
    private final Map<ProducerId, ProducerQueue> queues = new TreeMap<>();
    /** For the own member, then for the others, whose clients could fill a window with bundles that the log never takes. */
    private final List<Window> windows = List.of(new Window(), new Window());

    private final long[] weightByMember;
    private final RecentMinimum recentInitialBytes = new RecentMinimum();

    /** What the processors allow as the initial windows of all home nodes together. */
    private long sharedInitialBytes = Limits.MAX_PAYLOAD_BYTES;

    private long totalWeight;
    private @Nullable Destination destination;
    /** The peers that get a copy of each of the own member's bundles. */
    private MemberSet proxies = MemberSet.EMPTY;

    public Forwarder(
            Context context,
            NetworkEstimator estimator,
            Uplink uplink,
            BlockWindow blockWindow,
            BlockTree tree,
            VoteJournal votes,
            Timeouts timeouts,
            BundlePool pool,
            IntSupplier candidate) {
        this.context = context;
        this.estimator = estimator;
        this.uplink = uplink;
        this.blockWindow = blockWindow;
        this.tree = tree;
        this.votes = votes;
        this.timeouts = timeouts;
        this.pool = pool;
        this.candidate = candidate;
        this.alarm = new Alarm(context);
        this.weightByMember = new long[Limits.MAX_MEMBER_COUNT];
    }

    public long getQueuedBytes() {
        return totalWeight;
    }

    public Admission submit(ClientCertificate certificate, Bundle bundle) {
        ProducerId producer = bundle.getProducer();
        ProducerQueue queue = queues.get(producer);
        if (queue == null ? !isAppendable(producer, certificate) : !certificate.equals(queue.certificate)) {
            return Admission.UNAVAILABLE;
        }
        if ((queue != null && queue.contains(bundle))
                || bundle.getEndSequence()
                        <= tree.getRoot().getProducerState(producer).nextSequence()) {
            return Admission.ACCEPTED;
        }
        if (isFull(producer.member(), QueuedBundle.computeWeight(bundle)) && !isNextInSequence(queue, bundle)) {
            return Admission.OVERLOADED;
        }
        queue = queues.computeIfAbsent(producer, _ -> new ProducerQueue(this::release));
        queue.certificate = certificate;
        QueuedBundle queued = new QueuedBundle(bundle, context.getTimeMillis());
        queue.add(queued);
        getWindow(producer).unsent.add(queued);
        weightByMember[producer.member()] += queued.getWeight();
        totalWeight += queued.getWeight();
        advance();
        return Admission.ACCEPTED;
    }

    /** Also sends the own member's bundles to {@code members}, which forward them like their clients'. */
    public void setProxies(MemberSet members) {
        if (!members.subtract(proxies).isEmpty()) {
            // A new proxy needs the outstanding bundles too.
            destination = null;
        }
        proxies = members;
    }

    /** Sends what the window allows. The window follows this node's throughput, so the leader's queues stay short. */
    public void advance() {
        Destination current = findDestination();
        if (!Objects.equals(current, destination)) {
            destination = current;
            List<QueuedBundle> all = queues.values().stream()
                    .flatMap(queue -> queue.getAfter(0).stream())
                    .sorted(Comparator.comparingLong(queued -> queued.queuedMillis))
                    .toList();
            for (Window window : windows) {
                window.unsent.clear();
                window.pacedUntilMillis = 0;
                window.outstandingBytes = 0;
            }
            for (QueuedBundle queued : all) {
                queued.sentMillis = Context.NEVER;
                getWindow(queued.bundle.getProducer()).unsent.add(queued);
            }
        }

        long now = context.getTimeMillis();
        for (Window window : windows) {
            if (!window.unsent.isEmpty() && window.pacedUntilMillis > now && isPaced()) {
                alarm.setNoLaterThan(window.pacedUntilMillis);
                continue;
            }
            long batchBytes = 0;
            while (destination != null
                    && !window.unsent.isEmpty()
                    && window.outstandingBytes < window.limit.getBytes(getInitialWindowBytes(), getPeriodMillis())
                    && !(isPaced()
                            && batchBytes > getPacingRate(window) * CongestionController.QUEUE_THRESHOLD_MILLIS)) {
                batchBytes += window.unsent.getFirst().bundle.getEncodedLength();
                send(window.unsent.getFirst());
            }
            if (batchBytes > 0 && isPaced()) {
                // Short bundles that leave together share their parity. A longer batch could queue like congestion.
                window.pacedUntilMillis = now
                        + Math.clamp(
                                (long) ((double) batchBytes / getPacingRate(window)),
                                CongestionController.QUEUE_THRESHOLD_MILLIS,
                                MAX_PACING_MILLIS);
                alarm.setNoLaterThan(window.pacedUntilMillis);
            }
        }
    }

    /** Sends a producer's next bundles again if no block has carried them in time. */
    public void tick() {
        long now = context.getTimeMillis();
        LedgerState tip = tree.getTipState(votes.getTerm());
        updateSharedInitialBytes();

        queues.forEach((producer, queue) -> {
            long nextSequence = tip.getProducerState(producer).nextSequence();
            queue.recordProposed(nextSequence, now);
            // In a long backlog that the log is taking, an expired bundle would be a gap before all the others.
            if (now - queue.proposedMillis >= STALLED_PRODUCER_MILLIS) {
                queue.removeOlderThan(now - EXPIRY_MILLIS);
            }
            long timeoutMillis = getResendMillis(queue, nextSequence);
            // While blocks carry the producer's earlier bundles, the later ones are queued at the leader and not lost.
            if (now - queue.proposedMillis >= timeoutMillis) {
                if (nextSequence == queue.resentSequence) {
                    requeue(queue, nextSequence);
                } else {
                    for (QueuedBundle queued : selectDue(queue, nextSequence, Long.MAX_VALUE, now - timeoutMillis)) {
                        queue.resentSequence = queued.bundle.getEndSequence();
                        send(queued);
                    }
                }
            }
        });
        queues.values().removeIf(ProducerQueue::isEmpty);
        advance();
    }

    /** Returns what an honest leader may log before {@code byteCount} bytes of one member: the blocks in flight, and as much for every member. */
    long computePrecedingBytes(long byteCount) {
        return timeouts.getInFlightBytes() + context.getVoterCount() * byteCount;
    }

    /** Drops the bundles of a producer that has left. It submits them elsewhere, and two copies would be forwarded. */
    public void removeProducer(ProducerId producer) {
        ProducerQueue queue = queues.remove(producer);
        if (queue != null) {
            queue.clear();
        }
    }

    /** Sends at most as many bytes on request as it has sent unrequested, so requests can only double the traffic. */
    public void onForwardRequest(int sender, ForwardRequest request) {
        ProducerQueue queue = queues.get(request.producer());
        if (queue == null || sender != votes.getLeader()) {
            return;
        }
        long sentBeforeMillis = context.getTimeMillis() - (isPaced() ? MAX_PACING_MILLIS : BundlePool.GAP_MILLIS);
        for (QueuedBundle queued : selectDue(queue, request.firstSequence(), request.endSequence(), sentBeforeMillis)) {
            if (queue.requestCreditBytes >= queued.bundle.getEncodedLength()) {
                queue.requestCreditBytes -= queued.bundle.getEncodedLength();
                send(queued);
            }
        }
    }

    public void onCheckpoint(boolean isNewEpoch) {
        queues.forEach((producer, queue) -> {
            ClientCertificate certificate = Objects.requireNonNull(queue.certificate);
            Window window = getWindow(producer);
            long bytesBefore = window.outstandingBytes;
            long nextSequence = tree.getRoot().getProducerState(producer).nextSequence();
            if (!queue.isSingleRunThrough(nextSequence)) {
                queue.blockedMillis = context.getTimeMillis();
            }
            queue.removeThrough(nextSequence);

            window.limit.recordDelivery(
                    context.getTimeMillis(), bytesBefore - window.outstandingBytes, getPeriodMillis());
            if (isNewEpoch
                    ? !isAppendable(producer, certificate)
                    : !tree.getRoot().canAppend(producer, certificate)) {
                queue.clear();
            }
        });
        queues.values().removeIf(ProducerQueue::isEmpty);
    }

    /** Returns the backlogs, oldest first. One that the current leader has not been sent has a {@code sentAgeMillis} of 0. */
    List<Backlog> getBacklogs() {
        long now = context.getTimeMillis();
        List<Backlog> backlogs = new ArrayList<>();
        queues.forEach((producer, queue) -> {
            List<Bundle> run = queue.findRun(tree.getRoot(), producer, 1);
            if (run.isEmpty()) {
                queue.blockedMillis = now;
            }
            for (Bundle bundle : run) {
                QueuedBundle first = Objects.requireNonNull(queue.findByEnd(bundle.getEndSequence()));
                backlogs.add(new Backlog(
                        bundle,
                        now - Math.max(first.queuedMillis, queue.blockedMillis),
                        first.sentMillis == Context.NEVER
                                ? 0
                                : now - Math.max(first.firstSentMillis, queue.blockedMillis)));
            }
        });
        backlogs.sort(Comparator.comparingLong(Backlog::queuedAgeMillis).reversed());
        return backlogs;
    }

    /** Returns about {@code byteLimit} bytes that continue the log. {@code producer} must have a backlog. */
    Escalation createEscalation(ProducerId producer, long byteLimit) {
        ProducerQueue queue = Objects.requireNonNull(queues.get(producer));
        return new Escalation(
                Objects.requireNonNull(queue.certificate),
                Bundle.concatenate(queue.findRun(tree.getRoot(), producer, byteLimit)));
    }

    /** Sends a verified bundle to the current leader or candidate, if there is one. */
    void sendToLeader(ClientCertificate certificate, Bundle bundle) {
        Forward forward = new Forward(
                context.getEpoch(),
                votes.getTerm(),
                tree.getRoot().findClientKey(certificate.client()) == null ? certificate : null,
                bundle);
        Destination current = findDestination();
        if (current != null && current.member() == context.self) {
            pool.add(context.self, forward);
        } else if (current != null) {
            context.send(current.member(), forward);
        }
    }

    boolean isAppendable(ProducerId producer, ClientCertificate certificate) {
        LedgerState root = tree.getRoot();
        return root.canAppend(producer, certificate)
                && (root.findClientKey(certificate.client()) != null || root.isAuthentic(certificate));
    }

    /** A bundle may wait at the leader for as long as its block then takes. */
    private long getPeriodMillis() {
        return 2 * blockWindow.getPeriodMillis();
    }

    /** Each checkpoint opens the windows of all home nodes at once, which would overflow a saturated leader's link. */
    private boolean isPaced() {
        return votes.getLeader() >= 0 && votes.getLeader() != context.self && uplink.isLimited(votes.getLeader());
    }

    /** It exceeds this node's throughput, so a leader that pretends to be saturated cannot hold that down. */
    private double getPacingRate(Window window) {
        double ownRate = window.limit.getRate();
        double linkRate = (double) uplink.getRateTo(votes.getLeader());
        // The home nodes divide half of the leader's link by their shares of the log, and a quarter equally.
        double logShare = ownRate / Math.max(1, Math.max(ownRate, blockWindow.getThroughput()));
        return Math.max(ownRate * 5 / 4, logShare * linkRate / 2)
                + Math.max((double) Message.PACKET_BYTES / Context.TICK_MILLIS, linkRate / 4 / context.getVoterCount());
    }

    /** All home nodes together may begin with what the quorum can move in one period of the block window, up to one full block. */
    private long getInitialWindowBytes() {
        long periodMillis = blockWindow.getPeriodMillis();
        return 1
                + sharedInitialBytes
                        * periodMillis
                        / Math.max(periodMillis, timeouts.getTransferMillis(Limits.MAX_PAYLOAD_BYTES) / 2)
                        / context.getVoterCount();
    }

    /**
     * The leader alone receives all forwards, so on saturated processors a full block of them would queue for seconds
     * ahead of its votes. The followers are idle meanwhile, so their recent peak load counts
     * (journal/forwards-overload-a-slow-leader.md).
     */
    private void updateSharedInitialBytes() {
        double load = Math.max(1, estimator.getProcessorLoad());
        sharedInitialBytes =
                recentInitialBytes.addValue(context.getTimeMillis(), (long) (Limits.MAX_PAYLOAD_BYTES / (load * load)));
    }

    private long getResendMillis(ProducerQueue queue, long nextSequence) {
        long precedingBytes = queue.getAfter(nextSequence).stream()
                .findFirst()
                .map(queued -> computePrecedingBytes(queued.bundle.getEncodedLength()))
                .orElse(0L);
        return 2 * timeouts.getRetransmissionMillis()
                + blockWindow.getBlockMillis()
                + timeouts.getTransferMillis(precedingBytes) / 2;
    }

    /**
     * Bundles travel with the term votes, so that the term's second block carries them. They would delay those votes on a limited link, and in
     * a run of failed terms most candidates are never elected.
     */
    private @Nullable Destination findDestination() {
        int member = votes.getLeader();
        if (member < 0) {
            member = candidate.getAsInt();
            if (member < 0 || uplink.isLimited(member) || timeouts.getRun().termCount() > 1) {
                return null;
            }
        }
        return new Destination(context.getEpoch(), votes.getTerm(), member);
    }

    private Window getWindow(ProducerId producer) {
        return producer.member() == context.self ? windows.getFirst() : windows.getLast();
    }

    /** The own member and all others together each have room for the largest window.  */
    private boolean isFull(int member, long addedWeight) {
        if (member == context.self) {
            return weightByMember[member] >= DeliveryWindow.MAX_BYTES;
        }
        boolean exceedsShare = weightByMember[member] + addedWeight > RESERVED_MEMBER_BYTES;
        return weightByMember[member] >= OTHER_MEMBER_BYTES
                || (exceedsShare && totalWeight - weightByMember[context.self] >= DeliveryWindow.MAX_BYTES);
    }

    /** A full queue must take the bundle that its other bundles wait for. */
    private boolean isNextInSequence(@Nullable ProducerQueue queue, Bundle bundle) {
        return queue != null
                && totalWeight
                        < 2 * DeliveryWindow.MAX_BYTES
                                + OTHER_MEMBER_BYTES
                                + context.getOtherVoters().size() * RESERVED_MEMBER_BYTES
                && tree.getRoot().findContinuation(bundle) != null
                && queue.findRun(tree.getRoot(), bundle.getProducer(), 1).isEmpty();
    }

    /** The leader took what was resent and nothing after it, so all later bundles are lost and return to the window. */
    private void requeue(ProducerQueue queue, long nextSequence) {
        queue.resentSequence = -1;
        for (QueuedBundle queued : List.copyOf(queue.getAfter(nextSequence)).reversed()) {
            Window window = getWindow(queued.bundle.getProducer());
            if (!window.unsent.contains(queued)) {
                window.outstandingBytes -= queued.bundle.getEncodedLength();
                window.unsent.addFirst(queued);
                queued.sentMillis = Context.NEVER;
            }
        }
    }

    /** Returns the first bundles of a range that were last sent by {@code sentBeforeMillis}, up to an initial window. */
    private List<QueuedBundle> selectDue(
            ProducerQueue queue, long firstSequence, long endSequence, long sentBeforeMillis) {
        long byteCount = 0;
        List<QueuedBundle> due = new ArrayList<>();
        for (QueuedBundle queued : queue.getAfter(firstSequence)) {
            // An unsent bundle waits for the window, unless those that fill the window wait for it.
            boolean isDue = queued.sentMillis == Context.NEVER
                    ? byteCount == 0 && queued.queuedMillis <= sentBeforeMillis
                    : queued.sentMillis <= sentBeforeMillis;
            if (destination == null
                    || !isDue
                    || byteCount >= getInitialWindowBytes()
                    || queued.bundle.getFirstSequence() >= endSequence) {
                break;
            }
            byteCount += queued.bundle.getEncodedLength();
            due.add(queued);
        }
        return due;
    }

    private void send(QueuedBundle queued) {
        Window window = getWindow(queued.bundle.getProducer());
        ProducerQueue queue = Objects.requireNonNull(queues.get(queued.bundle.getProducer()));
        if (window.unsent.remove(queued)) {
            window.outstandingBytes += queued.bundle.getEncodedLength();
            queue.requestCreditBytes =
                    Math.min(queue.requestCreditBytes + queued.bundle.getEncodedLength(), window.outstandingBytes);
        }
        queued.sentMillis = context.getTimeMillis();

        queued.firstSentMillis = Math.min(queued.firstSentMillis, queued.sentMillis);
        sendToLeader(Objects.requireNonNull(queue.certificate), queued.bundle);
        if (!proxies.isEmpty() && queued.bundle.getProducer().member() == context.self) {
            context.send(proxies, new Forward(context.getEpoch(), votes.getTerm(), queue.certificate, queued.bundle));
        }
    }

    private void release(QueuedBundle queued) {
        weightByMember[queued.bundle.getProducer().member()] -= queued.getWeight();
        totalWeight -= queued.getWeight();
        Window window = getWindow(queued.bundle.getProducer());
        if (!window.unsent.remove(queued)) {
            window.outstandingBytes -= queued.bundle.getEncodedLength();
        }
    }
}
