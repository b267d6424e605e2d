package org.balvane.auditlog.testkit.faults.network;

import static org.balvane.auditlog.testkit.faults.system.Programs.runProgram;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.faults.system.Sandbox;
import org.jspecify.annotations.Nullable;

/**
 * One network namespace per member, joined by a user-space switch that delays and drops IP packets. The caller's own
 * namespace, the hub, reaches every member without delay, loss or partitions. It lasts until the {@link Sandbox} ends.
 */
public final class VirtualNetwork {
    private static final Path NAMESPACE_DIRECTORY = Path.of("/run/netns");
    private static final int SUBNET = 198 << 24 | 18 << 16;
    private static final int PORTS_PER_THREAD = 6;

    /**
     * Counts of segments between members, and how late the switch delivered them. Lateness of more than a few
     * milliseconds means that the machine, not the profile, determined the delay.
     */
    public record Statistics(
            long segmentCount, long lostCount, long overflowCount, double latenessP99Ms, double latenessMaxMs) {}

    final LongAdder segmentCount = new LongAdder();
    final LongAdder lostCount = new LongAdder();
    final LongAdder overflowCount = new LongAdder();

    private final LinkProfile profile;
    private final int memberCount;
    private final int nodesPerMember;
    /** The members' ports, then the hub's. */
    private final List<Port> ports = new ArrayList<>();

    private final List<Recorder> latenessRecorders = new ArrayList<>();
    private volatile double lossRate;

    private VirtualNetwork(LinkProfile profile, int memberCount, int nodesPerMember) {
        this.profile = profile;
        this.memberCount = memberCount;
        this.nodesPerMember = nodesPerMember;
        this.lossRate = profile.lossRate;
    }

    public static VirtualNetwork start(LinkProfile profile, int memberCount, int nodesPerMember) throws IOException {
        if (!Sandbox.isActive()) {
            throw new IllegalStateException("a virtual network can only be created inside a sandbox");
        }
        runProgram("mount", "-t", "tmpfs", "namespaces", Files.createDirectories(NAMESPACE_DIRECTORY));
        VirtualNetwork network = new VirtualNetwork(profile, memberCount, nodesPerMember);
        for (int index = 0; index <= memberCount; index++) {
            network.addPort(index);
        }
        network.healLinks();
        for (int first = 0; first < memberCount; first += PORTS_PER_THREAD) {
            network.startForwarder(first, Math.min(memberCount, first + PORTS_PER_THREAD));
        }
        network.startForwarder(memberCount, memberCount + 1);
        return network;
    }

    public static String getAddress(int member) {
        return "198.18.0." + (member + 1);
    }

    /** Returns the words that run a command in the namespace of {@code member}. */
    public static List<String> getCommandPrefix(int member) {
        return List.of("nsenter", "--net=" + NAMESPACE_DIRECTORY.resolve(getName(member)));
    }

    /** Drops every packet from a member of {@code sources} to a member of {@code destinations}. */
    public void blockLinks(MemberSet sources, MemberSet destinations) {
        for (int source : sources) {
            Port port = ports.get(source);
            port.blockedDestinations = port.blockedDestinations.union(destinations);
        }
    }

    /** Limits the rate of each direction of a member's link, and adds {@code extraDelay} to each. */
    public void degradeLink(int member, double megabitsPerSecond, Duration extraDelay) {
        ports.get(member).megabitsPerSecond = megabitsPerSecond;
        ports.get(member).extraDelayNanos = extraDelay.toNanos();
    }

    /** Undoes {@link #blockLinks} and {@link #degradeLink}. */
    public void healLinks() {
        for (Port port : ports) {
            port.blockedDestinations = MemberSet.EMPTY;
            degradeLink(port.index, (double) profile.megabitsPerNode * nodesPerMember, Duration.ZERO);
        }
    }

    public void setLossRate(double lossRate) {
        this.lossRate = lossRate;
    }

    /** Returns the statistics since the previous call. */
    public Statistics takeStatistics() {
        Histogram lateness = new Histogram(2);
        latenessRecorders.forEach(recorder -> lateness.add(recorder.getIntervalHistogram()));
        return new Statistics(
                segmentCount.sumThenReset(),
                lostCount.sumThenReset(),
                overflowCount.sumThenReset(),
                lateness.getValueAtPercentile(99) / 1000.0,
                lateness.getMaxValue() / 1000.0);
    }

    double getLossRate() {
        return lossRate;
    }

    long getDelayNanos(Port source, Port destination) {
        return profile.getDelayNanos(source.index, destination.index)
                + source.extraDelayNanos
                + destination.extraDelayNanos;
    }

    boolean isHub(Port port) {
        return port.index == memberCount;
    }

    @Nullable
    Port findPort(int address) {
        int index = address - SUBNET - 1;
        return index >= 0 && index < ports.size() ? ports.get(index) : null;
    }

    private static String getName(int member) {
        return "member-" + member;
    }

    private void addPort(int index) throws IOException {
        String name = index == memberCount ? "hub" : getName(index);
        ports.add(new Port(index, name));
        List<String> ip = new ArrayList<>(List.of("ip"));
        if (index < memberCount) {
            runProgram("ip", "netns", "add", name);
            runProgram("ip", "link", "set", name, "netns", name);
            ip.addAll(0, getCommandPrefix(index));
        }
        Path batch = Files.writeString(NAMESPACE_DIRECTORY.resolve(".batch"), """
                link set lo up
                address add %s/24 dev %s
                link set %2$s txqueuelen 10000 up
                """.formatted(getAddress(index), name));
        ip.addAll(List.of("-batch", batch.toString()));
        runProgram(ip.toArray());
        Files.delete(batch);
    }

    private void startForwarder(int firstPort, int endPort) {
        Recorder recorder = new Recorder(2);
        latenessRecorders.add(recorder);
        Thread.ofPlatform()
                .daemon()
                .name("switch-" + firstPort)
                .start(new Forwarder(this, ports.subList(firstPort, endPort), recorder));
    }
}
