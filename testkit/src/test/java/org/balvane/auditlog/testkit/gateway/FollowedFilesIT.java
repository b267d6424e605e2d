package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.concatenateLists;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createRecords;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createTimedRecords;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.truncateFile;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each record of a followed file is saved once, or a gap entry says that it may not be. All tests share one gateway. */
class FollowedFilesIT {
    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static SourcePool pool;

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        pool = new SourcePool(root);
        gateway = new GatewayProcess(cluster, 0, pool.getSettings())
                .enforcePermissions()
                .start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        if (gateway != null) {
            gateway.close();
        }
        cluster.close();
    }

    @Test
    void savesWhatPostgresAppendsToAFileThatAPowerLossShortened() throws Exception {
        try (Postgres postgres = new Postgres("log_filename = 'postgresql.log'", "log_rotation_size = 0")) {
            List<FollowedSource> sources = List.of(
                    new FollowedSource("json", postgres.getLogDirectory(), "postgresql.json", "jsonlog"),
                    new FollowedSource("csv", postgres.getLogDirectory(), "postgresql.csv", "csvlog"));
            try (GatewayProcess own = new GatewayProcess(cluster, 1, FollowedSource.formatSettings(sources)).start()) {
                postgres.execute(formatQueries(0, 300));
                postgres.stop();
                Map<FollowedSource, List<String>> savedLines = new HashMap<>();
                for (FollowedSource source : sources) {
                    savedLines.put(source, Files.readAllLines(source.getFile(source.pattern())));
                    own.expectEntries(source.name(), savedLines.get(source));
                }
                own.kill();
                int keptLineCount = 100;
                int tornLength = 190;
                for (FollowedSource source : sources) {
                    truncateFile(
                            source.getFile(source.pattern()),
                            String.join("\n", savedLines.get(source).subList(0, keptLineCount))
                                            .length()
                                    + 1
                                    + tornLength);
                }
                postgres.start();
                postgres.execute(formatQueries(300, 800));
                postgres.stop();
                own.start();

                for (FollowedSource source : sources) {
                    List<String> lines = Files.readAllLines(source.getFile(source.pattern()));
                    String torn = lines.get(keptLineCount);
                    own.expectEntries(
                            source.name(),
                            concatenateLists(
                                    savedLines.get(source),
                                    List.of(torn.substring(0, tornLength), torn.substring(tornLength)),
                                    lines.subList(keptLineCount + 1, lines.size())));
                    assertThat(own.readOwnEntries(source.name()))
                            .filteredOn(entry -> entry.contains("select 'query-") && entry.contains("client backend"))
                            .hasSize(800);
                    assertThat(own.readGapCauses(source.name()))
                            .containsExactly("not_watching", "file_rewritten", "record_torn");
                }
            }
        }
    }

    @Test
    void savesAFileThatIsRewrittenWithTheSameStart() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> header = createTimedRecords("header", 50);
        List<String> first = concatenateLists(header, createRecords("old", 20));
        Path file = source.appendLines("a.log", first);
        gateway.expectEntries(source.name(), first);

        overwriteFile(file, concatenateLists(header, createRecords("new", 30)));

        gateway.expectSource(source, concatenateLists(first, createRecords("new", 30)), "file_rewritten");
    }

    @Test
    void findsAChangeThatLeavesTheSizeAndBothEndsAsTheyWere() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> original = createTimedRecords("old", 3000);
        Path file = source.appendLines("a.log", original);
        gateway.expectEntries(source.name(), original);

        List<String> edited = new ArrayList<>(original);
        edited.set(2900, original.get(2900).replace("old", "new"));
        overwriteFile(file, edited);

        gateway.expectSource(source, concatenateLists(original, edited.subList(2900, 3000)), "file_rewritten");
    }

    @Test
    void followsAClosedFileThatIsWrittenAndRenamed() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        Files.setLastModifiedTime(source.appendText("a.log", "first\n"), FileTime.fromMillis(0));
        for (int number = 0; number < 300; number++) {
            source.appendText("newer-" + number + ".log", "");
        }
        source.appendText("newest.log", "second\n");
        gateway.expectEntries(source.name(), List.of("first", "second"));

        Files.move(source.appendText("a.log", "before the rename\n"), source.getFile("archived"));
        source.appendText("archived", "after the rename\n");

        gateway.expectSource(source, List.of("first", "second", "before the rename", "after the rename"));
    }

    @Test
    void followsTwoRotationsDuringADowntimeAndReportsADeletedFile() throws Exception {
        FollowedSource rotated = pool.takeSource("lines");
        FollowedSource deleted = pool.takeSource("lines");
        Files.move(
                Files.setLastModifiedTime(
                        Files.writeString(root.resolve("old"), "older than the source\n"), FileTime.fromMillis(0)),
                rotated.getFile("a.log.9"));
        for (FollowedSource source : List.of(rotated, deleted)) {
            source.appendText("a.log", "one\n");
            gateway.expectEntries(source.name(), List.of("one"));
        }
        gateway.kill();
        Files.move(rotated.appendText("a.log", "two\n"), rotated.getFile("a.log.2"));
        Files.move(rotated.appendText("a.log", "three\n"), rotated.getFile("a.log.1"));
        rotated.appendText("a.log", "four\n");
        Instant modifiedTime = Instant.now();
        for (String name : List.of("a.log.2", "a.log.1", "a.log")) {
            modifiedTime = modifiedTime.plusMillis(1);
            Files.setLastModifiedTime(rotated.getFile(name), FileTime.from(modifiedTime));
        }
        Files.delete(deleted.appendText("a.log", "lost\n"));
        deleted.appendText("unrelated", "a file that may reuse the inode\n");
        deleted.appendText("a.log", "two\n");
        gateway.start();

        gateway.expectSource(rotated, List.of("one", "two", "three", "four"));
        gateway.expectSource(deleted, List.of("one", "two"), "file_missing");
        assertThat(gateway.readGapCauses(rotated.name())).contains("not_watching");
        assertThat(Auditlog.runSuccessfully(
                        "audit",
                        "--genesis",
                        cluster.getDirectory().getGenesisFile(),
                        cluster.getDirectory().getMember(0).getDataDirectory(0)))
                .containsPattern("warning: shard 0, index \\d+: gap of member 0, .* source " + deleted.name()
                        + ", .*: file_missing");
        gateway.kill();
        assertThat(gateway.start()
                        .readMetric("source_last_gap_timestamp_seconds{cause=\"file_missing\",source=\""
                                + deleted.name() + "\"}"))
                .isGreaterThanOrEqualTo((double) modifiedTime.getEpochSecond());
    }

    @Test
    void reportsATruncatedBacklogAndReadsADeletedOne() throws Exception {
        FollowedSource source = SourcePool.createSource(root, "backlog", "lines");
        Random random = new Random(1);
        List<String> backlog = Stream.generate(() -> new BigInteger(400_000, random).toString(16))
                .limit(150)
                .toList();
        List<NodeId> half = cluster.selectNodes(node -> node.member() >= 2);
        try (GatewayProcess own = new GatewayProcess(
                        cluster, 2, FollowedSource.formatSettings(List.of(source)), "spool_bytes = 8388608")
                .start()) {
            cluster.kill(half);
            try {
                source.appendLines("a.log", backlog);
                waitUntil("a full spool", () -> own.readMetric("spool_bytes{spool=\"sources\"}") > 4 << 20);
                Path truncated = source.appendText("b.log", "lost\n");
                Path deleted = source.appendText("c.log", "deleted\n");
                // The problem shows that a poll has seen the two files.
                Path link = Files.createSymbolicLink(source.getFile("link.log"), Path.of("link.log"));
                waitUntil("a poll", () -> own.readLog().contains("link.log"));
                Files.delete(link);
                Files.delete(deleted);
                Files.writeString(truncated, "after the truncation\n");
            } finally {
                cluster.start(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }

            own.expectEntries(source.name(), concatenateLists(backlog, List.of("deleted", "after the truncation")));
            assertThat(own.readGapCauses(source.name())).containsExactly("file_rewritten");
        }
    }

    @Test
    void goesOnBesideBadDirectoryEntriesAndReportsThemWhileTheyLast() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        String gauge = "source_lasting_problems{source=\"" + source.name() + "\"}";
        List<Path> badEntries = List.of(
                Files.createSymbolicLink(source.getFile("loop.log"), Path.of("loop.log")),
                Files.createSymbolicLink(source.getFile("dangling.log"), Path.of("absent")),
                Files.write(source.getFile("gzip.log"), new byte[] {0x1f, (byte) 0x8b, 8, '\n'}));
        try {
            source.appendText("good.log", "good\n");

            gateway.expectSource(source, List.of("good"));
            assertThat(gateway.readMetric(gauge)).isEqualTo(badEntries.size());
        } finally {
            for (Path entry : badEntries) {
                Files.delete(entry);
            }
        }
        waitUntil("no problem", () -> gateway.readMetric(gauge) == 0);
    }

    @Test
    void failsTheCheckUntilAnUnreadableFileIsReadable() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        Path file = Files.move(
                Files.setPosixFilePermissions(source.appendText("new", "private\n"), Set.of()),
                source.getFile("private.log"));
        try {
            waitUntil("the problem", () -> gateway.readLog().contains("private.log"));

            assertThat(gateway.runCheck().expectExitCode(2).output()).contains("private.log: permission denied");
            assertThat(gateway.readMetric("source_lasting_problems{source=\"" + source.name() + "\"}"))
                    .isEqualTo(1);
            assertThat(gateway.get("", "/ready").body()).startsWith("degraded");
        } finally {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        }
        gateway.expectSource(source, List.of("private"));
        gateway.runCheck().expectExitCode(0);
    }

    @Test
    void savesOneEntryIfAWriterPausesInsideARecord() throws Exception {
        Map<FollowedSource, String> records = Map.of(
                pool.takeSource("lines"),
                "one record",
                pool.takeSource("csvlog"),
                "1,2,3,\"four\"",
                pool.takeSource("jsonlog"),
                "{\"a\":\"b\"}");
        for (FollowedSource source : records.keySet()) {
            Files.setLastModifiedTime(
                    source.appendText("a.log", records.get(source).substring(0, 4)), FileTime.fromMillis(0));
            source.appendText("newer.log", "");
        }
        Thread.sleep(Duration.ofSeconds(4));
        for (FollowedSource source : records.keySet()) {
            source.appendText("a.log", records.get(source).substring(4) + "\n");

            gateway.expectSource(source, List.of(records.get(source)));
        }
    }

    @Test
    void savesTheWholeRecordIfItGrowsAfterTheNewlineTimeout() throws Exception {
        FollowedSource source = SourcePool.createSource(root, "timeout", "lines");
        try (GatewayProcess own = new GatewayProcess(
                        cluster, 3, FollowedSource.formatSettings(List.of(source)), "newline_timeout_seconds = 1")
                .start()) {
            source.appendText("a.log", "whole");
            own.expectEntries(source.name(), List.of("whole"));
            source.appendText("a.log", "\nha");
            own.expectEntries(source.name(), List.of("whole", "ha"));
            own.kill();
            source.appendText("a.log", "lf\n");

            own.start().expectEntries(source.name(), List.of("whole", "ha", "half"));
            assertThat(own.readGapCauses(source.name())).containsExactly("not_watching", "record_continued");
        }
    }

    @Test
    void reportsALostDataDirectory() throws Exception {
        try (GatewayProcess own = new GatewayProcess(cluster, 3, "files = []").start()) {
            assertThat(own.post("/v1/entries", "saved", "Idempotency-Key", "1").statusCode())
                    .isEqualTo(201);
            assertThat(own.readGapCauses("gateway")).isEmpty();
            own.kill();
            ClusterGenerator.deleteTree(own.getFile("gateway-data"));
            own.start();

            waitUntil("the gap entry", () -> own.readGapCauses("gateway").equals(List.of("store_lost")));
        }
    }

    @Test
    void savesEachRecordOnceThroughCopyAndTruncate() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        Path file = source.appendText("a.log", "one\n");
        gateway.expectEntries(source.name(), List.of("one"));

        Files.copy(source.appendText("a.log", "two\n"), source.getFile("a.log.1"));
        truncateFile(file, 0);
        gateway.expectEntries(source.name(), List.of("one", "two"));
        source.appendText("a.log", "three\n");

        gateway.expectSource(source, List.of("one", "two", "three"), "file_rewritten", "assumed_duplicate");
    }

    @Test
    void savesACopyOnceAndAFileWithTheSameHeaderWhole() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> first = createTimedRecords("first", 20);
        Path file = source.appendLines("a.log", first);
        gateway.expectEntries(source.name(), first);

        List<String> extended = concatenateLists(first, List.of("appended to the copy"));
        Files.move(source.appendLines("temporary", extended), file, StandardCopyOption.ATOMIC_MOVE);
        gateway.expectSource(source, extended, "assumed_duplicate");

        List<String> other = concatenateLists(first.subList(0, 10), createTimedRecords("other", 20));
        source.appendLines("b.log", other);
        gateway.expectSource(source, concatenateLists(extended, other), "assumed_duplicate");
    }

    /** A writer without O_APPEND continues at its old offset after a truncation. */
    @Test
    void savesTheRecordAfterAHole() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        source.appendText("a.log", "\0".repeat(1 << 20) + "after the hole\nzero \0 byte\n");

        gateway.expectSource(source, List.of("after the hole", "zero \0 byte"), "record_torn");
    }

    @Test
    void continuesFromTheCursorsOfThePreviousRelease() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        gateway.kill();
        String saved = String.join("\n", createRecords("saved", 100)) + "\n";
        Map<Path, String> savedTexts = Map.of(
                source.appendText("renamed", saved + "one\n"), saved,
                source.appendText("unterminated.log", "saved\ntwo\n"), "saved",
                source.appendText("with-reused-inode.log", "three\n"), "other\n");
        PreviousStore.writeCursors(gateway.getFile("gateway-data/database"), source.name(), savedTexts);
        gateway.start();
        gateway.expectSource(source, List.of("one", "two", "three"), "file_rewritten");

        gateway.kill();
        source.appendText("renamed", "four\n");
        gateway.start();
        gateway.expectSource(source, List.of("one", "two", "three", "four"), "file_rewritten");
    }

    /** Replaces the content in one write, so that no poll sees a shorter file. */
    private static void overwriteFile(Path file, List<String> lines) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(Bytes.fromUtf8(String.join("\n", lines) + "\n").asByteBuffer());
        }
    }

    private static String formatQueries(int first, int end) {
        return IntStream.range(first, end)
                .mapToObj("select 'query-%d';\n"::formatted)
                .collect(Collectors.joining());
    }
}
