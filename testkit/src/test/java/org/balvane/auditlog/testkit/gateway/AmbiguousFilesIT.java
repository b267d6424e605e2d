package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.concatenateLists;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createRecords;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createTimedRecords;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Followed files that may be copies of others, or whose writer may not have finished. All tests share one gateway. */
class AmbiguousFilesIT {
    /** Longer than the gateway's newline timeout. */
    private static final Duration WRITER_PAUSE = Duration.ofSeconds(2);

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
    void reportsTheRecordsOfAFileWhoseStartIsRemoved() throws Exception {
        List<String> records = createTimedRecords("trimmed", 60);
        FollowedSource source = saveFile("lines", records.subList(0, 50));

        replaceFile(source, records.subList(30, 60));

        gateway.expectSource(
                source, concatenateLists(records.subList(0, 50), records.subList(30, 60)), "possible_duplicate");
    }

    @Test
    void reportsAReplacementThatLacksTheSecondRecord() throws Exception {
        List<String> records = createTimedRecords("edited", 20);
        FollowedSource source = saveFile("lines", records);
        List<String> edited = concatenateLists(records.subList(0, 1), records.subList(2, 20));

        replaceFile(source, edited);

        gateway.expectSource(source, concatenateLists(records, edited), "possible_duplicate");
    }

    @Test
    void savesOnlyAReportedFragmentOfACopyThatPausesInsideARecord() throws Exception {
        List<String> records = createTimedRecords("copied", 50);
        FollowedSource source = saveFile("lines", records);
        String text = Files.readString(source.getFile("a.log"));
        int cutIndex = text.indexOf(records.get(7)) + 40;
        List<String> saved = concatenateLists(records, List.of(records.get(7).substring(0, 40)));

        source.appendText("b.log", text.substring(0, cutIndex));
        gateway.expectSource(source, saved, "assumed_duplicate", "record_torn");
        source.appendText("b.log", text.substring(cutIndex) + "new\n");

        gateway.expectEntries(source.name(), concatenateLists(saved, List.of("new")));
    }

    @Test
    void savesTheUnterminatedRecordOfAFileAndItsCopyOnce() throws Exception {
        List<String> records = createTimedRecords("copied", 6);
        FollowedSource source = saveFile("lines", records.subList(0, 5));

        Files.copy(source.appendText("a.log", records.getLast()), source.getFile("b.log"));
        Thread.sleep(WRITER_PAUSE);

        gateway.expectSource(source, records, "assumed_duplicate", "assumed_duplicate");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void savesEqualFilesWithoutATimestamp(boolean hasNewline) throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> records = createRecords("02:00:00 npi=1234567890", 3);
        String text = String.join("\n", records) + (hasNewline ? "\n" : "");
        source.appendText("monday.log", text);
        gateway.expectEntries(source.name(), records);

        source.appendText("tuesday.log", text);

        gateway.expectSource(source, concatenateLists(records, records));
    }

    @Test
    void savesTheCopyOfOneJsonRecordOnce() throws Exception {
        List<String> records = List.of("{\"time\":1799400000000}");
        FollowedSource source = saveFile("jsonlog", records);

        source.appendLines("b.log", records);

        gateway.expectSource(source, records, "assumed_duplicate");
    }

    /** See journal/second-writer-counts-as-a-copy.md. */
    @Test
    @ExpectedFailure(message = "(?s).*records of both writers.*")
    void savesTheEqualRecordsOfASecondWriter() throws Exception {
        List<String> records = createTimedRecords("equal", 1);
        FollowedSource source = saveFile("lines", records);

        source.appendLines("b.log", records);
        GatewayProcess.waitUntil(
                "a gap entry",
                () -> gateway.readGapCauses(source.name()).stream().anyMatch(cause -> cause.endsWith("_duplicate")));

        assertThat(gateway.readOwnEntries(source.name()))
                .as("records of both writers")
                .hasSize(2);
    }

    @Test
    @ExpectedFailure(message = "(?s).*records of the compressed file.*")
    void savesTheRecordsOfAFileThatIsCompressedDuringADowntime() throws Exception {
        FollowedSource source = saveFile("lines", List.of("one"));
        gateway.kill();
        try (OutputStream compressed = new GZIPOutputStream(Files.newOutputStream(source.getFile("a.log.1.gz")))) {
            Files.copy(source.appendText("a.log", "two\n"), compressed);
        }
        replaceFile(source, List.of("three"));

        gateway.start();
        GatewayProcess.waitUntil(
                "the new file", () -> gateway.readOwnEntries(source.name()).contains("three"));

        assertThat(gateway.readOwnEntries(source.name()))
                .as("records of the compressed file")
                .contains("two");
    }

