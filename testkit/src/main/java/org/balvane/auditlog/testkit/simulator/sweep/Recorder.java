package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.ShardObserver;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.sweep.OpenLoopProducer.Arrival;

/** Records the receipts and the term changes of all shards, from the time at which each has a leader. */
final class Recorder implements ShardObserver {
    private record Term(int shard, long number) {}

    /** The latencies of all members, and of those below an equal share. */
    record Sample(Latencies all, Latencies light) {
        Sample() {
            this(new Latencies(), new Latencies());
        }
    }

    private final OfferedLoad load;
    private final MemberSet faultyMembers;
    private final long[] initialTerms;
    private final long[] receiptCountsByShard;
    private final Map<Term, Boolean> isHandoverByTerm = new HashMap<>();
    private final Sample measured = new Sample();
    private Sample recent = new Sample();
    private MemberSet lightMembers = MemberSet.EMPTY;
    private long measuredStartMillis;
    private long measuredEndMillis;

    Recorder(List<SimulatedShard> shards, OfferedLoad load, MemberSet faultyMembers) {
        this.faultyMembers = faultyMembers;
        this.load = load;
        initialTerms = shards.stream()
                .mapToLong(shard -> shard.getNewestHeader().term())
                .toArray();
        receiptCountsByShard = new long[shards.size()];
    }

    void setLightMembers(MemberSet members) {
        lightMembers = members;
    }

    /** Selects the entries of {@link #finishMeasuredSample} by the time of their creation. */
    void setMeasuredPeriod(long startMillis, long endMillis) {
        measuredStartMillis = startMillis;
        measuredEndMillis = endMillis;
    }

    List<Long> getReceiptCountsByShard() {
        return Arrays.stream(receiptCountsByShard).boxed().toList();
    }

    int getHandoverCount() {
        return (int)
                isHandoverByTerm.values().stream().filter(Boolean::booleanValue).count();
    }

    /** Returns the number of terms that began without a handover, whether or not they got a leader. */
    int getElectionCount() {
        return isHandoverByTerm.size() - getHandoverCount();
    }

    /** Returns the receipts since the previous call. */
    Sample takeRecentSample() {
        Sample sample = recent;
        recent = new Sample();
        return sample;
    }

    /** Counts the missing receipts as infinitely late. */
    Sample finishMeasuredSample() {
        for (OpenLoopProducer producer : load.getProducers()) {
            producer.getPendingArrivals().stream()
                    .filter(this::isMeasured)
                    .forEach(arrival -> addLatency(measured, producer.getMember(), arrival, Latencies.INFINITE_MILLIS));
        }
        return measured;
    }

    @Override
    public void onCheckpoint(SimulatedNode node, LedgerState state) {
        for (Arrival arrival : load.getProducer(node).removeAcknowledged(state)) {
            long latencyMillis = node.getShard().getTimeMillis() - arrival.createdMillis();
            receiptCountsByShard[node.getShard().getIndex()] += arrival.entryCount();
            addLatency(recent, node.getMember(), arrival, latencyMillis);
            if (isMeasured(arrival)) {
                addLatency(measured, node.getMember(), arrival, latencyMillis);
            }
        }
    }

    @Override
    public void onTermChange(SimulatedNode node, TermChange change) {
        int shard = node.getShard().getIndex();
        if (change.term() > initialTerms[shard]) {
            isHandoverByTerm.merge(
                    new Term(shard, change.term()), change.cause() == TermEndCause.HANDOVER, Boolean::logicalOr);
        }
    }

    private boolean isMeasured(Arrival arrival) {
        return arrival.createdMillis() >= measuredStartMillis && arrival.createdMillis() < measuredEndMillis;
    }

    private void addLatency(Sample sample, int member, Arrival arrival, long latencyMillis) {
        if (faultyMembers.contains(member)) {
            return;
        }
        sample.all().add(latencyMillis, arrival.entryCount());
        if (lightMembers.contains(member)) {
            sample.light().add(latencyMillis, arrival.entryCount());
        }
    }
}
