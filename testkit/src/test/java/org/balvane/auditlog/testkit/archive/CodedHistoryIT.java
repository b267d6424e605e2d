package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.proof.ShardLog;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Seven processes code their history. Any 3 fragments rebuild a range, so the margin is one lost disk beside two liars. */
final class CodedHistoryIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int BATCH_COUNT = 3;
    private static final int BATCH_ENTRY_COUNT = 700;
    private static final int ENTRY_COUNT = BATCH_COUNT * BATCH_ENTRY_COUNT;

    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private final Random random = new Random(1);

    @BeforeEach
    void startCluster() throws Exception {
        Path path = directory.resolve("cluster");
        runSuccessfully(
                "cluster", "up", "--directory", path, "--members=7", "--full-copy-period=2s", "--range-bytes=200000");
        cluster = LocalCluster.open(path, LaunchHooks.NONE);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void everyEntryOutlivesKillsALostDiskAndTwoLiars() throws Exception {
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            appendBatch(batch);
            if (batch == 1) {
                waitUntil(
                        "the first entry is coded",
                        () -> readStatus().get("coded_size").asLong() > 0);
                cluster.kill(cluster.getNodes());
                startNodes(cluster.getNodes());
            }
        }
        waitUntil("no node has a full copy", () -> countStoredEntries(0, 1, 2, 3, 4, 5, 6) == 0);
        assertThat(readStatus().get("coded_size").asLong()).isEqualTo(ENTRY_COUNT);

        cluster.kill(selectNodes(0));
        ClusterGenerator.deleteTree(getDataDirectory(0));
        // A directory in place of its temporary file keeps member 1 from repairing its fragments.
        Path obstacle = getDataDirectory(1).resolve("coded/incomplete");
        waitUntil("member 1 is not writing a fragment", () -> obstacle.toFile().mkdir());
        damageFragments(1);
        cluster.pause(selectNodes(2));
        assertEntriesReadBack(3);
        assertLookupAndProofWork();

        Files.delete(obstacle);
        cluster.resume(selectNodes(2));
        startNodes(selectNodes(0));
        waitUntil(
                "members 0 and 1 have repaired their fragments",
                () -> verifyLog("--allow-pruned", getDataDirectory(1))
                                .output()
                                .lines()
                                .noneMatch(line -> line.contains("is damaged"))
                        && readStatus().get("fragment_holders").size() == 7);
        assertThat(countStoredEntries(0)).isZero();
        assertEntriesReadBack(0);
        assertFullCopyReturns(5);
        cluster.stop(cluster.getNodes());
        assertAuditorsVerifyEveryEntry();
    }

    private void assertFullCopyReturns(int member) throws Exception {
        cluster.stop(selectNodes(member));
        cluster.getDirectory().getMember(member).updateNodeSettings(0, List.of("keep_full_copies = true"));
        startNodes(selectNodes(member));
        waitUntil(
                "member " + member + " has a full copy",
                () -> verifyLog(getDataDirectory(member)).exitCode() == 0);
    }

    private void assertLookupAndProofWork() throws Exception {
        assertThat(LookupOutput.parse(Auditlog.run("lookup", "--client", getClientFile(), "--key=patient-1"))
                        .expectOmissions()
                        .listEntries())
                .hasSize(BATCH_ENTRY_COUNT);
        Path proof = Files.writeString(
                directory.resolve("old.tlog-proof"),
                runSuccessfully("prove", "inclusion", "--client", getClientFile(), "--shard=0", "--index=333"));
        runSuccessfully(
                "verify", "receipts", "--genesis", cluster.getDirectory().getGenesisFile(), proof);
    }

    /** Two of the three directories hold repaired fragments. */
    private void assertAuditorsVerifyEveryEntry() throws Exception {
        assertThat(verifyLog(getDataDirectory(0)).expectExitCode(1).errors())
                .contains("signed headers verify", "add other members' data directories");
        verifyLog("--allow-pruned", getDataDirectory(0)).expectExitCode(0);

        Path rebuilt = directory.resolve("rebuilt");
        verifyLog(
                        "--all-signatures",
                        "--receipts",
                        directory.resolve("receipts-0"),
                        "--rebuild-directory",
                        rebuilt,
                        getDataDirectory(0),
                        getDataDirectory(1),
                        getDataDirectory(6))
                .expectExitCode(0);
        Path genesis = cluster.getDirectory().getGenesisFile();
        assertThat(new ShardLog(Epoch.readGenesis(genesis), 0, List.of(rebuilt)).getLeaves())
                .hasSize(ENTRY_COUNT);
        assertThat(OfflineTestBase.runGoVerifier("log", genesis, rebuilt)).startsWith(ENTRY_COUNT + " ");
    }

    private void appendBatch(int batch) throws Exception {
        Path input = Files.write(
                directory.resolve("batch-" + batch),
                Stream.generate(this::createLine).limit(BATCH_ENTRY_COUNT).toList());
        runSuccessfully(
                "append",
                "--client",
                getClientFile(),
                "--key=patient-" + batch,
                "--receipts",
                directory.resolve("receipts-" + batch),
                input);
    }

    private String createLine() {
        byte[] content = new byte[750];
        random.nextBytes(content);
        return Bytes.wrap(content).toBase64();
    }

    private void assertEntriesReadBack(int member) throws Exception {
        List<String> expected = new ArrayList<>();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            expected.addAll(Files.readAllLines(directory.resolve("batch-" + batch)));
        }
        assertThat(runSuccessfully("read", "--client", getClientFile(), "--shard=0", "--node=" + member)
                        .lines()
                        .map(line -> Bytes.fromBase64(JsonMapper.shared()
                                        .readTree(line)
                                        .get("entry")
                                        .asString())
                                .toUtf8()))
                .containsExactlyElementsOf(expected);
    }

    private void damageFragments(int member) throws IOException {
        try (Stream<Path> files = Files.walk(getDataDirectory(member).resolve("coded"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".range")).toList()) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.wrap(createLine().getBytes(StandardCharsets.UTF_8), 0, 32));
                }
            }
        }
    }

    private long countStoredEntries(int... members) throws Exception {
        long count = 0;
        for (int member : members) {
            try (SegmentReader reader = SegmentReader.open(
                    SegmentFiles.list(getDataDirectory(member)).getFirst())) {
                count += ENTRY_COUNT
                        - (reader.getStart() == null
                                ? 0
                                : reader.getStart().header().treeSize());
            } catch (NoSuchFileException _) {
                // The node has sealed or deleted it since the listing.
                count++;
            }
        }
        return count;
    }

    private Auditlog.Result verifyLog(Object... arguments) throws Exception {
        return Auditlog.run(Stream.concat(
                        Stream.of(
                                "verify",
                                "log",
                                "--genesis",
                                cluster.getDirectory().getGenesisFile()),
                        Stream.of(arguments))
                .toArray());
    }

    private JsonNode readStatus() throws Exception {
        return JsonMapper.shared()
                .readTree(runSuccessfully("status", "--client", getClientFile(), "--json"))
                .get("shards")
                .get(0);
    }

    private void startNodes(List<NodeId> nodes) throws Exception {
        cluster.start(nodes);
        assertThat(cluster.waitUntilReady(nodes, TIMEOUT)).isEmpty();
    }

    private List<NodeId> selectNodes(int member) {
        return cluster.selectNodes(node -> node.member() == member);
    }

    private Path getDataDirectory(int member) {
        return cluster.getDirectory().getMember(member).getDataDirectory(0);
    }

    private Path getClientFile() {
        return cluster.getDirectory().getMember(3).getClientFile();
    }

    private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(Instant.now()).as("timeout of: %s", description).isBefore(deadline);
            Thread.sleep(500);
        }
    }
}
