package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.concatenateLists;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createRecords;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createTimedRecords;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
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
import tools.jackson.databind.JsonNode;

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
    void followsRotationsDuringAnUpgradeOnceEachOlderFileIsMarked() throws Exception {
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

        gateway.start();
        waitUntil("the problem", () -> gateway.readLog().contains("may not have saved [a.log.3, a.log.1]"));
        gateway.kill();
        Files.setLastModifiedTime(source.getFile("a.log.1"), Files.getLastModifiedTime(source.getFile("a.log")));
        Files.delete(source.getFile("a.log.3"));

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

                fillSpoolWithGaps(second, source);
                waitUntil("the blocked poll is reported", () -> second.readLog().contains("has taken over 30 s"));
            } finally {
                cluster.resume(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }

            second.expectEntries(source.name(), concatenateLists(backlog, List.of("deleted")));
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

    /** Each snapshot replaces the previous one once the gateway has opened that, long before the newline timeout. */
    @Test
    void savesEachRecordOfReplacedSnapshotsOnceAndReportsAFragment() throws Exception {
        List<String> records = createTimedRecords("snapshot", 10);
        String text = joinLines(records);
        int lineLength = text.length() / records.size();
        FollowedSource source = SourcePool.createSource(root, "snapshots", "lines");
        try (GatewayProcess own = new GatewayProcess(
                        cluster, 3, FollowedSource.formatSettings(List.of(source)), "newline_timeout_seconds = 10")
                .start()) {
            for (int length : List.of(5 * lineLength - 9, 5 * lineLength - 1, text.length())) {
                Path file = Files.move(
                        source.appendText("temporary", text.substring(0, length)),
                        source.getFile("a.log"),
                        StandardCopyOption.ATOMIC_MOVE);
                waitUntil("the snapshot is open", () -> own.listOpenFiles().contains(file.toRealPath() + "\n"));
            }
            own.expectEntries(source.name(), records);

            source.appendText("b.log", "timed out");

            String fragment = text.substring(4 * lineLength, 5 * lineLength - 9);
            own.expectEntries(source.name(), concatenateLists(records, List.of(fragment, "timed out")));
            assertThat(own.readGapCauses(source.name())).containsOnlyOnce("record_torn");
        }
    }

    @Test
    void savesRecordsOnceWhicheverOfTwoCopiesIsAhead() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> records = createTimedRecords("mirrored", 40);
        source.appendLines("a.log", records.subList(0, 10));
        gateway.expectEntries(source.name(), records.subList(0, 10));

        for (int end = 20; end <= records.size(); end += 10) {
            source.appendLines(end == 30 ? "a.log" : "b.log", records.subList(end - 20, end));

            gateway.expectEntries(source.name(), records.subList(0, end));
        }
        source.appendText("a.log", "different\n");
        gateway.expectEntries(source.name(), concatenateLists(records, List.of("different")));
    }

    @Test
    void coversEachExcerptWithTheTimeOfItsWrite() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> records = createTimedRecords("excerpted", 20);
        source.appendLines("a.log", records);
        gateway.expectEntries(source.name(), records);

        List<String> excerpts = List.of(records.get(3) + "\n", records.get(7) + "\n", records.get(9));
        for (String excerpt : excerpts) {
            source.appendText("b.log", excerpt);
            long writtenMillis = System.currentTimeMillis();

            int index = excerpts.indexOf(excerpt);
            waitUntil("gap entry " + index, () -> readDuplicateGaps(source).size() > index);
            assertThat(readDuplicateGaps(source).get(index).get("from_millis").asLong())
                    .isLessThanOrEqualTo(writtenMillis);
        }
    }

    @Test
    void reportsAShortLivedDirectoryBehindALinkOrUnderAnUnreadableParent() throws Exception {
        Path linkedParent = Files.createDirectory(root.resolve("linked"));
        Path link = Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(linkedParent.resolve("logs")));
        Path unreadableParent = Files.createDirectory(
                root.resolve("unreadable"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("-wx------")));
        FollowedSource hidden = SourcePool.createSource(unreadableParent, "hidden", "lines");
        Map<FollowedSource, Path> replacedDirectories =
                Map.of(new FollowedSource("linked", link, "*.log", "lines"), linkedParent, hidden, hidden.directory());
        try (GatewayProcess own = new GatewayProcess(
                        cluster, 2, FollowedSource.formatSettings(replacedDirectories.keySet()))
                .enforcePermissions()
                .start()) {
            for (FollowedSource source : replacedDirectories.keySet()) {
                source.appendText("a.log", "one\n");
                own.expectEntries(source.name(), List.of("one"));
                Path realDirectory = source.directory().toRealPath();
                Path replaced = replacedDirectories.get(source);

                own.sendSignal("STOP");
                Path original = Files.move(replaced, root.resolve("original"));
                Files.writeString(Files.createDirectories(realDirectory).resolve("b.log"), "lost\n");
                Files.move(replaced, root.resolve(source.name() + ".removed"));
                Files.move(original, replaced);
                own.sendSignal("CONT");

                waitUntil(
                        "the gap entry", () -> own.readGapCauses(source.name()).contains("not_watching"));
            }
        }
    }

    /** The log line of the rewrite appears at the end of a poll, so the writes after it precede the next poll. */
    @Test
    void reportsATruncationJustAfterARewrite() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        Path file = source.appendText("a.log", "one\n");
        gateway.expectEntries(source.name(), List.of("one"));
        int gapCount = gateway.readGapCauses(source.name()).size();
        Files.writeString(file, "two\n", StandardOpenOption.WRITE);
        for (int attempt = 0; attempt < 10_000 && !gateway.readLog().contains(file + ": 4 of the 4 bytes"); attempt++) {
            Thread.sleep(5);
        }

        source.appendText("a.log", "lost\n");
        Thread.sleep(150);
        FollowedSource.truncateFile(file, 4);

        waitUntil("both gap entries", () -> gateway.readGapCauses(source.name()).size() >= gapCount + 2);
    }

    @Test
    void reportsAnAppendThatIsUndoneAndOverwrittenDuringAPause() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        source.appendText("a.log", "one\n");
        gateway.expectEntries(source.name(), List.of("one"));
        int gapCount = gateway.readGapCauses(source.name()).size();

        gateway.sendSignal("STOP");
        try {
            // The threads of a process stop asynchronously.
            Thread.sleep(Duration.ofSeconds(1));
            FollowedSource.truncateFile(source.appendText("a.log", "lost\n"), 4);
            source.appendText("a.log", "two\n");
        } finally {
            gateway.sendSignal("CONT");
        }

        gateway.expectEntries(source.name(), List.of("one", "two"));
        assertThat(gateway.readGapCauses(source.name()))
                .as("the gap entries of a truncated record")
                .hasSizeGreaterThan(gapCount);
    }

    /** The pause is shorter than the 2 s after which any new file causes a gap entry. */
    @Test
    void reportsANewFileThatIsOverwrittenDuringAPause() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        source.appendText("a.log", "one\n");
        gateway.expectEntries(source.name(), List.of("one"));
        int gapCount = gateway.readGapCauses(source.name()).size();

        gateway.sendSignal("STOP");
        try {
            // The threads of a process stop asynchronously.
            Thread.sleep(Duration.ofSeconds(1));
            Files.writeString(source.appendText("b.log", "lost\n"), "two\n");
        } finally {
            gateway.sendSignal("CONT");
        }

        gateway.expectEntries(source.name(), List.of("one", "two"));
        assertThat(gateway.readGapCauses(source.name())).hasSizeGreaterThan(gapCount);
    }

    @Test
    void opensFilesWhileItCannotSeal() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        Path keys = cluster.getDirectory().getMember(0).getSealingDirectory().path();
        Path movedKeys = Files.move(keys, root.resolve("moved-keys"));
        try {
            source.appendText("a.log", "one\n");
            waitUntil("the problem", () -> gateway.readLog().contains(source.name() + ": cannot seal records"));
            Path deleted = source.appendText("b.log", "two\n").toRealPath();
            waitUntil("the file is open", () -> gateway.listOpenFiles().contains(deleted.toString()));
            Files.delete(deleted);
        } finally {
            Files.move(movedKeys, keys);
        }

        gateway.expectSource(source, List.of("one", "two"));
    }

    @Test
    void continuesAfterATornCsvRecordWithSeveralLines() throws Exception {
        FollowedSource source = pool.takeSource("csvlog");
        List<String> parts = List.of("3,\"torn", "2027-01-09 11:00:00.123 UTC,\"ann\",\"db\",12,,6a.c,1,\"c\nd\",0");
        source.appendLines("a.log", List.of(String.join("", parts)));
        gateway.expectSource(source, parts, "record_torn");
        List<String> saved = concatenateLists(parts, List.of("2027-01-09 11:00:01.123 UTC,4"));

        source.appendText("a.log", saved.getLast() + "\n");
        gateway.expectSource(source, saved, "record_torn");
        Files.copy(source.getFile("a.log"), source.getFile("b.log"));

        gateway.expectSource(source, saved, "record_torn", "assumed_duplicate");
    }

    @Test
    void savesTheBytesOfAnOversizeRecord() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        String record = "x".repeat(600_000) + " oversize end";

        source.appendLines("a.log", List.of(record, "last"));

        waitUntil("the last record", () -> gateway.readOwnEntries(source.name()).contains("last"));
        List<String> entries = gateway.readOwnEntries(source.name());
        assertThat(entries).hasSize(2);
        assertThat(gateway.readOversizeRecord(entries.getFirst())).isEqualTo(record);
    }

    /** Release 0.2.0 stored nothing for a file that was always empty, and offset 0 for a truncated one. */
    @Test
    void readsTheRotatedCopyOfAFileThatWasEmptyBeforeAnUpgrade() throws Exception {
        FollowedSource unknown = SourcePool.createSource(root, "unknown", "lines");
        FollowedSource copied = SourcePool.createSource(root, "copied", "lines");
        FollowedSource renamed = SourcePool.createSource(root, "renamed", "lines");
        FollowedSource alwaysEmpty = SourcePool.createSource(root, "always-empty", "lines");
        alwaysEmpty.appendText("a.log", "");
        List<FollowedSource> sources = List.of(unknown, copied, renamed, alwaysEmpty);
        for (FollowedSource source : sources) {
            Files.setLastModifiedTime(source.appendText("a.log.2", "saved earlier\n"), FileTime.fromMillis(1000));
        }
        try (GatewayProcess earlier = new GatewayProcess(cluster, 3, "files = []").start()) {
            earlier.kill();
            for (FollowedSource source : List.of(copied, renamed)) {
                PreviousStore.writeCursors(
                        earlier.getFile("gateway-data/database"),
                        source.name(),
                        Map.of(source.appendText("a.log", ""), ""));
            }
        }
        // This record is older than the store's last write, as after a backlog.
        Files.setLastModifiedTime(
                Files.move(renamed.appendText("a.log", "one\n"), renamed.getFile("a.log.1")),
                FileTime.fromMillis(2000));
        renamed.appendText("a.log", "two\n");
        Files.move(alwaysEmpty.getFile("a.log"), alwaysEmpty.getFile("a.log.1"));
        for (FollowedSource source : List.of(unknown, copied, alwaysEmpty)) {
            FileTime rotationTime = Files.getLastModifiedTime(source.appendText("a.log.1", "one\n"));
            Files.setLastModifiedTime(
                    source.appendText("a.log", "two\n"), FileTime.fromMillis(rotationTime.toMillis() + 1));
        }

        try (GatewayProcess upgraded = new GatewayProcess(cluster, 3, FollowedSource.formatSettings(sources)).start()) {
            waitUntil("the first problem", () -> upgraded.readLog().contains("may not have saved [a.log.2];"));
            waitUntil(
                    "the second problem", () -> upgraded.readLog().contains("may not have saved [a.log.2, a.log.1];"));
            Files.setLastModifiedTime(renamed.getFile("a.log.1"), FileTime.from(Instant.now()));
            Files.setLastModifiedTime(renamed.getFile("a.log"), FileTime.from(Instant.now()));
            for (FollowedSource source : List.of(copied, renamed)) {
                Files.delete(source.getFile("a.log.2"));
            }

            for (FollowedSource source : sources) {
                waitUntil(
                        "the last record",
                        () -> upgraded.readOwnEntries(source.name()).contains("two"));

                assertThat(upgraded.readOwnEntries(source.name()))
                        .as(source.name())
                        .containsExactly("one", "two");
            }
        }
    }

    /** The rotated file is older than the store's last write, as after a backlog. */
    @Test
    void readsAnUnreadRotatedFileThatIsOlderThanTheUpgradedStore() throws Exception {
        FollowedSource source = SourcePool.createSource(root, "undated", "lines");
        Files.setLastModifiedTime(source.appendText("a.log.1", "one\n"), FileTime.fromMillis(1000));
        try (GatewayProcess earlier = new GatewayProcess(cluster, 3, "files = []").start()) {
            earlier.kill();
            PreviousStore.writeCursors(
                    earlier.getFile("gateway-data/database"),
                    source.name(),
                    Map.of(source.appendText("a.log", "two\n"), ""));
        }

        try (GatewayProcess upgraded =
                new GatewayProcess(cluster, 3, FollowedSource.formatSettings(List.of(source))).start()) {
            waitUntil("the problem", () -> upgraded.readLog().contains("may not have saved [a.log.1]"));
            assertThat(upgraded.runCheck().expectExitCode(2).output()).contains("a.log.1");
            Files.setLastModifiedTime(source.getFile("a.log.1"), FileTime.from(Instant.now()));

            upgraded.expectEntries(source.name(), List.of("two", "one"));
        }
    }

    @Test
    void reportsTheReplacementOfAnUnreadableAncestorUnderAnUnreadableParent() throws Exception {
        Path parent = root.resolve("outer");
        Path ancestor = Files.createDirectories(
                parent.resolve("inner"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("-wx------")));
        FollowedSource source = SourcePool.createSource(ancestor, "unwatched", "lines");
        source.appendText("a.log", "one\n");
        try (GatewayProcess own = new GatewayProcess(cluster, 2, FollowedSource.formatSettings(List.of(source)))
                .enforcePermissions()
                .start()) {
            own.expectEntries(source.name(), List.of("one"));

            own.sendSignal("STOP");
            Thread.sleep(Duration.ofSeconds(1));
            Path original = Files.move(ancestor, parent.resolve("original"));
            Files.writeString(Files.createDirectories(source.directory()).resolve("b.log"), "lost\n");
            Files.move(ancestor, parent.resolve("removed"));
            Files.move(original, ancestor);
            source.appendText("a.log", "two\n");
            own.sendSignal("CONT");

            own.expectEntries(source.name(), List.of("one", "two"));
            assertThat(own.readGapCauses(source.name()))
                    .as("the gap entries of an unwatched directory")
                    .contains("not_watching");
        }
    }

    /** Each unread file beyond the open ones gets a gap entry when it is deleted. */
    private static void fillSpoolWithGaps(GatewayProcess follower, FollowedSource source) throws Exception {
        List<Path> files = new ArrayList<>();
        for (int index = 0; index < 2500; index++) {
            files.add(source.appendText(index + ".log", "\n"));
        }
        for (String name : List.of("first-poll.log", "second-poll.log")) {
            Files.createSymbolicLink(source.getFile(name), Path.of("absent"));
            waitUntil("a poll", () -> follower.readLog().contains(name));
        }
        for (Path file : files) {
            Files.delete(file);
        }
    }

    private static List<JsonNode> readDuplicateGaps(FollowedSource source) throws Exception {
        return gateway.readOwnEntries("auditlog:gap").stream()
                .map(GatewayProcess.JSON::readTree)
                .filter(gap -> gap.get("source").asString().equals(source.name())
                        && gap.get("cause").asString().equals("possible_duplicate"))
                .toList();
    }

    private static String joinLines(List<String> records) {
        return String.join("\n", records) + "\n";
    }
}
