package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.audit.Finding.Kind;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodAuditTest {
    private static final long FIRST_HEIGHT = 30;
    private static final long END_HEIGHT = 60;

    private final TestCluster cluster = new TestCluster(4, 1);
    private final TestChain chain = new TestChain(cluster, 0);

    @TempDir
    private Path directory;

    private Path log;

    @BeforeEach
    void writeLog() throws IOException {
        appendWindows(chain, 45);
        log = TestLogs.writeLog(directory.resolve("log"), chain);
    }

    @Test
    void verifiesOnlyThePeriodAndAcceptsReceiptsOutsideIt() throws Exception {
        Files.delete(findSegment(10).path());
        Files.delete(findSegment(80).path());
        Path receipts =
                TestLogs.writeReceipts(directory.resolve("receipts"), TestLogs.createReceipts(chain), cluster.chain);

        AuditReport report = runAudit(createPeriod(FIRST_HEIGHT, END_HEIGHT), receipts);

        assertThat(report.findings()).isEmpty();
        assertThat(report.receiptsInLog()).isFalse();
        ShardReport shard = report.shards().getFirst();
        assertThat(shard.complete()).isFalse();
        assertThat(shard.firstIndex())
                .isBetween(
                        chain.getBlock(20).getFirstIndex(),
                        chain.getBlock(FIRST_HEIGHT).getFirstIndex());
        assertThat(shard.height()).isBetween(END_HEIGHT - 1, 70L);
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRST_HEIGHT, 45, END_HEIGHT - 2})
    void findsAMissingSegmentAnywhereInThePeriod(long height) throws Exception {
        Files.delete(findSegment(height).path());

        assertThat(runAudit(createPeriod(FIRST_HEIGHT, END_HEIGHT)).findings())
                .extracting(Finding::kind)
                .containsExactly(Kind.MISSING_SEGMENT);
    }

    @Test
    void acceptsAReceiptOfAnEpochAfterThePeriod() throws Exception {
        chain.appendRecords(List.of(chain.signSettings(Map.of("range_bytes", 1L))));
        chain.appendEntries(10, 300);
        log = TestLogs.writeLog(directory.resolve("longer"), chain);
        Path receipts = TestLogs.writeReceipts(
                directory.resolve("receipts"),
                TestLogs.createReceipts(chain),
                chain.getState().getConfigurations());

        assertThat(runAudit(createPeriod(FIRST_HEIGHT, END_HEIGHT), receipts).findings())
                .isEmpty();
    }

    @Test
    void findsASegmentThatMovesToAnArchiveDuringTheAudit() throws Exception {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        SegmentInventory inventory = SegmentInventory.scan(List.of(directory));
        Path moved = findSegment(45).path();
        Files.move(moved, archive.resolve(moved.getFileName()));
        AuditPeriod period = createPeriod(FIRST_HEIGHT, END_HEIGHT);

        AuditReport report = Audit.run(
                cluster.chain,
                inventory,
                new AuditOptions(List.of(), true, period.until(), false, false, period),
                _ -> {});

        assertThat(report.findings()).isEmpty();
    }

    @Test
    void findsAnAlteredEntry() throws Exception {
        long height = chain.getBlock(45).payload().bundles().isEmpty() ? 46 : 45;
        SegmentEditor.editEntries(
                findSegment(height).path(),
                height,
                entries -> entries.set(0, new Entry(entries.getFirst().key(), Bytes.fromUtf8("altered"))));

        assertThat(runAudit(createPeriod(FIRST_HEIGHT, END_HEIGHT)).findings())
                .extracting(Finding::kind)
                .containsExactly(Kind.INVALID_SEGMENT);
    }

    @Test
    void adjacentPeriodsShareAHash() throws Exception {
        ShardReport first = runAudit(createPeriod(10, FIRST_HEIGHT)).shards().getFirst();
        ShardReport second =
                runAudit(createPeriod(FIRST_HEIGHT, END_HEIGHT)).shards().getFirst();

        assertThat(second.sinceHash()).isEqualTo(first.checkpointHash());
    }

    @Test
    void aPeriodBeyondTheLogIsAWarning() throws Exception {
        AuditReport report = runAudit(
                new AuditPeriod(getTime(END_HEIGHT), getTime(END_HEIGHT).plusSeconds(3600), Map.of()));

        assertThat(report.findings()).isEmpty();
        assertThat(report.warnings()).singleElement().asString().contains("before the end of the period");
    }

    @Test
    void aStartBeyondTheLogIsAWarning() throws Exception {
        AuditReport report = runAudit(new AuditPeriod(getTime(END_HEIGHT).plusSeconds(3600), Instant.MAX, Map.of()));

        assertThat(report.warnings()).singleElement().asString().contains("before the start of the period");
    }

    @Test
    void continuesOnlyTheLogThatAnEarlierAuditVerified() throws Exception {
        AuditPeriod rest = continueFrom(runAudit(createPeriod(10, END_HEIGHT)));
        Files.delete(findSegment(20).path());
        AuditReport continued = runAudit(rest);
        assertThat(continued.findings()).isEmpty();
        assertThat(continued.shards().getFirst().height()).isEqualTo(chain.getHeight());
        assertThat(runAudit(continueFrom(continued)).findings()).isEmpty();

        log = TestLogs.writeLog(directory.resolve("cut"), chain, 50);
        assertThat(runAudit(rest).findings()).extracting(Finding::kind).containsExactly(Kind.CUT_TAIL);

        TestChain fork = new TestChain(cluster, 0);
        fork.appendEntries(1, 10);
        appendWindows(fork, 45);
        log = TestLogs.writeLog(directory.resolve("fork"), fork);
        assertThat(runAudit(rest).findings()).extracting(Finding::kind).containsExactly(Kind.CONFLICTING_CHECKPOINTS);
    }

    private void appendWindows(TestChain target, int windowCount) {
        for (int count = 0; count < windowCount; count++) {
            target.appendEntries(10, 600);
            new TestReports(cluster, target).appendWindows(1, MemberSet.EMPTY);
        }
    }

    private static AuditPeriod continueFrom(AuditReport report) {
        ShardReport shard = report.shards().getFirst();
        return new AuditPeriod(
                Instant.MIN,
                Instant.MAX,
                Map.of(0, new AuditPeriod.End(0, shard.height(), shard.size(), shard.checkpointHash())));
    }

    private AuditPeriod createPeriod(long firstHeight, long endHeight) {
        return new AuditPeriod(getTime(firstHeight), getTime(endHeight), Map.of());
    }

    private Instant getTime(long height) {
        return Instant.ofEpochMilli(chain.getBlock(height).header().summary().timeMillis());
    }

    private SegmentFile findSegment(long height) throws IOException {
        return SegmentFiles.list(log).stream()
                .filter(file -> file.firstHeight() <= height)
                .toList()
                .getLast();
    }

    private AuditReport runAudit(AuditPeriod period, Path... receiptFiles) throws Exception {
        return Audit.run(
                cluster.chain,
                SegmentInventory.scan(List.of(log)),
                new AuditOptions(List.of(receiptFiles), true, period.until(), false, false, period),
                _ -> {});
    }
}
