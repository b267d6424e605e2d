package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterDirectory.Manifest;
import org.balvane.auditlog.launcher.ClusterDirectory.Placement;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.node.monitoring.Health;

/** Starts, signals and probes the node processes of a cluster directory on this machine. Thread-safe. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(10);
    private static final int LOG_TAIL_LINE_COUNT = 5;

    private final ClusterDirectory directory;
    private final NodeLauncher launcher;
    private final List<String> jvmOptions;
    private final Map<NodeId, String> hostsByNode = new LinkedHashMap<>();

    /** The command line of a process that is still starting may lack its marker. */
    private final Map<NodeId, NodeProcess> launchedProcesses = new ConcurrentHashMap<>();

    private LocalCluster(ClusterDirectory directory, LaunchHooks hooks) throws IOException {
        this.directory = directory;
        this.launcher = new NodeLauncher(directory, hooks);
        Manifest manifest = directory.readManifest();
        this.jvmOptions = manifest.jvmOptions();
        for (Placement placement : manifest.placements()) {
            hostsByNode.put(placement.node(), placement.host());
        }
    }

    /** Opens a directory that {@link ClusterGenerator} wrote. */
    public static LocalCluster open(Path directory, LaunchHooks hooks) throws IOException {
        return new LocalCluster(new ClusterDirectory(directory), hooks);
    }

    /** Generates a cluster on free loopback ports, starts it and waits until every shard takes appends. */
    public static LocalCluster startNew(Path directory, int memberCount, int shardCount, LaunchHooks hooks)
            throws IOException, InterruptedException, TimeoutException {
        HostAssignment hosts = HostAssignment.createLoopback(memberCount, shardCount);
        ClusterGenerator.generate(directory, hosts, ClusterGenerator.findFreeBasePort(hosts), List.of(), List.of());
        LocalCluster cluster = open(directory, hooks);
        try {
            cluster.start(cluster.getNodes());
            cluster.waitUntilReady(cluster.getNodes(), START_TIMEOUT);
        } catch (IOException | InterruptedException | TimeoutException | RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Returns every node, by shard and then member. */
    public List<NodeId> getNodes() {
        return List.copyOf(hostsByNode.keySet());
    }

    public List<NodeId> selectNodes(Predicate<NodeId> predicate) {
        return hostsByNode.keySet().stream().filter(predicate).toList();
    }

    public String getHost(NodeId node) {
        return Optional.ofNullable(hostsByNode.get(node)).orElseThrow();
    }

    public Optional<Long> findPid(NodeId node) throws IOException {
        return findProcess(node).map(NodeProcess::getPid);
    }

    public NodeProbe getProbe(NodeId node) throws IOException {
        NodeSettings settings =
                NodeSettings.read(directory.getMember(node.member()).getNodeSettingsFile(node.shard()));
        String host = settings.httpHost().equals(NodeSettings.ALL_INTERFACES) ? getHost(node) : settings.httpHost();
        return new NodeProbe(host + ":" + settings.httpPort());
    }

    /** Starts {@code node} unless it runs, and does not wait for it. */
    public void launch(NodeId node) throws IOException {
        findOrLaunchProcess(node);
    }

    public void start(Collection<NodeId> nodes) throws IOException, InterruptedException, TimeoutException {
        start(nodes, (_, _) -> {});
    }

    /** Starts or resumes {@code nodes} and waits until each listens; {@code onProgress} gets each one that does, and their number. */
    public void start(Collection<NodeId> nodes, ObjIntConsumer<NodeId> onProgress)
            throws IOException, InterruptedException, TimeoutException {
        record Starting(NodeId node, NodeProcess process, NodeProbe probe, Instant deadline) {}
        resume(nodes);
        // A starting JVM uses more than one core. Starting hundreds at once would starve the shards that already run.
        int maxStartingCount = Math.max(4, Runtime.getRuntime().availableProcessors() / 2);
        Deque<NodeId> waiting = new ArrayDeque<>(nodes);
        List<Starting> starting = new ArrayList<>();
        while (!waiting.isEmpty() || !starting.isEmpty()) {
            while (!waiting.isEmpty() && starting.size() < maxStartingCount) {
                NodeId node = waiting.removeFirst();
                NodeProbe probe = getProbe(node);
                starting.add(new Starting(
                        node, findOrLaunchProcess(node), probe, Instant.now().plus(START_TIMEOUT)));
            }
            Thread.sleep(POLL_INTERVAL);
            for (Starting entry : List.copyOf(starting)) {
                long pid = entry.process().getPid();
                if (entry.probe()
                        .readHealth()
                        .filter(health -> health.pid() == pid)
                        .isPresent()) {
                    starting.remove(entry);
                    onProgress.accept(entry.node(), nodes.size() - waiting.size() - starting.size());
                } else if (entry.process().hasExited()) {
                    throw new IOException(entry.node() + " exited at start-up. " + describeLog(entry.node()));
                } else if (Instant.now().isAfter(entry.deadline())) {
                    throw new TimeoutException(entry.node() + " did not start. " + describeLog(entry.node()));
                }
            }
        }
    }

    /**
     * Waits until all of {@code nodes} take appends. Once a quorum of each shard does, the others get 10 s more.
     *
     * @return the reason of each node that is still not ready
     */
    public Map<NodeId, String> waitUntilReady(Collection<NodeId> nodes, Duration timeout)
            throws IOException, InterruptedException, TimeoutException {
        int quorum = GenesisFile.read(directory.getGenesisFile()).getNewest().getQuorum();
        Map<NodeId, NodeProbe> probes = new LinkedHashMap<>();
        for (NodeId node : nodes) {
            probes.put(node, getProbe(node));
        }
        Instant deadline = Instant.now().plus(timeout);
        Instant lastTimeWithoutQuorum = Instant.now();
        while (true) {
            Map<NodeId, String> reasons = new LinkedHashMap<>();
            probes.forEach((node, probe) -> {
                Optional<Health> health = probe.readHealth();
                if (health.filter(Health::ready).isEmpty()) {
                    reasons.put(node, health.map(Health::reason).orElse("it does not answer"));
                }
            });
            probes.keySet().retainAll(reasons.keySet());
            Map<Integer, Long> readyCounts = nodes.stream()
                    .filter(node -> !reasons.containsKey(node))
                    .collect(Collectors.groupingBy(NodeId::shard, Collectors.counting()));
            Optional<NodeId> blocked = reasons.keySet().stream()
                    .filter(node -> readyCounts.getOrDefault(node.shard(), 0L) < quorum)
                    .findFirst();
            Instant now = Instant.now();
            if (blocked.isPresent()) {
                lastTimeWithoutQuorum = now;
                if (now.isAfter(deadline)) {
                    throw new TimeoutException(blocked.get() + " is not ready after " + timeout.toSeconds() + " s: "
                            + reasons.get(blocked.get()) + ". " + describeLog(blocked.get()));
                }
            } else if (reasons.isEmpty() || now.isAfter(lastTimeWithoutQuorum.plus(STRAGGLER_TIMEOUT))) {
                return reasons;
            }
            Thread.sleep(POLL_INTERVAL.multipliedBy(4));
        }
    }

    /** Sends SIGTERM, so that leaders hand over, and SIGKILL to a node that still runs after 20 s. */
    public void stop(Collection<NodeId> nodes) throws IOException, InterruptedException {
        stop(nodes, STOP_TIMEOUT);
    }

    /** Returns false if a node had to be killed, because it still ran after {@code timeout}. */
    public boolean stop(Collection<NodeId> nodes, Duration timeout) throws IOException, InterruptedException {
        List<NodeProcess> processes = findProcesses(nodes);
        NodeProcess.sendSignal(processes, "TERM");
        NodeProcess.sendSignal(processes, "CONT");
        List<NodeProcess> remaining = waitForExit(processes, timeout);
        killProcesses(remaining);
        return remaining.isEmpty();
    }

    /** Sends SIGKILL to all of {@code nodes} at once and waits until they have exited. */
    public void kill(Collection<NodeId> nodes) throws IOException, InterruptedException {
        killProcesses(findProcesses(nodes));
    }

    public void pause(Collection<NodeId> nodes) throws IOException, InterruptedException {
        NodeProcess.sendSignal(findProcesses(nodes), "STOP");
    }

    public void resume(Collection<NodeId> nodes) throws IOException, InterruptedException {
        NodeProcess.sendSignal(findProcesses(nodes), "CONT");
    }

    /** Kills every node. */
    @Override
    public void close() throws IOException {
        try {
            kill(getNodes());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Optional<NodeProcess> findProcess(NodeId node) throws IOException {
        NodeProcess launched = launchedProcesses.get(node);
        return launched != null && !launched.hasExited()
                ? Optional.of(launched)
                : NodeProcess.find(directory.getMember(node.member()).getNodeDirectory(node.shard()));
    }

    private List<NodeProcess> findProcesses(Collection<NodeId> nodes) throws IOException {
        List<NodeProcess> processes = new ArrayList<>();
        for (NodeId node : nodes) {
            findProcess(node).ifPresent(processes::add);
        }
        return processes;
    }

    /** Locks the directory, because of two concurrent launches the process file could name the one that fails. */
    private NodeProcess findOrLaunchProcess(NodeId node) throws IOException {
        synchronized (LocalCluster.class) {
            try (FileChannel lockFile = FileChannel.open(
                    directory.path().resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lockFile.lock();
                Optional<NodeProcess> running = findProcess(node);
                if (running.isPresent()) {
                    return running.get();
                }
                int hostNodeCount = selectNodes(other -> getHost(other).equals(getHost(node)))
                        .size();
                NodeProcess process = launcher.launch(node, hostNodeCount, jvmOptions);
                launchedProcesses.put(node, process);
                return process;
            }
        }
    }

    private static void killProcesses(List<NodeProcess> processes) throws IOException, InterruptedException {
        NodeProcess.sendSignal(processes, "KILL");
        List<NodeProcess> remaining = waitForExit(processes, STOP_TIMEOUT);
        if (!remaining.isEmpty()) {
            throw new IOException("process " + remaining.getFirst().getPid() + " did not exit after SIGKILL");
        }
    }

    /** Returns the processes that still run after the timeout. */
    private static List<NodeProcess> waitForExit(List<NodeProcess> processes, Duration timeout)
            throws InterruptedException {
        Instant deadline = Instant.now().plus(timeout);
        List<NodeProcess> remaining = new ArrayList<>(processes);
        while (!remaining.isEmpty() && Instant.now().isBefore(deadline)) {
            Thread.sleep(POLL_INTERVAL);
            remaining.removeIf(NodeProcess::hasExited);
        }
        return remaining;
    }

    private String describeLog(NodeId node) throws IOException {
        Path logFile = directory.getMember(node.member()).getLogFile(node.shard());
        List<String> lines = Files.exists(logFile) ? Files.readAllLines(logFile) : List.of();
        return logFile + " ends with:\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    }
}
