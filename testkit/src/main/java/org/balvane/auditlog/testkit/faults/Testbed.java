package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.loadgen.ClientPool;
import org.balvane.auditlog.loadgen.HistoryWriter;
import org.balvane.auditlog.testkit.faults.Schedule.Facility;
import org.balvane.auditlog.testkit.faults.network.BulkFlow;
import org.balvane.auditlog.testkit.faults.network.VirtualNetwork;
import org.balvane.auditlog.testkit.faults.probe.Observer;
import org.balvane.auditlog.testkit.faults.system.Shim;
import org.balvane.auditlog.testkit.liar.LyingNodeMain;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.jspecify.annotations.Nullable;

/** A new cluster, its clients, and the facilities that a schedule's steps act on. */
final class Testbed implements AutoCloseable {
    private static final int CLIENT_THREAD_COUNT = 2;

    final Schedule schedule;
    final MemberSet all;
    final LocalCluster cluster;
    final ClusterDirectory directory;
    final ConfigurationChain chain;
    final HistoryWriter history;
    final FaultState state;
    final FaultInjector injector;
    final Observer observer;
    final ClientPool clients;
    final List<BulkFlow> flows = new ArrayList<>();
    /** The metrics of each node at the last {@code mark} step. */
    final Map<NodeId, Map<String, Double>> markedMetrics = new HashMap<>();

    private final PrintWriter output;
    private final long startNanos = System.nanoTime();
    private final Map<String, MemberSet> namedMembers = new HashMap<>();
    private final @Nullable VirtualNetwork network;
    private final @Nullable Shim shim;
    private @Nullable ProgressMark mark;

    /** Generates the cluster in the empty directory {@code path}, and starts no node. */
    Testbed(Schedule schedule, Path path, PrintWriter output)
            throws IOException, CertificateException, InterruptedException {
        this.schedule = schedule;
        this.output = output;
        int memberCount = schedule.memberCount;
        all = MemberSet.ofAll(memberCount);
        boolean hasNetwork = schedule.facilities.contains(Facility.NETWORK);
        generateCluster(schedule, path, hasNetwork);
        directory = new ClusterDirectory(path);
        network = hasNetwork ? VirtualNetwork.start(schedule.profile, memberCount, schedule.shardCount) : null;
        shim = schedule.facilities.contains(Facility.SHIM)
                ? new Shim(directory.path().resolve("shim"), memberCount)
                : null;
        cluster = LocalCluster.open(path, new Hooks());

        chain = GenesisFile.read(directory.getGenesisFile());
        history = new HistoryWriter(getHistoryFile(), chain.getGenesisHash());
        state = new FaultState(all, history::write, () -> history.readClockMicros() / 1000);
        injector = new FaultInjector(cluster, state, directory.path());
        if (schedule.facilities.contains(Facility.DISK_IMAGES)) {
            injector.changeImages(all, image -> image.create(schedule.diskMebibytes));
        }
        observer = new Observer(directory, chain);
        clients = new ClientPool(directory, all, ClientOptions.DEFAULT, CLIENT_THREAD_COUNT);
    }

    VirtualNetwork getNetwork() {
        return Objects.requireNonNull(network);
    }

    Shim getShim() {
        return Objects.requireNonNull(shim);
    }

    ProgressMark getMark() {
        return Objects.requireNonNull(mark);
    }

    void markProgress() throws IOException {
        mark = ProgressMark.fetch(this);
    }

    Path getHistoryFile() {
        return directory.path().resolve("history.jsonl");
    }

    /** Runs {@code action}, and names the periods during and after it. */
    void runChange(String cause, Schedule.Action action) throws Exception {
        history.write(new Event.Period(state.readClockMillis(), "(running) " + cause));
        action.run(this);
        history.write(new Event.Period(state.readClockMillis(), cause));
    }

    List<NodeId> getNodes(MemberSet members) {
        return injector.getNodes(members);
    }

    void nameMembers(String name, MemberSet members) {
        namedMembers.put(name, members);
        printProgress("  " + name + " = " + members);
    }

    MemberSet getNamedMembers(String name) {
        return Objects.requireNonNull(namedMembers.get(name));
    }

    /** Returns the status of the honest node that has the newest checkpoint of {@code shard}. */
    NodeStatus fetchStatus(int shard) throws IOException {
        MemberSet responsive = state.getResponsive();
        return observer.fetchNewestStatus(
                cluster.selectNodes(node -> node.shard() == shard && responsive.contains(node.member())));
    }

    BlockHeader fetchHeader(int shard) throws IOException {
        return Objects.requireNonNull(fetchStatus(shard).checkpoint()).header();
    }

    /** The load average tells a starved machine from a slow protocol. */
    void printProgress(String text) {
        output.printf(
                "%tT %6.1f s  load %3.0f  %s%n",
                System.currentTimeMillis(),
                (System.nanoTime() - startNanos) / 1e9,
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
                text);
        output.flush();
    }

    @Override
    public void close() throws IOException {
        try (cluster;
                history;
                observer) {
            clients.close();
        }
    }

    private static void generateCluster(Schedule schedule, Path path, boolean hasNetwork) throws IOException {
        List<String> settings = new ArrayList<>(schedule.nodeSettings);
        List<String> hostLines = List.of(HostAssignment.LOOPBACK_HOST);
        if (hasNetwork) {
            settings.add("http_host = '0.0.0.0'");
            hostLines = IntStream.range(0, schedule.memberCount)
                    .mapToObj(member -> VirtualNetwork.getAddress(member) + " " + member)
                    .toList();
        }
        HostAssignment hosts = new HostAssignment(hostLines, schedule.memberCount, schedule.shardCount);
        // The launcher would give a node that is alone in its namespace all cores of the machine.
        int coreCount =
                Math.max(1, Runtime.getRuntime().availableProcessors() / (schedule.memberCount * schedule.shardCount));
        ClusterGenerator.generate(
                path,
                hosts,
                schedule.basePort == null ? ClusterGenerator.findFreeBasePort(hosts) : schedule.basePort,
                settings,
                List.of("-XX:ActiveProcessorCount=" + coreCount));
    }

    private final class Hooks implements LaunchHooks {
        @Override
        public List<String> getCommandPrefix(NodeId node) {
            List<String> prefix = new ArrayList<>();
            if (network != null) {
                prefix.addAll(VirtualNetwork.getCommandPrefix(node.member()));
            }
            if (shim != null) {
                prefix.addAll(shim.getCommandPrefix(node.member()));
            }
            return prefix;
        }

        @Override
        public String getMainClass(NodeId node) {
            return schedule.facilities.contains(Facility.LYING_NODES)
                    ? LyingNodeMain.class.getName()
                    : LaunchHooks.super.getMainClass(node);
        }
    }
}
