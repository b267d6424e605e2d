package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Keeps the bundles that home nodes have escalated, and times the inclusion of those that the log could take. */
public final class CensorshipDetector {
    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final ServiceMeter service;
    private final Forwarder forwarder;
    private final InclusionTimers timers;
    private final List<Sender> senders;

    private static final class Sender {
        final Map<ProducerId, Chain> chains = new TreeMap<>();
        long weight;
        long escalatedMillis = Context.NEVER;
    }

    /** One producer's escalations from one sender. A node that is behind its sender sees a gap before them. */
    private static final class Chain {
        final ProducerQueue queue;

        /** The timers cover the sequence numbers before this one. */
        long timedSequence;

        boolean isClosed;

        Chain(Sender sender, ClientCertificate certificate) {
            queue = new ProducerQueue(queued -> sender.weight -= computeWeight(queued.bundle));
            queue.certificate = certificate;
        }

        ClientCertificate getCertificate() {
            return Objects.requireNonNull(queue.certificate);
        }
    }

    /** Consecutive bundles, of which the first continued the log when the timer started. */
    private final class OpenEscalation implements InclusionTimers.Claim {
        private final int sender;
        private final Chain chain;
        private final ProducerId producer;
        private final List<QueuedBundle> run;

        OpenEscalation(int sender, Chain chain, List<QueuedBundle> run) {
            this.sender = sender;
            this.chain = chain;
            this.producer = run.getFirst().bundle.getProducer();
            this.run = new ArrayList<>(run);
        }

        /** It closes when its sequence numbers are used, by any bundle: the sender may have signed two. */
        @Override
        public boolean isOpen(LedgerState state) {
            QueuedBundle next = findNext(state);
            return !chain.isClosed
                    && next != null
                    && state.canAppend(producer, chain.getCertificate())
                    && state.findContinuation(next.bundle) != null;
        }

        @Override
        public long offerToLeader(LedgerState tip, long sentBeforeMillis, long byteLimit) {
            long byteCount = 0;
            long nextSequence = tip.getProducerState(producer).nextSequence();
            for (QueuedBundle queued : run) {
                if (byteCount < byteLimit
                        && queued.bundle.getEndSequence() > nextSequence
                        && queued.sentMillis <= sentBeforeMillis) {
                    queued.sentMillis = context.getTimeMillis();
                    byteCount += queued.bundle.getEncodedLength();
                    forwarder.sendToLeader(chain.getCertificate(), queued.bundle);
                }
            }
            return byteCount;
        }

        @Override
        public boolean isDelivered(LedgerState state) {
            long nextSequence = state.getProducerState(producer).nextSequence();
            return run.stream()
                    .allMatch(queued -> queued.isDelivered || queued.bundle.getEndSequence() <= nextSequence);
        }

        @Override
        public int getSender() {
            return sender;
        }

        @Override
        public long getPrecedingBytes() {
            // In a saturated shard, the earlier bundles get only a fair share too.
            return forwarder.computePrecedingBytes(
                    service.isSaturated()
                            ? run.stream()
                                    .mapToLong(queued -> queued.bundle.getEncodedLength())
                                    .sum()
                            : run.getLast().bundle.getEncodedLength());
        }

        @Override
        public boolean isExcused(long ageMillis) {
            return service.isBacklogExcused(producer.member(), ageMillis);
        }

        @Override
        public boolean isWindowLimited() {
            return service.isWindowLimited(producer.member());
        }

        /** Also releases the bundles that the log has passed. */
        private @Nullable QueuedBundle findNext(LedgerState state) {
            long loggedSequence = tree.getRoot().getProducerState(producer).nextSequence();
            while (run.size() > 1 && run.getFirst().bundle.getEndSequence() <= loggedSequence) {
                run.removeFirst();
            }
            long nextSequence = state.getProducerState(producer).nextSequence();
            return run.stream()
                    .filter(queued -> queued.bundle.getEndSequence() > nextSequence)
                    .findFirst()
                    .orElse(null);
        }
    }

