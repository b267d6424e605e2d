package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repair, backfill, archiving and pruning in a cluster of four processes with small segments. */
final class StoredHistoryIT {
    private static final int ENTRY_COUNT = 1500;
    private static final int SEED = 1;
    private static final NodeId SUBJECT = new NodeId(3, 0);

    private final List<Receipt> receipts = new ArrayList<>();
    private final Random random = new Random(SEED);
    private LocalCluster cluster;
    private AuditLogClient client;
    private Path genesis;

    @TempDir
    Path root;

    @BeforeEach
    void startCluster() throws Exception {
        HostAssignment hosts = HostAssignment.createLoopback(4, 1);
        ClusterGenerator.generate(
                root.resolve("cluster"),
                hosts,
                ClusterGenerator.findFreeBasePort(hosts),
                List.of("segment_bytes = 200000", "tuning.snapshot_lag_blocks = 16"),
                List.of());
        cluster = LocalCluster.open(root.resolve("cluster"), LaunchHooks.NONE);
        genesis = cluster.getDirectory().getGenesisFile();
        startNodes(cluster.getNodes());
        client = PlaintextClients.openClient(cluster.getDirectory().getMember(0).getClientFile());
        appendEntries(ENTRY_COUNT);
        for (NodeId node : cluster.getNodes()) {
            waitUntil(
                    node + " has every entry",
                    () -> cluster.getProbe(node).readMetrics().contains("auditlog_tree_size " + ENTRY_COUNT));
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        client.close();
    }

    @Test
    void scrubbingFindsAFlippedBitAndPeersRepairIt() throws Exception {
        Path segment = listSegments(SUBJECT).get(1).path();
        byte[] damaged = Files.readAllBytes(segment);
        damaged[damaged.length / 2] ^= 1;
        Files.write(segment, damaged);

        waitUntil("the segment is replaced", () -> !Arrays.equals(Files.readAllBytes(segment), damaged));
        assertThat(cluster.getDirectory().getMember(SUBJECT.member()).getLogFile(0))
                .content()
                .contains(segment.getFileName() + " is damaged");
        assertCompleteLog(SUBJECT);
    }

    @Test
    void aWipedNodeStartsFromASnapshotAndFetchesTheRest() throws Exception {
        wipe(SUBJECT);
        // One block per entry: a short log arrives in the first range of headers, before the node asks for a snapshot.
        appendEntries(300, 1);
        startNodes(List.of(SUBJECT));

        waitUntil(
                "the oldest segment is fetched",
                () -> listSegments(SUBJECT).stream().anyMatch(file -> file.firstHeight() == 1));
        // The node logs a fetch after it has published the segment.
        Path logFile = cluster.getDirectory().getMember(SUBJECT.member()).getLogFile(0);
        waitUntil("the fetch is logged", () -> Files.readString(logFile).contains("Fetched heights"));
        assertCompleteLog(SUBJECT);
    }

    @Test
    void aPrunedShardStillProvesOldEntriesAndAcceptsANewNode() throws Exception {
        for (NodeId node : cluster.getNodes()) {
            Path archive = root.resolve("archive-" + node.member());
            Object[] prune = {"prune", "--genesis", genesis, "--archive", archive, "--before-index", 1000, getData(node)
            };
            Auditlog.run(prune).expectExitCode(1);
            assertThat(SegmentFiles.listPruned(getData(node))).isEmpty();

            assertThat(Auditlog.runSuccessfully("archive", "--genesis", genesis, "--archive", archive, getData(node)))
                    .contains("every entry before index " + ENTRY_COUNT);
            long bytesBefore = measureBytes(getData(node));
            Auditlog.runSuccessfully(prune);
            assertThat(measureBytes(getData(node))).isLessThan(bytesBefore - 600_000);
        }
        NodeId home = new NodeId(0, 0);
        assertThat(readEntries(home, 0).errors()).containsIgnoringCase("pruned");
        Receipt old = receipts.get(5);
        assertThat(client.proveInclusion(0, old.index(), old.leaf())
                        .certified()
                        .checkpoint()
                        .treeSize())
                .isEqualTo(ENTRY_COUNT);
        assertResubmissionFindsPrunedEntry();

        wipe(SUBJECT);
        startNodes(List.of(SUBJECT));
        cluster.kill(List.of(new NodeId(2, 0)));
        appendEntries(100);
        waitUntil(
                "the new node holds what is not pruned",
                () -> listSegments(SUBJECT).stream()
                        .anyMatch(file -> file.range().firstIndex() <= 1000));
        assertThat(readEntries(SUBJECT, 0).expectExitCode(3).errors()).contains("does not hold index 0");
        assertThat(listSegments(home).getFirst().range().firstIndex()).isPositive();

        cluster.stop(cluster.getNodes());
        Auditlog.run("verify", "log", "--genesis", genesis, getData(home)).expectExitCode(1);
        Auditlog.runSuccessfully("verify", "log", "--genesis", genesis, root.resolve("archive-0"), getData(SUBJECT));
    }

    @Test
    void archivesToS3AndPrunesOnlyWhatReadsBackIntact() throws Exception {
        try (SeaweedServer server = new SeaweedServer(root.resolve("seaweedfs"))) {
            Path settings = server.writeSettings(SeaweedServer.SECRET_KEY);
            Path data = getData(SUBJECT);
            assertThat(runOnS3("archive", server.writeSettings("wrong-secret"), data)
                            .expectExitCode(2)
                            .errors())
                    .contains("403")
                    .doesNotContain("wrong-secret");
            assertThat(runOnS3("archive", settings, data).expectExitCode(0).output())
                    .contains("every entry before index " + ENTRY_COUNT);
            assertThat(runOnS3("archive", settings, data).expectExitCode(0).output())
                    .contains("archived 0 segments");

            SegmentFile third = listSegments(SUBJECT).get(2);
            String key = "member 3/" + Archive.getKey(0, third.range());
            byte[] original = Files.readAllBytes(third.path());
            byte[] damaged = original.clone();
            damaged[damaged.length / 2] ^= 1;
            server.writeObject(key, damaged);
            String future = "--before-time=" + Instant.now().plusSeconds(3600);
            assertThat(runOnS3("prune", settings, future, data)
                            .expectExitCode(1)
                            .errors())
                    .contains("is invalid");
            assertThat(listSegments(SUBJECT).getFirst()).isEqualTo(third);

            server.writeObject(key, original);
            runOnS3("prune", settings, future, data).expectExitCode(0);
            assertThat(listSegments(SUBJECT)).isEmpty();
            assertThat(LookupOutput.parse(runOnS3("lookup", settings, "--key="))
                            .expectOmissions()
                            .matches())
                    .hasSize(ENTRY_COUNT);
            Path member = cluster.getDirectory().getMember(SUBJECT.member()).path();
            assertThat(runOnS3("expire", settings, "--directory", member, "--shard=0", "--before-index=700", "--delete")
                            .expectExitCode(0)
                            .output())
                    .contains("expired by member-3");
            runOnS3("download", settings, root.resolve("copy")).expectExitCode(0);
            assertThat(Auditlog.runSuccessfully("verify", "log", "--genesis", genesis, root.resolve("copy")))
                    .containsPattern("1,?500")
                    .contains("expired by member-3");

            server.close();
            runOnS3("archive", settings, data).expectExitCode(3);
        }
    }

    /** Submits the first entry again under its sequence number, as a producer does that lost its receipt. */
    private void assertResubmissionFindsPrunedEntry() throws Exception {
        client.close();
        client = PlaintextClients.openClient(cluster.getDirectory().getMember(0).getClientFile());
        byte[] data = new byte[1000];
        new Random(SEED).nextBytes(data);
        try (ProducerStream stream = client.lockStream(receipts.getFirst().leaf().producer().stream())) {
            Producer producer = stream.openProducer(
                    0, new ProducerState(0, receipts.getFirst().leaf().previousLeafHash()));
            SavedEntry saved =
                    producer.append(0, new Entry(Bytes.EMPTY, Bytes.wrap(data))).get(1, TimeUnit.MINUTES);
            assertThat(saved.getReceipt().index()).isZero();
            assertThat(saved.getReceipt().certified().checkpoint().treeSize()).isEqualTo(ENTRY_COUNT);
            assertThat(producer.append(1, new Entry(Bytes.EMPTY, Bytes.fromUtf8("other bytes"))))
                    .failsWithin(1, TimeUnit.MINUTES)
                    .withThrowableThat()
                    .withMessageContaining("the log holds another entry");
        }
    }

    private Auditlog.Result runOnS3(String command, Path settings, Object... arguments) throws Exception {
        String location = "s3://" + SeaweedServer.BUCKET + "/member 3";
        return Auditlog.run(Stream.concat(
                        Stream.of(command, "--genesis", genesis, "--archive", location, "--s3-config", settings),
                        Stream.of(arguments))
                .toArray());
    }

    private void appendEntries(int count) throws Exception {
        appendEntries(count, 50);
    }

    private void appendEntries(int count, int batchSize) throws Exception {
        for (int batch = 0; batch < count / batchSize; batch++) {
            List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
            for (int i = 0; i < batchSize; i++) {
                byte[] data = new byte[1000];
                random.nextBytes(data);
                results.add(client.append(new Entry(Bytes.EMPTY, Bytes.wrap(data))));
            }
            for (CompletableFuture<SavedEntry> result : results) {
                receipts.add(result.get(1, TimeUnit.MINUTES).getReceipt());
            }
        }
    }

    private Auditlog.Result readEntries(NodeId node, long firstIndex) throws Exception {
        Path clientFile = cluster.getDirectory().getMember(0).getClientFile();
        return Auditlog.run(
                "read", "--client", clientFile, "--shard", 0, "--node", node.member(), "--from", firstIndex);
    }

    private void assertCompleteLog(NodeId node) throws Exception {
        assertThat(readEntries(node, 0).expectExitCode(0).output())
                .hasLineCount(receipts.size())
                .isEqualTo(readEntries(new NodeId(0, 0), 0).output());
        cluster.stop(List.of(node));
        Auditlog.runSuccessfully("verify", "log", "--genesis", genesis, "--all-signatures", getData(node));
    }

    private void startNodes(List<NodeId> nodes) throws Exception {
        cluster.start(nodes);
        assertThat(cluster.waitUntilReady(nodes, Duration.ofMinutes(1))).isEmpty();
    }

    private void wipe(NodeId node) throws Exception {
        cluster.kill(List.of(node));
        ClusterGenerator.deleteTree(getData(node));
    }

    private Path getData(NodeId node) {
        return cluster.getDirectory().getMember(node.member()).getDataDirectory(0);
    }

    private List<SegmentFile> listSegments(NodeId node) throws IOException {
        return DataDirectory.open(getData(node)).listSealedSegments();
    }

    private static long measureBytes(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        }
    }
}
