package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.concatenateLists;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createRecords;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An entry is a whole record that a followed file held, once. Most tests share one gateway. */
class FileRecordsIT {
    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static SourcePool pool;

    @BeforeAll
    static void startGateway() throws Exception {
        pool = new SourcePool(root);
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, pool.getSettings(), "newline_timeout_seconds = 1").start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        gateway.close();
        cluster.close();
    }

    @Test
    void followsRotationsDuringAnUpgrade() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        gateway.kill();
        String saved = joinLines(createRecords("saved", 100));
        Files.setLastModifiedTime(source.appendText("a.log.3", "saved earlier\n"), FileTime.fromMillis(1000));
        Files.setLastModifiedTime(source.appendText("a.log.2", saved + "one\n"), FileTime.fromMillis(2000));
        Files.setLastModifiedTime(source.appendText("a.log.1", "two\n"), FileTime.fromMillis(3000));
        PreviousStore.writeCursors(
                gateway.getFile("gateway-data/database"),
                source.name(),
                Map.of(
                        source.appendText("a.log", "three\n"),
                        saved,
                        source.appendText("b.log", "deleted\n"),
                        "deleted\n"));
        Files.delete(source.getFile("b.log"));

        gateway.start()
                .expectSource(
                        source, List.of("one", "two", "three"), "assumed_duplicate", "file_missing", "file_rewritten");
    }

    /** The smaller limit of the second start makes the spool full. */
    @Test
    void opensFilesAfterARestartWithAFullSpool() throws Exception {
        FollowedSource source = SourcePool.createSource(root, "full", "lines");
        List<String> backlog = Collections.nCopies(45, "x".repeat(200_000));
        List<NodeId> half = cluster.selectNodes(node -> node.member() >= 2);
        try (GatewayProcess first = new GatewayProcess(
                                cluster, 1, FollowedSource.formatSettings(List.of(source)), "plaintext = true")
                        .start();
                GatewayProcess second = new GatewayProcess(cluster, 1, "spool_bytes = 8388608")) {
            cluster.pause(half);
            try {
                source.appendLines("a.log", backlog);
                waitUntil("the backlog is spooled", () -> first.readMetric("spool_bytes{spool=\"sources\"}") > 9e6);
                first.terminate();
                Path deleted = source.appendText("b.log", "deleted\n");
                Files.createSymbolicLink(source.getFile("link.log"), Path.of("absent"));
                second.start();
                waitUntil("a poll", () -> second.readLog().contains("link.log"));
                Files.delete(deleted);
            } finally {
                cluster.resume(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }

            second.expectSource(source, concatenateLists(backlog, List.of("deleted")));
        }
    }

    @Test
    void reportsATornJsonRecordThatItCannotSplit() throws Exception {
        FollowedSource source = pool.takeSource("jsonlog");
        List<String> records = List.of("{\"a\":{\"b\":1}", "{}");

        source.appendLines("a.log", records);

        gateway.expectSource(source, records, "record_torn");
    }

    @Test
    void keepsARecordWithManyHolesInOnePiece() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        String slot = "x" + "\0".repeat(64);

        source.appendLines("a.log", List.of(slot.repeat(1000), slot.repeat(100_000), "last"));

        waitUntil("the last record", () -> gateway.readOwnEntries(source.name()).contains("last"));
        List<String> entries = gateway.readOwnEntries(source.name());
        assertThat(entries).hasSize(3).startsWith(slot.repeat(1000));
        assertThat(entries.get(1)).contains("record_too_large");
    }

    @Test
    void takesPreallocatedBytesForNoRecordAndNoProblem() throws Exception {
        FollowedSource source = pool.takeSource("jsonlog");
        source.appendText("a.log", "{\"a\":1}\n" + "\0".repeat(10));
        gateway.expectSource(source, List.of("{\"a\":1}"));

        source.appendText("b.log", "{\"b\":1}\n" + "\0".repeat(1 << 20));

        gateway.expectSource(source, List.of("{\"a\":1}", "{\"b\":1}"), "record_torn");
        assertThat(gateway.readMetric("source_problems_total{source=\"" + source.name() + "\"}"))
                .isZero();
    }

    @Test
    void keepsAPlaintextRecordWithTheSealedPrefixReadable() throws Exception {
        FollowedSource source = SourcePool.createSource(root, "plaintext", "lines");
        Files.writeString(source.getFile("a.log"), "¥SEAL text\nlast\n", StandardCharsets.ISO_8859_1);
        try (GatewayProcess own = new GatewayProcess(
                        cluster, 2, FollowedSource.formatSettings(List.of(source)), "plaintext = true")
                .start()) {
            waitUntil("the last record", () -> own.readOwnEntries(source.name()).contains("last"));

            assertThat(own.readOwnEntries(source.name())).hasSize(3).endsWith("SEAL text", "last");
        }
    }

    private static String joinLines(List<String> records) {
        return String.join("\n", records) + "\n";
    }
}
