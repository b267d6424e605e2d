package org.balvane.auditlog.testkit.simulator.resources;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.EventLoop;
import org.balvane.auditlog.transport.Counters;

/** The members' links, each of which carries the member's nodes of all shards, and the totals of their traffic. */
public final class ResourceModel {
    final ResourceProfile profile;
    final EventLoop loop;
    final int[] linkDelayMillis = new int[Limits.MAX_MEMBER_COUNT];
    final double[] extraLossRates = new double[Limits.MAX_MEMBER_COUNT];
    final RandomGenerator random;
    final int memberCount;

    private final List<LinkQueue> uplinks;
    private final List<LinkQueue> downlinks;
    private final Map<String, DoubleAdder> wireBytesByType = new HashMap<>();
    private final Map<String, Double> operationCountsByType = new TreeMap<>();
    private final Counters counters = new Counters();

    public ResourceModel(ResourceProfile profile, int memberCount, EventLoop loop, RandomGenerator random) {
        this.profile = profile;
        this.memberCount = memberCount;
        this.loop = loop;
        this.random = random;
        uplinks = createQueues(profile, memberCount);
        downlinks = createQueues(profile, memberCount);
    }

    /** Returns the queues by member. */
    public List<LinkQueue> getUplinks() {
        return uplinks;
    }

    public List<LinkQueue> getDownlinks() {
        return downlinks;
    }

    /** Returns the fallbacks, breaker trips and dropped messages of all nodes. */
    public Counters getCounters() {
        return counters;
    }

    /** Returns the bytes that all nodes have sent, with headers, parity and retransmissions, by message type. */
    public Map<String, Double> getWireBytesByType() {
        Map<String, Double> totals = new TreeMap<>();
        wireBytesByType.forEach((type, bytes) -> totals.put(type, bytes.sum()));
        return totals;
    }

    /** Returns how often all nodes together have done the operations that {@link #recordOperations} names. */
    public Map<String, Double> getOperationCountsByType() {
        return new TreeMap<>(operationCountsByType);
    }

    public void recordOperations(String type, int count) {
        operationCountsByType.merge(type, (double) count, Double::sum);
    }

    /** Sets the rate of both directions, in Mbit/s. */
    public void setLinkMegabits(MemberSet members, double megabits) {
        for (int member : members) {
            uplinks.get(member).setMegabits(megabits);
            downlinks.get(member).setMegabits(megabits);
        }
    }

    /** Adds {@code delayMillis} to each direction of the link of {@code member}. */
    public void setLinkDelayMillis(int member, int delayMillis) {
        linkDelayMillis[member] = delayMillis;
    }

    /** Drops a further {@code lossRate} of the packets that {@code member} sends, at random. */
    public void setExtraLossRate(int member, double lossRate) {
        extraLossRates[member] = lossRate;
    }

    /** Starts an upload from {@code member} to a host outside the cluster. */
    public CompetingFlow startCompetingFlow(int member) {
        CompetingFlow flow = new CompetingFlow(loop, uplinks.get(member), profile.roundTripMillis());
        loop.repeat(1, flow::sendPackets);
        return flow;
    }

    void recordWireBytes(String type, double byteCount) {
        wireBytesByType.computeIfAbsent(type, _ -> new DoubleAdder()).add(byteCount);
    }

    private static List<LinkQueue> createQueues(ResourceProfile profile, int count) {
        return Stream.generate(() -> new LinkQueue(profile)).limit(count).toList();
    }
}
