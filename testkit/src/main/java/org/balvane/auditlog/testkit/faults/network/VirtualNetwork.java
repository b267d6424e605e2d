package org.balvane.auditlog.testkit.faults.network;

import static org.balvane.auditlog.testkit.faults.system.Programs.runProgram;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.faults.system.Libc;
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
    private static final String CLONE_NAME = "clone";
    private static final Clone NO_CLONE = new Clone(0, MemberSet.EMPTY);

    private record Clone(int member, MemberSet peers) {}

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
    /** The members' ports, the hub's and the clone's. */
    private final List<Port> ports = new ArrayList<>();

    private final List<Recorder> latenessRecorders = new ArrayList<>();
    private volatile double lossRate;
    private volatile Clone clone = NO_CLONE;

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
        for (int index = 0; index < memberCount; index++) {
            network.addNamespace(getName(index));
            assignAddress(getCommandPrefix(index), getName(index), index);
        }
        network.ports.add(new Port(memberCount, "hub"));
        assignAddress(List.of(), "hub", memberCount);
        network.addNamespace(CLONE_NAME);
        network.healLinks();
        for (int first = 0; first < memberCount; first += PORTS_PER_THREAD) {
            network.startForwarder(first, Math.min(memberCount, first + PORTS_PER_THREAD));
        }
        network.startForwarder(memberCount, memberCount + 2);
        return network;
    }

    public static String getAddress(int member) {
        return "198.18.0." + (member + 1);
    }

    /** Returns the words that run a command in the namespace of {@code member}. */
    public static List<String> getCommandPrefix(int member) {
        return getEntryCommand(getName(member));
    }

    public static List<String> getCloneCommandPrefix() {
        return getEntryCommand(CLONE_NAME);
    }

    /** Gives a spare namespace the address of {@code member}. Only {@code peers} reach it, and they lose the original. */
    public void attachClone(int member, MemberSet peers) throws IOException {
        assignAddress(getCloneCommandPrefix(), CLONE_NAME, member);
        clone = new Clone(member, peers);
    }

    public void detachClone() {
        clone = NO_CLONE;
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

    /** Runs {@code task} on a new thread in the namespace of {@code member}. The sockets that it creates stay there. */
    static <T> T callInNamespace(int member, Callable<T> task) throws InterruptedException, ExecutionException {
        FutureTask<T> future = new FutureTask<>(() -> {
            Libc.enterNetworkNamespace(NAMESPACE_DIRECTORY.resolve(getName(member)));
            return task.call();
        });
        Thread.ofPlatform().start(future);
        return future.get();
    }

    double getLossRate() {
        return lossRate;
    }

    long getDelayNanos(Port source, Port destination) {
        Port from = findOriginal(source, clone);
        Port to = findOriginal(destination, clone);
        return profile.getDelayNanos(from.index, to.index) + from.extraDelayNanos + to.extraDelayNanos;
    }

    boolean isHub(Port port) {
        return port.index == memberCount;
    }

    /** Returns the port at which a packet from {@code source} to {@code address} arrives, or null if it is dropped. */
    @Nullable
    Port findRoute(Port source, int address) {
        int index = address - SUBNET - 1;
        Clone current = clone;
        Port original = findOriginal(source, current);
        if (index < 0 || index > memberCount || original.blockedDestinations.contains(index)) {
            return null;
        }
        boolean isFromClone = source.index > memberCount;
        if (isFromClone
                != (original.index == current.member() && current.peers().contains(index))) {
            return null;
        }
        return index == current.member() && current.peers().contains(source.index) ? ports.getLast() : ports.get(index);
    }

    private Port findOriginal(Port port, Clone current) {
        return port.index > memberCount ? ports.get(current.member()) : port;
    }

    /** Returns the name of the namespace of {@code member}, and of its device. */
    public static String getName(int member) {
        return "member-" + member;
    }

    private static List<String> getEntryCommand(String namespace) {
        return List.of("nsenter", "--net=" + NAMESPACE_DIRECTORY.resolve(namespace));
    }

    /** Creates a namespace that holds a TUN device of the same name. */
    private void addNamespace(String name) throws IOException {
        ports.add(new Port(ports.size(), name));
        runProgram("ip", "netns", "add", name);
        runProgram("ip", "link", "set", name, "netns", name);
    }

    private static void assignAddress(List<String> commandPrefix, String device, int index) throws IOException {
        Path batch = Files.writeString(NAMESPACE_DIRECTORY.resolve(".batch"), """
                link set lo up
                address flush dev %2$s
                address add %1$s/24 dev %2$s
                link set %2$s txqueuelen 10000 up
                """.formatted(getAddress(index), device));
        runProgram(Stream.concat(commandPrefix.stream(), Stream.of("ip", "-batch", batch))
                .toArray());
        Files.delete(batch);
    }

    private void startForwarder(int firstPort, int endPort) {
        Recorder recorder = new Recorder(2);
        latenessRecorders.add(recorder);
        Thread.ofPlatform()
                .daemon()
                .name("switch-" + firstPort)
                .start(new Forwarder(this, ports.subList(firstPort, endPort), profile.passNanos, recorder));
    }
}
