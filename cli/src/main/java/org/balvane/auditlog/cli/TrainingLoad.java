package org.balvane.auditlog.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeProbe;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.datagram.DatagramTransport;

/**
 * The clients and the network of the nodes that {@link CacheTraining} runs. It prints the nodes' settings files, and exits
 * when they have done enough. It is a process of its own, since a node would wait for the classes of any other code that
 * its profiles name (journal/warm-start.md).
 */
public final class TrainingLoad {
    private static final int MEMBER_COUNT = 10;
    private static final int ENTRIES_PER_SECOND = 1500;

    /** The nodes' calls add up. A count instead of a duration gives the same profiles on a busy machine. */
    private static final int BLOCK_COUNT = 200;

    private static final Duration TIMEOUT = Duration.ofSeconds(45);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final String LISTEN_HOST = "127.0.0.2";

    private final LocalCluster cluster;
    private final PrintStream settingsFiles;
    private final NodeProbe probe;
    private final Instant deadline = Instant.now().plus(TIMEOUT);

    private TrainingLoad(LocalCluster cluster, PrintStream settingsFiles) throws IOException {
        this.settingsFiles = settingsFiles;
        this.cluster = cluster;
        this.probe = cluster.getProbe(cluster.getNodes().getFirst());
    }

    /** The caller deletes the temporary directory. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        // Otherwise the threads of the load would keep this process, its nodes and the build running.
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            System.err.println("auditlog: the training of the node's cache failed: " + failure);
            Runtime.getRuntime().exit(ExitCode.UNAVAILABLE);
        });
        PrintStream settingsFiles = System.out;
        // The commands print their results.
        System.setOut(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
        new TrainingLoad(LocalCluster.open(generateCluster(), LaunchHooks.NONE), settingsFiles).run();
        System.exit(ExitCode.SUCCESS);
    }

    /** Compiled code is discarded when it first takes a branch that its profile lacks, so the run has the usual faults. */
    private void run() throws IOException, InterruptedException {
        IntStream.range(0, MEMBER_COUNT - 1).forEach(this::startNode);
        Thread.ofPlatform()
                .daemon()
                .start(() -> CacheTraining.runCommand(
                        "bench",
                        "--directory=" + cluster.getDirectory().path(),
                        "--rate=" + ENTRIES_PER_SECOND,
                        "--duration=" + 2 * TIMEOUT.toSeconds()));
        waitForHeight(BLOCK_COUNT / 4);
        startNode(MEMBER_COUNT - 1);
        waitForHeight(BLOCK_COUNT / 2);
        requestHandover();
        waitForHeight(3 * BLOCK_COUNT / 4);
        requestHandover();
        waitForHeight(BLOCK_COUNT);
    }

    private void startNode(int member) {
        settingsFiles.println(cluster.getDirectory().getMember(member).getNodeSettingsFile(0));
    }

    private void requestHandover() {
        probe.readHealth()
                .filter(health -> health.leader() >= 0)
                .map(health -> cluster.getDirectory().getMember(health.leader()).getOperatorFile())
                .ifPresent(file -> Thread.ofPlatform()
                        .daemon()
                        .start(() -> CacheTraining.runCommand("handover", "--client", file)));
    }

    /** Also returns after {@link #TIMEOUT}: a shorter training only makes the cache less useful. */
    private void waitForHeight(int height) throws InterruptedException {
        while (readHeight() < height && Instant.now().isBefore(deadline)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static Path generateCluster() throws IOException {
        Path directory = Files.createTempDirectory("auditlog-training-");
        HostAssignment hosts = HostAssignment.createLoopback(MEMBER_COUNT, 1);
        // Codes every block, as a large shard does, and seals a few segments.
        List<String> settings =
                new ArrayList<>(List.of("tuning.max_uncoded_fan_out_bytes = 0", "segment_bytes = " + (4 << 20)));
        if (DatagramTransport.isSupported()) {
            settings.add("listen_host = '" + LISTEN_HOST + "'");
        }
        ClusterGenerator.generate(directory, hosts, ClusterGenerator.findFreeBasePort(hosts), settings, List.of());
        if (DatagramTransport.isSupported()) {
            Path genesisFile = new ClusterDirectory(directory).getGenesisFile();
            for (Member member : GenesisFile.read(genesisFile).getNewest().members()) {
                InetSocketAddress address =
                        Sockets.resolveAddress(member.addresses().getFirst());
                LossyRelay.start(address, new InetSocketAddress(LISTEN_HOST, address.getPort()));
            }
        }
        return directory;
    }

    /** Returns 0 until the node answers. */
    private double readHeight() {
        try {
            return probe.readMetricValues().getOrDefault("auditlog_height", 0.0);
        } catch (IOException _) {
            return 0;
        }
    }
}
