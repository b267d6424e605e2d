package org.balvane.auditlog.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkloadTest {
    private static final MemberSet ALL = MemberSet.ofAll(45);
    private static final String HEADER = "offset_us,member,client,key,payload_index\n";

    @TempDir
    private Path directory;

    @Test
    void generatedLoadHasTheStatedShape() {
        List<PlannedEntry> entries =
                takeAll(new GeneratedWorkload(50_000, Duration.ofSeconds(2), ALL, ALL, null, false));

        IntSummaryStatistics lengths = entries.stream()
                .mapToInt(planned -> planned.entry().data().length())
                .summaryStatistics();
        assertThat(lengths.getCount()).isEqualTo(100_000);
        assertThat(lengths.getAverage()).isBetween(995.0, 1055.0);
        assertThat(lengths.getMax()).isBetween(32 * 1024, 64 * 1024);
        assertThat(entries.stream().filter(planned -> planned.member() == 0).count())
                .isBetween(19_000L, 21_000L);
        assertThat(entries.stream()
                        .filter(planned -> planned.entry().key().toUtf8().equals("patient-1"))
                        .count())
                .isBetween(800L, 1200L);
        assertThat(entries.getLast().offsetNanos()).isEqualTo(1_999_980_000L);
    }

    @Test
    void selectsTheEntriesOfSomeShards() {
        List<PlannedEntry> entries = takeAll(new GeneratedWorkload(4000, Duration.ofSeconds(1), ALL, ALL, null, false)
                .selectShards(List.of(1, 3), 4));

        assertThat(entries)
                .hasSizeBetween(1600, 2400)
                .extracting(planned -> Entry.computeShard(planned.entry().key(), 4))
                .containsOnly(1, 3);
    }

    @Test
    void generatedEntriesAreNewAndIncompressible() throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        int length = 0;
        try (DeflaterOutputStream deflater = new DeflaterOutputStream(compressed)) {
            for (int run = 0; run < 10; run++) {
                for (PlannedEntry planned :
                        takeAll(new GeneratedWorkload(5, Duration.ofSeconds(1), ALL, ALL, null, false))) {
                    deflater.write(planned.entry().data().toByteArray());
                    length += planned.entry().data().length();
                }
            }
        }
        assertThat(compressed.size()).isGreaterThan(length);
    }

    @Test
    void sharesOfDisjointMembersAddUpToTheRate() {
        MemberSet first = MemberSet.of(0, 44);
        List<PlannedEntry> part = takeAll(new GeneratedWorkload(1000, Duration.ofSeconds(1), ALL, first, null, false));
        List<PlannedEntry> rest =
                takeAll(new GeneratedWorkload(1000, Duration.ofSeconds(1), ALL, ALL.subtract(first), null, false));

        assertThat(part.size() + rest.size()).isEqualTo(1000);
        assertThat(part).allMatch(planned -> first.contains(planned.member()));
        assertThat(takeAll(new GeneratedWorkload(1000, Duration.ofSeconds(1), ALL, MemberSet.EMPTY, null, false)))
                .isEmpty();
    }

    @Test
    void floodIsMergedInOrderOfTime() {
        List<PlannedEntry> entries = takeAll(Workload.merge(
                new GeneratedWorkload(30, Duration.ofSeconds(1), ALL, ALL, null, false),
                new GeneratedWorkload(70, Duration.ofSeconds(1), MemberSet.of(7), ALL, Bytes.fromUtf8("hot"), true)));

        assertThat(entries).hasSize(100).map(PlannedEntry::offsetNanos).isSorted();
        assertThat(entries.stream().filter(PlannedEntry::isFlood))
                .hasSize(70)
                .allMatch(planned ->
                        planned.member() == 7 && planned.entry().key().toUtf8().equals("hot"));
    }

    @Test
    void traceRowsKeepTheirNumbersAndAreSentInOrderOfTime() throws IOException {
        TraceWorkload trace = readTrace(HEADER + "20,0,a,\"x,y\",1\r\n10,1,b,k,0\n30,2,c,k,0\n");

        assertThat(takeAll(trace))
                .extracting(
                        PlannedEntry::offsetNanos,
                        planned -> planned.entry().key().toUtf8(),
                        planned -> planned.entry().data().toUtf8())
                .containsExactly(tuple(10_000L, "k", "1 first"), tuple(20_000L, "x,y", "0 second"));
        assertThat(trace.getDuration()).isEqualTo(Duration.ofNanos(30_000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,4,a,k,0 | member is '4'
            1,0,a,k,2 | payload_index is '2'
            -1,0,a,k,0 | offset_us is '-1'
            1,0,a,k | field count is 4
            """)
    void invalidTraceRowIsNamed(String row, String message) {
        assertThatThrownBy(() -> readTrace(HEADER + "0,0,a,k,0\n" + row))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("row 1: " + message);
    }

    private TraceWorkload readTrace(String content) throws IOException {
        return new TraceWorkload(
                Files.writeString(directory.resolve("trace.csv"), content),
                Files.writeString(directory.resolve("payloads"), "first\nsecond\n"),
                4,
                MemberSet.of(0, 1));
    }

    private static List<PlannedEntry> takeAll(Workload workload) {
        return Stream.generate(workload::takeNext).takeWhile(Objects::nonNull).toList();
    }
}
