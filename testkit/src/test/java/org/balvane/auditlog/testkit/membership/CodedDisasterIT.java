package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.RecoveryRunbook;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows docs/disaster-recovery.md on coded history. The property {@code disaster.member.count} sets the size of the first test's cluster. */
@Timeout(600)
class CodedDisasterIT {
    private static final int BATCH_ENTRY_COUNT = 100;

    /** Every node is stopped while the runbook's commands run, so an append must outlast them. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

    @TempDir
    private Path directory;

    private ClusterDirectory path;
    private LocalCluster cluster;
    private RecoveryRunbook runbook;

    @AfterEach
    void stopCluster() throws IOException {
        LocalCluster.open(path.path(), LaunchHooks.NONE).close();
    }

    @Test
    void halfOfTheDisksAreLostUnderLoadAndEveryReceiptIsInTheLog() throws Exception {
        int memberCount = Integer.getInteger("disaster.member.count", 4);
        startCluster(memberCount);
        int[] survivors = IntStream.range(memberCount / 2, memberCount).toArray();
        Path receipts = directory.resolve("receipts.jsonl");
        long receiptCount;
        try (BackgroundLoad load = new BackgroundLoad(path.getMember(0).getClientFile(), receipts, OUTAGE_TIMEOUT)) {
            waitUntilCoded(BATCH_ENTRY_COUNT);
            runbook.loseDisks(IntStream.range(0, memberCount / 2).toArray());
            assertThat(runbook.orderRestart(survivors)).doesNotContain("fragments");
            runbook.startNodes(cluster.getNodes());
            load.waitForEpoch(1, 1);
            receiptCount = load.stop();
        }
        waitUntilCoded(receiptCount);
        waitUntil(
                "every member holds its fragments",
                () -> readStatus().at("/shards/0/fragment_holders").size() == memberCount);
        cluster.stop(cluster.getNodes());

        List<Object> audit =
                new ArrayList<>(List.of("audit", "--genesis", path.getGenesisFile(), "--receipts", receipts));
        IntStream.range(0, memberCount / 2)
                .forEach(member -> audit.add(path.getMember(member).getDataDirectory(0)));
        assertThat(runSuccessfully(audit.toArray())).contains("size " + receiptCount + ",");
    }

    @Test
    void rangesBeyondTheMarginAreReportedAndTheShardGoesOn() throws Exception {
        startCluster(4);
        appendBatch("old");
        waitUntilCoded(BATCH_ENTRY_COUNT);
        waitUntil(
                "the survivor has deleted its full copy",
                () -> SegmentFiles.list(path.getMember(2).getDataDirectory(0)).stream()
                        .noneMatch(file -> file.firstHeight() == 1));
        runbook.loseDisks(0, 1, 3);

        assertThat(runbook.orderRestart(2))
                .containsPattern("too few fragments remain of heights 1 to [0-9]+ \\(indexes 0 to 99\\)");
        runbook.startNodes(cluster.getNodes());

        appendBatch("new");
        waitUntilCoded(2 * BATCH_ENTRY_COUNT);
        runSuccessfully("cluster", "add-member", "--directory", path.path());
        assertThat(readStatus().at("/lost_spans/0/span/end_index").asLong()).isEqualTo(BATCH_ENTRY_COUNT);
        assertThat(readLog("--node=4", "--from=" + BATCH_ENTRY_COUNT)
                        .expectExitCode(0)
                        .output())
                .hasLineCount(BATCH_ENTRY_COUNT);
        assertThat(readLog().expectExitCode(2).errors()).contains("could not rebuild heights 1 to");
        assertThat(Auditlog.run(
                                "verify",
                                "receipts",
                                "--genesis",
                                path.getGenesisFile(),
                                directory.resolve("old.jsonl"),
                                directory.resolve("new.jsonl"))
                        .expectExitCode(1)
                        .errors())
                .contains("LOST: " + BATCH_ENTRY_COUNT + " of the ");
        cluster = LocalCluster.open(path.path(), LaunchHooks.NONE);
        cluster.stop(cluster.getNodes());
        assertThat(Auditlog.run(
                                "audit",
                                "--genesis",
                                path.getGenesisFile(),
                                path.getMember(0).path(),
                                path.getMember(1).path())
                        .expectExitCode(1)
                        .errors())
                .contains("could not rebuild heights 1 to", "(indexes 0 to 99)");
    }

    @Test
    void aLossThatAFalseReportHidesIsNamedByStatusAndRecordedByTheNextRecovery() throws Exception {
        startCluster(4);
        appendBatch("old");
        waitUntilCoded(BATCH_ENTRY_COUNT);
        waitUntil(
                "the survivor has deleted its full copy",
                () -> SegmentFiles.list(path.getMember(2).getDataDirectory(0)).stream()
                        .noneMatch(file -> file.firstHeight() == 1));
        runbook.loseDisks(0, 1);
        assertThat(runbook.orderRestart(2, 3)).doesNotContain("fragments");
        // Member 3 supplies none of the fragments that its report lists.
        runbook.loseDisks(3);
        runbook.startNodes(cluster.getNodes());

        waitUntil("status names the hidden loss", () -> {
            JsonNode span = readStatus().at("/shards/0/missing_spans/0");
            return span.path("first_index").asLong(-1) == 0
                    && span.path("end_index").asLong(-1) == BATCH_ENTRY_COUNT;
        });
        assertThat(runSuccessfully("status", "--client", path.getMember(0).getClientFile()))
                .containsPattern("MISSING: .* heights 1 to [0-9]+ \\(indexes 0 to 99\\)");
        appendBatch("new");
        assertThat(readLog().expectExitCode(2).errors()).contains("no node of shard 0 serves that part of the log");
        cluster.stop(cluster.getNodes());
        Auditlog.run(
                        "audit",
                        "--genesis",
                        path.getGenesisFile(),
                        path.getMember(0).path(),
                        path.getMember(1).path(),
                        path.getMember(2).path())
                .expectExitCode(1);

        runbook = new RecoveryRunbook(cluster, Files.createDirectory(directory.resolve("second")));
        assertThat(runbook.orderRestart(0, 1, 2))
                .containsPattern("too few fragments remain of heights 1 to [0-9]+ \\(indexes 0 to 99\\)");
        runbook.startNodes(cluster.getNodes());
        waitUntilCoded(2 * BATCH_ENTRY_COUNT);
        assertThat(readStatus().at("/shards/0/missing_spans")).isEmpty();
    }

    @Test
    void anArchiveKeepsTheRangesWhoseFragmentsAreAllLost() throws Exception {
        startCluster(4, "--set=keep_full_copies = true");
        appendBatch("old");
        waitUntilCoded(BATCH_ENTRY_COUNT);
        cluster.stop(cluster.getNodes());
        Path archive = directory.resolve("archive");
        runSuccessfully(
                "archive",
                "--genesis",
                path.getGenesisFile(),
                "--archive",
                archive,
                path.getMember(0).getDataDirectory(0));
        ClusterGenerator.updateOptions(path.path(), List.of("keep_full_copies = false"), List.of());
        runbook.loseDisks(0, 1, 2, 3);
        runbook.runOnNode(2, "import", archive).expectExitCode(0);

        runbook.restartShard(2);

        appendBatch("new");
        waitUntilCoded(2 * BATCH_ENTRY_COUNT);
        assertThat(readLog().expectExitCode(0).output()).hasLineCount(2 * BATCH_ENTRY_COUNT);
    }

    private void startCluster(int memberCount, String... options) throws Exception {
        path = new ClusterDirectory(directory.resolve("cluster"));
        runSuccessfully(Stream.concat(
                        Stream.of(
                                "cluster",
                                "up",
                                "--directory",
                                path.path(),
                                "--members=" + memberCount,
                                "--full-copy-period=2s"),
                        Stream.of(options))
                .toArray());
        cluster = LocalCluster.open(path.path(), LaunchHooks.NONE);
        runbook = new RecoveryRunbook(cluster, directory);
    }

    private void appendBatch(String name) throws Exception {
        Path input = Files.writeString(directory.resolve(name + ".txt"), (name + "\n").repeat(BATCH_ENTRY_COUNT));
        runSuccessfully(
                "append",
                "--client",
                path.getMember(0).getClientFile(),
                "--key=patient",
                "--receipts",
                directory.resolve(name + ".jsonl"),
                input);
    }

    private Auditlog.Result readLog(String... options) throws Exception {
        return Auditlog.run(Stream.concat(
                        Stream.of(
                                "read",
                                "--shard=0",
                                "--client",
                                path.getMember(0).getClientFile()),
                        Stream.of(options))
                .toArray());
    }

    private void waitUntilCoded(long size) throws Exception {
        waitUntil(
                size + " entries are coded",
                () -> readStatus().at("/shards/0/coded_size").asLong() >= size);
    }

    private JsonNode readStatus() throws Exception {
        return JsonMapper.shared()
                .readTree(runSuccessfully(
                        "status", "--json", "--client", path.getMember(0).getClientFile()));
    }
}
