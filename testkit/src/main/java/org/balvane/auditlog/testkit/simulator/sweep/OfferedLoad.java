package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.sweep.OpenLoopProducer.Arrival;

/** Spreads a rate of entries over one producer per member and shard. */
final class OfferedLoad {
    private final int memberCount;
    private final int shardCount;
    private final double skew;
    private final double maxLightestRate;
    private final List<OpenLoopProducer> producers;
    private final double[] ratesByMember;

    /** The lightest member sends at most {@code maxLightestRate}, so that some member is below an equal share. */
    OfferedLoad(Simulation simulation, double skew, double maxLightestRate) {
        this.skew = skew;
        this.maxLightestRate = maxLightestRate;
        memberCount = simulation.getSettings().memberCount;
        shardCount = simulation.getSettings().shardCount;
        ratesByMember = new double[memberCount];
        producers = simulation.getShards().stream()
                .flatMap(shard -> shard.getNodes().stream())
                .map(OpenLoopProducer::new)
                .toList();
    }

    List<OpenLoopProducer> getProducers() {
        return producers;
    }

    OpenLoopProducer getProducer(SimulatedNode node) {
        return producers.get(node.getShard().getIndex() * memberCount + node.getMember());
    }

    /** Sets the total of all shards, which only {@code senders} produce. */
    void setEntriesPerSecond(double totalRate, MemberSet senders) {
        int[] members = senders.toArray();
        double[] weights = IntStream.rangeClosed(1, members.length)
                .mapToDouble(rank -> Math.pow(rank, -skew))
                .toArray();
        int lastIndex = members.length - 1;
        double totalWeight = Arrays.stream(weights).sum();
        double lightestRate = Math.min(maxLightestRate, totalRate * weights[lastIndex] / totalWeight);
        Arrays.fill(ratesByMember, 0);
        for (int i = 0; i < lastIndex; i++) {
            ratesByMember[members[i]] = (totalRate - lightestRate) * weights[i] / (totalWeight - weights[lastIndex]);
        }
        ratesByMember[members[lastIndex]] = lightestRate;
        producers.forEach(producer -> producer.setEntriesPerSecond(ratesByMember[producer.getMember()] / shardCount));
    }

    MemberSet selectMembersBelow(double entriesPerSecond) {
        return MemberSet.select(memberCount, member -> ratesByMember[member] < entriesPerSecond);
    }

    /** Returns the number of entries that were created before {@code timeMillis} and have no receipt. */
    long countPendingEntries(long timeMillis) {
        return producers.stream()
                .flatMap(producer -> producer.getPendingArrivals().stream()
                        .takeWhile(arrival -> arrival.createdMillis() < timeMillis))
                .mapToLong(Arrival::entryCount)
                .sum();
    }
}