    @Test
    void savesAKnownHeaderLineWithoutAGapEntry() throws Exception {
        FollowedSource source = saveFile("lines", List.of("header", "one"));
        replaceFile(source, List.of("header", "two"));
        gateway.expectSource(source, List.of("header", "one", "header", "two"));

        source.appendText("b.log", "header\n");

        gateway.expectSource(source, List.of("header", "one", "header", "two", "header"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"jsonlog|{\"a\":|1}", "csvlog|1,\"a|b\""})
    void waitsBeyondTheTimeoutForAVisiblyIncompleteRecord(String format, String prefix, String suffix)
            throws Exception {
        FollowedSource source = pool.takeSource(format);
        String gauge = "source_lasting_problems{source=\"" + source.name() + "\"}";
        source.appendText("a.log", prefix);
        waitUntil("the problem", () -> gateway.readMetric(gauge) == 1);

        source.appendText("a.log", suffix + "\n" + prefix);
        gateway.expectSource(source, List.of(prefix + suffix));

        waitUntil("the second problem", () -> gateway.readLog().contains(source.getFile("a.log") + ", line 2"));
        source.appendText("b.log", "{}\n");
        gateway.expectSource(source, List.of(prefix + suffix, prefix, "{}"), "record_torn");
        waitUntil("no problem", () -> gateway.readMetric(gauge) == 0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "jsonlog|{\"timestamp\":\"2027-01-08 10:00:00.123 UTC\",\"pid\":77}",
                "csvlog|2027-01-08 10:00:00.123 UTC,,,77,,65a.4d,1,\"quoted 2027-01-08 10:00:00.123 UTC,,,77,,65a.4d,1\""
            })
    void separatesTwoTornRecordsFromTheNextOne(String format, String record) throws Exception {
        FollowedSource source = pool.takeSource(format);
        List<String> parts = List.of(record.substring(0, 43), record.substring(0, 42), record);

        source.appendLines("a.log", List.of(String.join("", parts), record));

        gateway.expectSource(source, concatenateLists(parts, List.of(record)), "record_torn");
    }

    @Test
    void keepsADeletedFileOpenWhileOnlyAnotherWritersFileGrows() throws Exception {
        FollowedSource source = saveFile("lines", List.of("one"));
        Path deleted = source.appendText("b.log", "two\n");
        gateway.expectSource(source, List.of("one", "two"));

        FollowedSource superseded = saveFile("lines", List.of("first"));

        try (Writer writer = Files.newBufferedWriter(deleted, StandardOpenOption.APPEND);
                Writer lateWriter = Files.newBufferedWriter(superseded.getFile("a.log"), StandardOpenOption.APPEND)) {
            Files.delete(deleted);
            Files.delete(superseded.getFile("a.log"));
            Thread.sleep(WRITER_PAUSE);
            superseded.appendText("a.log", "successor\n");
            source.appendText("a.log", "three\n");
            Thread.sleep(Duration.ofSeconds(30));
            writer.write("four\n");
            lateWriter.write("late\n");
        }

        gateway.expectSource(superseded, List.of("first", "successor", "late"));
        gateway.expectSource(source, List.of("one", "two", "three", "four"));
    }

    @Test
    void reportsAShortStallOnlyIfItMayHaveHiddenRecords() throws Exception {
        FollowedSource truncated = pool.takeSource("lines");
        truncated.appendText("b.log", "");
        truncated.appendText("a.log", "one\n");
        gateway.expectSource(truncated, List.of("one"));
        FollowedSource deleted = saveFile("lines", List.of("one"));
        FollowedSource growing = saveFile("lines", List.of("one"));
        int truncatedGapCount = gateway.readGapCauses(truncated.name()).size();
        int deletedGapCount = gateway.readGapCauses(deleted.name()).size();
        int growingGapCount = gateway.readGapCauses(growing.name()).size();

        gateway.sendSignal("STOP");
        try {
            Thread.sleep(Duration.ofSeconds(3));
            Files.delete(deleted.appendText("b.log", "lost\n"));
            FollowedSource.truncateFile(truncated.appendText("b.log", "lost\n"), 0);
            growing.appendText("a.log", "two\n");
        } finally {
            gateway.sendSignal("CONT");
        }

        waitUntil(
                "the deletion's gap entry",
                () -> gateway.readGapCauses(deleted.name()).size() > deletedGapCount);
        waitUntil(
                "the truncation's gap entry",
                () -> gateway.readGapCauses(truncated.name()).size() > truncatedGapCount);
        gateway.expectSource(growing, List.of("one", "two"));
        assertThat(gateway.readGapCauses(growing.name())).hasSize(growingGapCount);
    }

    @Test
    void reportsRecordsThatAreWrittenAndRemovedBetweenTwoPolls() throws Exception {
        FollowedSource truncated = pool.takeSource("lines");
        truncated.appendText("b.log", "");
        truncated.appendText("a.log", "one\n");
        gateway.expectSource(truncated, List.of("one"));
        FollowedSource deleted = saveFile("lines", List.of("one"));
        FollowedSource renamed = saveFile("lines", List.of("one"));
        int restartGapCount = gateway.readGapCauses(renamed.name()).size();

        gateway.sendSignal("STOP");
        try {
            Files.delete(deleted.appendText("b.log", "lost\n"));
            deleted.appendText("c.log", "two\n");
            FollowedSource.truncateFile(truncated.appendText("b.log", "lost\n"), 0);
            Files.delete(renamed.appendText("temporary", "unrelated\n"));
            Files.move(renamed.appendText("b.log", "two\n"), renamed.getFile("b.log.1"));
        } finally {
            gateway.sendSignal("CONT");
        }

        gateway.expectSource(deleted, List.of("one", "two"));
        gateway.expectSource(renamed, List.of("one", "two"));
        waitUntil(
                "the deletion's gap entry",
                () -> gateway.readGapCauses(deleted.name()).size() > restartGapCount);
        waitUntil(
                "the truncation's gap entry",
                () -> gateway.readGapCauses(truncated.name()).size() > restartGapCount);
        assertThat(gateway.readGapCauses(renamed.name())).hasSize(restartGapCount);
    }

    @Test
    void reportsAnExcerptOfTwoFilesUnderANewName() throws Exception {
        List<String> records = createTimedRecords("excerpted", 40);
        FollowedSource source = saveFile("lines", records.subList(0, 20));
        source.appendLines("b.log", records.subList(20, 40));
        gateway.expectSource(source, records);
        List<String> excerpt = List.of(records.get(0), records.get(12), records.get(33));

        source.appendLines("c.log", excerpt);

        gateway.expectSource(source, concatenateLists(records, excerpt), "possible_duplicate");
    }

    @Test
    void reportsNoRecurringLineOfFilesThatStartDifferently() throws Exception {
        List<String> banner = List.of("Example Database", "Fri Jan  8 10:00:00 2027 +00:00", "ACTION : 'CONNECT'");
        List<String> first = concatenateLists(List.of("Audit file 1"), banner);
        List<String> second = concatenateLists(List.of("Audit file 2"), banner);
        FollowedSource source = saveFile("lines", first);

        source.appendLines("b.log", second);

        gateway.expectSource(source, concatenateLists(first, second));
    }

    @Test
    void savesAnAssumedCopyWholeOnceItDiffersFromItsOriginal() throws Exception {
        List<String> shared = createTimedRecords("shared", 2);
        List<String> first = concatenateLists(shared, List.of("first"));
        FollowedSource source = saveFile("lines", first);
        source.appendLines("b.log", shared);
        gateway.expectSource(source, first, "assumed_duplicate");
        gateway.kill();

        source.appendText("b.log", "second\n");

        gateway.start().expectSource(source, concatenateLists(first, shared, List.of("second")), "assumed_duplicate");
    }

    @Test
    void savesEqualRecordsThatAreWrittenAfterATruncation() throws Exception {
        List<String> records = createRecords("recurring", 3);
        FollowedSource source = saveFile("lines", records);

        FollowedSource.truncateFile(source.getFile("a.log"), 0);
        Thread.sleep(50);
        source.appendLines("a.log", records);

        gateway.expectSource(source, concatenateLists(records, records), "file_rewritten");
    }

    @Test
    void savesAnEqualFileWithARotatedNameIfNothingIsTruncated() throws Exception {
        List<String> records = createRecords("recurring", 3);
        FollowedSource source = saveFile("lines", records);

        source.appendLines("a.log.1", records);

        gateway.expectSource(source, concatenateLists(records, records));
    }

    /** The first truncation is invisible, so its copy still waits at the second. */
    @Test
    void attributesATruncationToTheLongerOfTwoCopies() throws Exception {
        FollowedSource source = saveFile("lines", Collections.nCopies(5, "equal"));
        source.appendLines("a.log.2", Collections.nCopies(2, "equal"));
        waitUntil("the copy is open", () -> gateway.listOpenFiles().contains(source.name() + "/a.log.2"));

        Files.copy(source.getFile("a.log"), source.getFile("a.log.1"));
        FollowedSource.truncateFile(source.getFile("a.log"), 0);

        gateway.expectSource(source, Collections.nCopies(7, "equal"), "file_rewritten", "assumed_duplicate");
    }

    @Test
    void reportsTheRecordsAfterTheLastTimestampOfACopy() throws Exception {
        List<String> records = concatenateLists(createTimedRecords("failed", 1), List.of("  at frame"));
        FollowedSource source = saveFile("lines", records);

        replaceFile(source, records);

        gateway.expectSource(
                source, concatenateLists(records, List.of("  at frame")), "assumed_duplicate", "possible_duplicate");
    }

    @Test
    void reportsAFileThatEqualsADeletedOne() throws Exception {
        List<String> records = createRecords("moved", 3);
        FollowedSource source = saveFile("lines", records);

        Files.delete(source.getFile("a.log"));
        source.appendLines("a.log.1", records);

        gateway.expectSource(source, concatenateLists(records, records), "possible_duplicate");
    }

    @Test
    void attributesARenamecopyToOneEqualCopy() throws Exception {
        FollowedSource source = saveFile("lines", List.of("one"));
        Path original = Files.move(source.getFile("a.log"), source.getFile("a.log.tmp"));
        source.appendText("a.log.tmp", "two\n");
        gateway.expectSource(source, List.of("one", "two"));

        source.appendText("a.log.3", "one\nsix\n");
        Files.copy(original, source.getFile("a.log.2"));
        Files.copy(original, source.getFile("a.log.1"));
        Files.delete(original);

        // Files that are written within one clock tick are read in either order.
        GatewayProcess.waitUntil(
                "six entries", () -> gateway.readOwnEntries(source.name()).size() >= 6);
        gateway.expectEntries(
                source.name(),
                gateway.readOwnEntries(source.name()).get(3).equals("six")
                        ? List.of("one", "two", "one", "six", "one", "two")
                        : List.of("one", "two", "one", "two", "one", "six"));
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void removesAShortHoleThatAWriterLeavesAfterATruncation(int emptyLineCount) throws Exception {
        FollowedSource source = pool.takeSource("lines");
        try (Writer writer = Files.newBufferedWriter(source.getFile("a.log"))) {
            writer.append("zero\n").flush();
            gateway.expectSource(source, List.of("zero"));

            FollowedSource.truncateFile(source.getFile("a.log"), 0);
            writer.write("\n".repeat(emptyLineCount) + "the first record after the hole\n\0data\n");
        }

        gateway.expectSource(
                source, List.of("zero", "the first record after the hole", "\0data"), "file_rewritten", "record_torn");
    }

    @Test
    void savesEachElementOfAnOpenJsonArrayOnce() throws Exception {
        FollowedSource source = pool.takeSource("jsonlog");
        List<String> records = List.of("{\"id\": 0}", "{\"id\": 1}", "{\"id\": 2}");
        source.appendText("a.log", "[\n" + records.getFirst());
        gateway.expectSource(source, records.subList(0, 1));

        source.appendText("a.log", ",\n" + records.get(1) + ",\n" + records.get(2) + "\n]\n");

        gateway.expectSource(source, records);
        assertThat(gateway.readMetric("source_problems_total{source=\"" + source.name() + "\"}"))
                .isZero();
    }

    @Test
    void reportsAnAppendThatATruncationUndoesButNoChangeOfAttributes() throws Exception {
        FollowedSource truncated = saveFile("lines", List.of("one"));
        FollowedSource touched = saveFile("lines", List.of("one"));
        int restartGapCount = gateway.readGapCauses(touched.name()).size();

        gateway.sendSignal("STOP");
        try {
            FollowedSource.truncateFile(truncated.appendText("a.log", "lost\n"), "one\n".length());
            Files.setLastModifiedTime(touched.getFile("a.log"), FileTime.from(Instant.now()));
        } finally {
            gateway.sendSignal("CONT");
        }

        waitUntil(
                "the truncation's gap entry",
                () -> gateway.readGapCauses(truncated.name()).size() > restartGapCount);
        touched.appendText("a.log", "two\n");
        gateway.expectSource(touched, List.of("one", "two"));
        assertThat(gateway.readGapCauses(touched.name())).hasSize(restartGapCount);
    }

    @Test
    void reportsEachAppendThatIsUndoneAndOverwrittenBetweenTwoPolls() throws Exception {
        FollowedSource source = saveFile("lines", List.of("one"));
        for (int round = 0; round < 5; round++) {
            int gapCount = gateway.readGapCauses(source.name()).size();
            long size = Files.size(source.getFile("a.log"));

            source.appendText("a.log", "lost\n");
            Thread.sleep(80);
            FollowedSource.truncateFile(source.getFile("a.log"), size);
            Thread.sleep(80);
            source.appendText("a.log", "record " + round + "\n");

            // A poll that sees the first append reports file_rewritten instead of not_watching.
            waitUntil(
                    "gap entry " + round,
                    () -> gateway.readGapCauses(source.name()).size() > gapCount);
            String last = "record " + round;
            waitUntil(
                    last + " is saved",
                    () -> gateway.readOwnEntries(source.name()).contains(last));
        }
    }

    @Test
    void reportsTheWriterOfAFileThatWasClosedAfterAnHour() throws Exception {
        FollowedSource deleted = createRotatedSource();
        FollowedSource moved = createRotatedSource();
        FollowedSource finished = createRotatedSource();
        List<String> saved = List.of("old", "successor", "next");

        try (FileChannel deletedWriter = FileChannel.open(deleted.getFile("a.log"), StandardOpenOption.APPEND);
                FileChannel movedWriter = FileChannel.open(moved.getFile("a.log"), StandardOpenOption.APPEND)) {
            Files.delete(finished.getFile("a.log"));
            Files.move(moved.getFile("a.log"), root.resolve("moved.log"));
            Thread.sleep(WRITER_PAUSE);
            Files.delete(deleted.getFile("a.log"));
            Thread.sleep(WRITER_PAUSE);
            for (FollowedSource source : List.of(finished, moved, deleted)) {
                source.appendText("b.log", "next\n");
            }
            gateway.expectSource(deleted, saved, "file_missing");
            gateway.expectSource(moved, saved);

            deletedWriter.write(StandardCharsets.UTF_8.encode("late\n"));
            movedWriter.write(StandardCharsets.UTF_8.encode("late\n"));
        }

        gateway.expectSource(deleted, saved, "file_missing", "file_missing");
        gateway.expectSource(moved, saved, "file_missing");
        gateway.expectSource(finished, saved);
    }

    @Test
    void reportsWritesToMovedFilesDuringAndAfterARestart() throws Exception {
        List<FollowedSource> sources =
                List.of(createRotatedSource(), createRotatedSource(), createRotatedSource(), createRotatedSource());
        List<Path> movedFiles = new ArrayList<>();
        for (FollowedSource source : sources) {
            movedFiles.add(Files.move(source.getFile("a.log"), root.resolve(source.name() + ".moved")));
        }
        Thread.sleep(WRITER_PAUSE);
        for (FollowedSource source : sources) {
            source.appendText("b.log", "next\n");
        }
        waitUntil("the moved files are closed", () -> !gateway.listOpenFiles().contains(".moved"));
        Thread.sleep(WRITER_PAUSE);

        gateway.kill();
        Files.writeString(movedFiles.get(0), "late\n", StandardOpenOption.APPEND);
        Files.writeString(
                Files.move(movedFiles.get(3), root.resolve("moved-twice")), "late\n", StandardOpenOption.APPEND);
        List<String> saved = List.of("old", "successor", "next");
        gateway.start().expectSource(sources.get(0), saved, "file_missing");
        gateway.expectSource(sources.get(1), saved);
        Files.writeString(movedFiles.get(1), "late\n", StandardOpenOption.APPEND);

        gateway.expectSource(sources.get(1), saved, "file_missing");
        gateway.expectSource(sources.get(2), saved);
        gateway.expectSource(sources.get(3), saved, "file_missing");
    }

    /** Returns a source whose file a.log was last written two hours ago, and has the successor b.log. */
    private static FollowedSource createRotatedSource() throws Exception {
        FollowedSource source = saveFile("lines", List.of("old"));
        Files.setLastModifiedTime(
                source.getFile("a.log"), FileTime.from(Instant.now().minus(Duration.ofHours(2))));
        source.appendText("b.log", "successor\n");
        gateway.expectSource(source, List.of("old", "successor"));
        return source;
    }

    /** Returns a source whose file a.log has {@code records}, once they are saved. */
    private static FollowedSource saveFile(String format, List<String> records) throws Exception {
        FollowedSource source = pool.takeSource(format);
        source.appendLines("a.log", records);
        gateway.expectSource(source, records);
        return source;
    }

    private static void replaceFile(FollowedSource source, List<String> records) throws IOException {
        Files.move(source.appendLines("temporary", records), source.getFile("a.log"), StandardCopyOption.ATOMIC_MOVE);
    }
}
