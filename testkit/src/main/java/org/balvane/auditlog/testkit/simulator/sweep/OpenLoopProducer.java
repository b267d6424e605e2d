package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.SimulatedKey;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;

/** One member's client in one shard. It creates entries at a set rate, whatever its home node accepts. */
final class OpenLoopProducer {
    // As in the client library, the time between bundles grows with the wait for a receipt.
    private static final int MIN_INTERVAL_MILLIS = 4;
    private static final int MAX_INTERVAL_MILLIS = 100;
    private static final int USUAL_WAIT_MILLIS = 120;
    private static final int TARGET_OUTSTANDING_BUNDLE_COUNT = 12;

    private static final int MAX_BUNDLE_ENTRY_COUNT = 64;
    private static final int RESUBMIT_MILLIS = 2000;

    /** The entries that were created at one time and end before {@code endSequence}. */
    record Arrival(long createdMillis, int entryCount, long endSequence) {}

    private final SimulatedShard shard;
    private final ProducerId id;
    private final Signer key;
    private final ClientCertificate certificate;

    /** All entries share one array, so that a backlog takes little memory. */
    private final Entry entry;

    private final Queue<Arrival> pendingArrivals = new ArrayDeque<>();
    private final List<Bundle> pendingBundles = new ArrayList<>();
    private SimulatedNode node;
    private ProducerState signedEnd = ProducerState.INITIAL;
    private double entriesPerSecond;
    private double dueEntryCount;
    private long createdEntryCount;
    private int acceptedBundleCount;
    private long resubmitMillis;
    private boolean isSubmissionScheduled;

    OpenLoopProducer(SimulatedNode node) {
        this.node = node;
        shard = node.getShard();
        Simulation simulation = shard.getSimulation();
        id = new ProducerId(node.getMember(), 0, 0);
        key = new SimulatedKey(simulation.getRandom());
        certificate = simulation.getConsortium().issueCertificate(id.getClientId(), key);
        entry = new Entry(findRoutingKey(shard), Bytes.wrap(new byte[Capacity.ENTRY_BYTES]));
        dueEntryCount = simulation.getRandom().nextDouble();
        scheduleArrival();
    }

    int getMember() {
        return id.member();
    }

    /** Submits the pending and all later bundles to {@code newNode}. */
    void setNode(SimulatedNode newNode) {
        node = newNode;
        acceptedBundleCount = 0;
    }

    void setEntriesPerSecond(double rate) {
        entriesPerSecond = rate;
    }

    Queue<Arrival> getPendingArrivals() {
        return pendingArrivals;
    }

    /** Removes and returns the arrivals that the checkpointed {@code state} covers. */
    List<Arrival> removeAcknowledged(LedgerState state) {
        long nextSequence = state.getProducerState(id).nextSequence();
        int previousCount = pendingBundles.size();
        if (pendingBundles.removeIf(bundle -> bundle.getEndSequence() <= nextSequence)) {
            acceptedBundleCount = Math.max(0, acceptedBundleCount - previousCount + pendingBundles.size());
            resubmitMillis = shard.getTimeMillis() + RESUBMIT_MILLIS;
        }
        List<Arrival> acknowledged = new ArrayList<>();
        while (!pendingArrivals.isEmpty() && pendingArrivals.element().endSequence() <= nextSequence) {
            acknowledged.add(pendingArrivals.remove());
        }
        return acknowledged;
    }

    /** Returns a key that is as long as those of the benchmark's load. */
    private static Bytes findRoutingKey(SimulatedShard shard) {
        return IntStream.range(100_000, 1_000_000)
                .mapToObj(number -> Bytes.fromUtf8("patient-" + number))
                .filter(key -> Entry.computeShard(key, shard.getSettings().shardCount) == shard.getIndex())
                .findFirst()
                .orElseThrow();
    }

    private void scheduleArrival() {
        long waitedMillis = pendingArrivals.isEmpty()
                ? 0
                : shard.getTimeMillis() - pendingArrivals.element().createdMillis();
        int meanMillis = Math.clamp(
                (waitedMillis - USUAL_WAIT_MILLIS) / TARGET_OUTSTANDING_BUNDLE_COUNT,
                MIN_INTERVAL_MILLIS,
                MAX_INTERVAL_MILLIS);
        int intervalMillis = meanMillis + shard.getSimulation().getRandom().nextInt(-1, 2);
        shard.getSimulation().getLoop().schedule(intervalMillis, () -> {
            dueEntryCount += entriesPerSecond * intervalMillis / 1000;
            int entryCount = (int) dueEntryCount;
            if (entryCount > 0) {
                dueEntryCount -= entryCount;
                createdEntryCount += entryCount;
                pendingArrivals.add(new Arrival(shard.getTimeMillis(), entryCount, createdEntryCount));
            }
            if (!pendingArrivals.isEmpty() && !isSubmissionScheduled) {
                isSubmissionScheduled = true;
                node.execute(this::submitBundles);
            }
            scheduleArrival();
        });
    }

    private void submitBundles() {
        isSubmissionScheduled = false;
        if (pendingBundles.isEmpty() || shard.getTimeMillis() >= resubmitMillis) {
            acceptedBundleCount = 0;
            resubmitMillis = shard.getTimeMillis() + RESUBMIT_MILLIS;
        }
        while ((acceptedBundleCount < pendingBundles.size() || trySignBundle())
                && node.getReplica().submitBundle(certificate, pendingBundles.get(acceptedBundleCount))
                        == Admission.ACCEPTED) {
            acceptedBundleCount++;
        }
    }

    private boolean trySignBundle() {
        int entryCount = (int) Math.min(MAX_BUNDLE_ENTRY_COUNT, createdEntryCount - signedEnd.nextSequence());
        if (entryCount > 0) {
            pendingBundles.add(Bundle.sign(
                    shard.getNewestHeader().origin(), id, signedEnd, Collections.nCopies(entryCount, entry), key));
            signedEnd = pendingBundles.getLast().getEnd();
        }
        return entryCount > 0;
    }
}