    public CensorshipDetector(
            Context context,
            Peers peers,
            BlockTree tree,
            ServiceMeter service,
            Forwarder forwarder,
            InclusionTimers timers) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.service = service;
        this.forwarder = forwarder;
        this.timers = timers;
        this.senders =
                Stream.generate(Sender::new).limit(Limits.MAX_MEMBER_COUNT).toList();
    }

    /** Every tick visits every timer, so a short escalation counts as much as a queue at the leader. */
    static long computeWeight(Bundle bundle) {
        return Math.max(BundlePool.QUEUE_COST_BYTES, QueuedBundle.computeWeight(bundle));
    }

    /** Returns the weight of the escalations of {@code sender} that the log lacks. */
    long getWeight(int sender) {
        return senders.get(sender).weight;
    }

    long countSendersSince(long startMillis) {
        return senders.stream()
                .filter(sender -> sender.escalatedMillis >= startMillis)
                .count();
    }

    public void onEscalation(int sender, Escalation escalation) {
        if (sender == context.self || peers.tryServe(sender, 0)) {
            addEscalation(sender, escalation);
        }
    }

    /** Followers time it without an offer, so the leader queues it even if {@code origin} has used up its room here. */
    void onDecoded(int origin, Escalation escalation) {
        addEscalation(origin, escalation);
        if (findQueued(origin, escalation) == null) {
            forwarder.queueIfLeading(origin, escalation);
        }
    }

    void onDelivered(int origin, Escalation escalation) {
        QueuedBundle queued = findQueued(origin, escalation);
        if (queued != null) {
            queued.isDelivered = true;
        }
    }

    private @Nullable QueuedBundle findQueued(int sender, Escalation escalation) {
        Bundle bundle = escalation.bundle();
        Chain chain = senders.get(sender).chains.get(bundle.getProducer());
        QueuedBundle queued = chain == null || !chain.getCertificate().equals(escalation.certificate())
                ? null
                : chain.queue.findByEnd(bundle.getEndSequence());
        return queued != null && queued.bundle.equals(bundle) ? queued : null;
    }

    private void addEscalation(int senderIndex, Escalation escalation) {
        Bundle bundle = escalation.bundle();
        ProducerId producer = bundle.getProducer();
        Sender sender = senders.get(senderIndex);
        Chain chain = sender.chains.get(producer);
        if (sender.weight >= Forwarder.OTHER_MEMBER_BYTES
                || !context.getCommittee().hasSlot(producer.member())
                || bundle.getEncodedLength() > 2 * Limits.MAX_SUBMITTED_BUNDLE_BYTES
                || bundle.getEndSequence()
                        <= tree.getRoot().getProducerState(producer).nextSequence()
                || (chain != null
                        && (chain.queue.findByEnd(bundle.getEndSequence()) != null
                                || !chain.getCertificate().equals(escalation.certificate())))
                || !forwarder.isAppendable(producer, escalation.certificate())) {
            return;
        }
        if (!bundle.isSignedBy(escalation.certificate().publicKey(), context.getCommittee())
                || !bundle.routesTo(context.getCommittee())) {
            context.reject(senderIndex, "escalated " + bundle + " has an invalid signature or a key of another shard");
            return;
        }
        chain = sender.chains.computeIfAbsent(producer, _ -> new Chain(sender, escalation.certificate()));
        chain.queue.add(new QueuedBundle(bundle, context.getTimeMillis()));
        sender.weight += computeWeight(bundle);
        sender.escalatedMillis = context.getTimeMillis();
        updateChain(senderIndex, producer, chain);
    }

    public void onCheckpoint(boolean isNewEpoch) {
        for (int index = 0; index < context.getSlotCount(); index++) {
            int senderIndex = index;
            Map<ProducerId, Chain> chains = senders.get(index).chains;
            chains.forEach((producer, chain) -> {
                // A new epoch may have invalidated the certificate.
                if (isNewEpoch || !tree.getRoot().canAppend(producer, chain.getCertificate())) {
                    chain.queue.clear();
                }
                chain.queue.removeThrough(
                        tree.getRoot().getProducerState(producer).nextSequence());
                updateChain(senderIndex, producer, chain);
                chain.isClosed = chain.queue.isEmpty();
            });
            chains.values().removeIf(chain -> chain.isClosed);
        }
    }

    /** Makes the next leader's offers independent of the last one's. */
    public void onTermChange() {
        senders.forEach(sender -> sender.chains
                .values()
                .forEach(chain -> chain.queue.getAfter(0).forEach(queued -> queued.sentMillis = Context.NEVER)));
    }

    /** Starts a timer if the bundles that continue the log reach further, and expires them if none does. */
    private void updateChain(int sender, ProducerId producer, Chain chain) {
        List<Bundle> run = chain.queue.findRun(tree.getRoot(), producer, Long.MAX_VALUE);
        if (run.isEmpty()) {
            chain.timedSequence = 0;
            chain.queue.removeOlderThan(context.getTimeMillis() - Timeouts.STABLE_MILLIS);
        } else if (run.getLast().getEndSequence() > chain.timedSequence) {
            chain.timedSequence = run.getLast().getEndSequence();
            timers.start(new OpenEscalation(
                    sender,
                    chain,
                    run.stream()
                            .map(bundle -> Objects.requireNonNull(chain.queue.findByEnd(bundle.getEndSequence())))
                            .toList()));
        }
    }
}
