package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.liar.RoutingKeys;
import org.jspecify.annotations.Nullable;

/** A client that appends at random intervals, retries until it has a receipt, and fails over to other nodes. */
public final class SimulatedProducer {
    private static final int MAX_PENDING_BUNDLE_COUNT = 64;
    private static final int REFUSAL_RETRY_MILLIS = 100;
    private static final int RECEIPT_TIMEOUT_MILLIS = 2000;

    /** A bundle that a node showed to be under a certified checkpoint. */
    public record Acknowledgement(
            ProducerId producer,
            ProducerState end,
            CertifiedHeader certified,
            long createdMillis,
            long receivedMillis) {}

    private record PendingBundle(Bundle bundle, long createdMillis) {}

    private final SimulatedShard shard;
    private final Settings settings;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final ProducerId id;
    private final Signer key;
    private final ClientCertificate certificate;
    private final Bytes routingKey;
    private final int bundleIntervalMillis;
    private final List<PendingBundle> pendingBundles = new ArrayList<>();
    private final List<Consumer<Acknowledgement>> listeners = new ArrayList<>();
    private ProducerState signedEnd = ProducerState.INITIAL;
    private @Nullable Acknowledgement newestAcknowledgement;
    private @Nullable SimulatedNode node;

    /** The number of {@link #pendingBundles} that {@link #node} has accepted. */
    private int acceptedCount;

    private long retryMillis;
    private int maxEntryBytes = Integer.MAX_VALUE;

    SimulatedProducer(SimulatedShard shard, ProducerId id, int bundleIntervalMillis) {
        this.shard = shard;
        this.id = id;
        this.bundleIntervalMillis = bundleIntervalMillis;
        settings = shard.getSettings();
        loop = shard.getSimulation().getLoop();
        random = shard.getSimulation().getRandom();
        key = new SimulatedKey(random);
        certificate = shard.getSimulation().getConsortium().issueCertificate(id.getClientId(), key);
        routingKey = RoutingKeys.findKey(shard.getIndex(), settings.shardCount);
        scheduleBundle();
        loop.repeat(REFUSAL_RETRY_MILLIS, this::submitPendingBundles);
    }

    public ProducerId getId() {
        return id;
    }

    /** Returns whether a bundle created at or after {@code timeMillis} has a receipt. */
    public boolean hasReceiptSince(long timeMillis) {
        return newestAcknowledgement != null && newestAcknowledgement.createdMillis() >= timeMillis;
    }

    public void limitEntryBytes(int byteCount) {
        maxEntryBytes = byteCount;
    }

    public void addListener(Consumer<Acknowledgement> listener) {
        listeners.add(listener);
    }

    void onCheckpoint(SimulatedNode source, CertifiedHeader certified, LedgerState state) {
        if (source.equals(node)) {
            acknowledge(source, certified, state);
        }
    }

    private void acknowledge(SimulatedNode source, CertifiedHeader certified, LedgerState state) {
        ProducerState logged = state.getProducerState(id);
        while (!pendingBundles.isEmpty()
                && pendingBundles.getFirst().bundle().getEndSequence() <= logged.nextSequence()) {
            PendingBundle pending = pendingBundles.removeFirst();
            ProducerState end = pending.bundle().getEnd();
            shard.require(
                    Property.P4_HASH_CHAIN,
                    logged.nextSequence() <= signedEnd.nextSequence()
                            && (end.nextSequence() < logged.nextSequence() || end.equals(logged)),
                    () -> source + " logs entries that producer " + id + " did not sign");
            if (pendingBundles.isEmpty()) {
                // An idle producer continues like a process that has just started.
                signedEnd = state.getSessionStart(id, loop.getTimeMillis());
            }
            Acknowledgement acknowledgement =
                    new Acknowledgement(id, end, certified, pending.createdMillis(), loop.getTimeMillis());
            newestAcknowledgement = acknowledgement;
            acceptedCount = Math.max(0, acceptedCount - 1);
            retryMillis = loop.getTimeMillis() + RECEIPT_TIMEOUT_MILLIS;
            shard.notifyCheckers(checker -> checker.onReceipt(source, acknowledgement));
            listeners.forEach(listener -> listener.accept(acknowledgement));
        }
    }

    private void scheduleBundle() {
        loop.schedule(1 + random.nextInt(2 * bundleIntervalMillis - 1), () -> {
            if (pendingBundles.size() < MAX_PENDING_BUNDLE_COUNT) {
                createBundle();
                submitPendingBundles();
            }
            scheduleBundle();
        });
    }

    private void createBundle() {
        List<Entry> entries = new ArrayList<>();
        for (int count = 1 + random.nextInt(settings.maxBundleEntryCount); count > 0; count--) {
            byte[] data = new byte[1 + random.nextInt(Math.min(maxEntryBytes, settings.maxEntryBytes))];
            random.nextBytes(data);
            entries.add(new Entry(routingKey, Bytes.wrap(data)));
        }
        Bundle bundle = Bundle.sign(shard.getNewestHeader().origin(), id, signedEnd, entries, key);
        signedEnd = bundle.getEnd();
        pendingBundles.add(new PendingBundle(bundle, loop.getTimeMillis()));
    }

    private void submitPendingBundles() {
        if (pendingBundles.isEmpty()) {
            return;
        }
        if (node == null || !node.isRunning() || loop.getTimeMillis() >= retryMillis) {
            node = chooseNode();
            acceptedCount = 0;
            retryMillis = loop.getTimeMillis() + RECEIPT_TIMEOUT_MILLIS;
        }
        SimulatedNode target = node;
        if (target == null || target.isPaused()) {
            return;
        }
        CertifiedHeader checkpoint = target.getReplica().getCheckpoint();
        if (checkpoint != null) {
            acknowledge(target, checkpoint, target.getReplica().getCheckpointedState());
        }
        while (acceptedCount < pendingBundles.size()) {
            Admission admission = target.getReplica()
                    .submitBundle(certificate, pendingBundles.get(acceptedCount).bundle());
            shard.notifyCheckers(checker -> checker.onAdmission(target, admission));
            if (admission == Admission.UNAVAILABLE) {
                retryMillis = Math.min(retryMillis, loop.getTimeMillis() + REFUSAL_RETRY_MILLIS);
            }
            if (admission != Admission.ACCEPTED) {
                return;
            }
            acceptedCount++;
        }
    }

    /** Prefers the home node. Avoids nodes outside the core, so that a slow failover is not taken for a slow shard. */
    private @Nullable SimulatedNode chooseNode() {
        MemberSet core = shard.getConnectivity().core();
        if (core.size() < shard.getQuorum()) {
            return shard.findNode(random.nextBoolean() ? id.member() : random.nextInt(settings.memberCount));
        }
        return shard.getNode(core.contains(id.member()) ? id.member() : core.toArray()[random.nextInt(core.size())]);
    }
}
