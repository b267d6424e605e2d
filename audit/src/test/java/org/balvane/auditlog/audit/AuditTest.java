package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.balvane.auditlog.audit.Finding.Kind;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTest {
    private static final int BLOCK_ENTRY_COUNT = 10;

    private final TestCluster cluster = new TestCluster(4, 2);
    private final TestChain chain = new TestChain(cluster, 0);
    private final TestChain otherShard = new TestChain(cluster, 1);

    @TempDir
    private Path directory;

    @Test
    void verifiesRotationsAReplacementAndABanFromGenesisAlone() throws Exception {
        appendBlocks(chain, 8);
        appendBlocks(otherShard, 2);
        chain.appendRecords(List.of(chain.createEvidence(3)));
        TestLogs.rotateSigningKeys(cluster, List.of(chain, otherShard));
        chain.appendEntries(new ProducerId(2, 5, 1), chain.createEntries(3, 100));
        List<Member> members =
                new ArrayList<>(chain.getState().getConfigurations().getNewest().members());
        Member old = members.get(1);
        members.set(1, new Member("newcomer", old.adminKey(), old.signingKey(), old.tlsAuthority(), old.addresses()));
        chain.activateConfiguration(members, List.of());
        otherShard.activateConfiguration(members, List.of());
        appendBlocks(chain, 8);
        otherShard.appendRecords(List.of(createAnchor(chain, chain.getHeight())));
        Path receipts = writeReceipts(chain);
        TestLogs.writeLog(directory.resolve("0"), chain);
        TestLogs.writeLog(directory.resolve("1"), otherShard);

        AuditReport report = runAudit(new AuditOptions(List.of(receipts), true, Instant.MAX, false, false), directory);

        assertThat(report.findings()).isEmpty();
        assertThat(report.warnings()).isEmpty();
        assertThat(report.receiptCount()).isEqualTo(163);
        assertThat(report.chain().getEpoch()).isEqualTo(2);
        assertThat(report.evidence()).extracting(Evidence::getAccused).containsExactly(3);
        ShardReport shard = report.shards().getFirst();
        assertThat(shard.root())
                .isEqualTo(
                        chain.getState().getFrontier().computeRoot().toBytes().toBase64());
        assertThat(shard.anchoredSize()).isEqualTo(163);
        assertThat(shard.activations())
                .extracting(ShardReport.Activation::firstIndex)
                .containsExactly(80L, 83L);
        assertThat(shard.terms())
                .extracting(ShardReport.Term::cause)
                .startsWith("GENESIS")
                .endsWith("CONFIGURATION", "CONFIGURATION");
        assertThat(shard.members())
                .extracting(ShardReport.MemberStanding::banned)
                .containsExactly(false, false, false, true);
        assertThat(shard.producers())
                .containsExactly(new ShardReport.Producer("0.0.0", 160), new ShardReport.Producer("2.5.1", 3));
        assertThat(runAudit(new AuditOptions(List.of(receipts), true, Instant.MAX, true, false), directory)
                        .shards())
                .isEqualTo(report.shards());
    }

    @ParameterizedTest
    @CsvSource({"alter, 3, 3", "alter, 9, 9", "drop, 0, 0", "drop, 9, 9", "repeat, 4, 5", "repeat, 9, 10", "swap, 6, 6"
    })
    void namesTheFirstBadEntry(String edit, int position, int expectedPosition) throws Exception {
        Path log = writeLongLog();
        SegmentEditor.editEntries(findSegment(log, 12).path(), 12, entries -> {
            switch (edit) {
                case "alter" ->
                    entries.set(position, new Entry(entries.get(position).key(), Bytes.fromUtf8("altered")));
                case "drop" -> entries.remove(position);
                case "repeat" -> entries.add(position, entries.get(position));
                default -> Collections.swap(entries, position, position + 1);
            }
        });

        assertSingleFinding(
                verifyLog(log), Kind.INVALID_SEGMENT, 0, chain.getBlock(12).getFirstIndex() + expectedPosition);
    }

    @Test
    void namesARemovedBlock() throws Exception {
        Path log = writeLongLog();
        SegmentEditor.editBlock(findSegment(log, 12).path(), 12, _ -> Bytes.EMPTY);

        assertSingleFinding(
                verifyLog(log), Kind.INVALID_SEGMENT, 0, chain.getBlock(12).getFirstIndex());
    }

    @Test
    void detectsAnyFlippedBitAndAnyTruncation() throws Exception {
        Path log = writeLongLog();
        Path segment = findSegment(log, 12).path();
        byte[] original = Files.readAllBytes(segment);
        for (int offset = 0; offset < original.length; offset += 97) {
            byte[] flipped = original.clone();
            flipped[offset] ^= 16;
            Files.write(segment, flipped);
            assertThat(verifyLog(segment).findings())
                    .as("flip at %d", offset)
                    .extracting(Finding::kind)
                    .contains(Kind.INVALID_SEGMENT);
            Files.write(segment, Arrays.copyOf(original, offset));
            assertThat(verifyLog(segment).findings())
                    .as("cut at %d", offset)
                    .extracting(Finding::kind)
                    .contains(Kind.INVALID_SEGMENT);
        }
    }

    @Test
    void namesAMissingSegment() throws Exception {
        Path log = writeLongLog();
        SegmentFile segment = findSegment(log, 12);
        Files.delete(segment.path());

        assertSingleFinding(
                verifyLog(log), Kind.MISSING_SEGMENT, 0, segment.range().firstIndex());
    }

    @Test
    void acceptsAPrunedDirectoryOnlyWithItsArchiveOrOnRequest() throws Exception {
        Path log = writeLongLog();
        SegmentFile first = findSegment(log, 1);
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Files.copy(first.path(), archive.resolve(first.path().getFileName()));
        DataDirectory.open(log).prune(first.range(), archive.toString());

        assertSingleFinding(verifyLog(log), Kind.PRUNED, 0, 0);
        assertThat(verifyLog(log, archive).shards().getFirst().complete()).isTrue();
        AuditReport partial = runAudit(new AuditOptions(List.of(), false, Instant.MAX, false, true), log);
        assertThat(partial.findings()).isEmpty();
        assertThat(partial.shards().getFirst().complete()).isFalse();
    }

    @Test
    void aReceiptRevealsACutTail() throws Exception {
        appendBlocks(chain, 10);
        Path log = TestLogs.writeLog(directory.resolve("log"), chain, 8);

        assertThat(verifyLog(log).findings()).isEmpty();
        assertSingleFinding(
                runAudit(new AuditOptions(List.of(writeReceipts(chain)), false, Instant.MAX, false, false), log),
                Kind.CUT_TAIL,
                0,
                70);
    }

    @Test
    void blocksThatLackOnlyTheirCheckpointRecordAreNoCutTail() throws Exception {
        appendBlocks(chain, 10);
        Path log = TestLogs.writeLog(directory.resolve("log"), chain, 8);
        AuditOptions options = new AuditOptions(List.of(writeReceipts(chain)), false, Instant.MAX, false, false);

        for (long height = 9; height <= chain.getHeight(); height++) {
            assertSingleFinding(runAudit(options, log), Kind.CUT_TAIL, 0, 70);
            try (LogStore store = TestLogs.reopenStore(log, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
                store.writeBlock(chain.getBlock(height), () -> {});
            }
        }

        assertThat(runAudit(options, log).findings()).isEmpty();
    }

    @Test
    void anAnchorRevealsACutTailUnlessItIsAfterTheAuditedPeriod() throws Exception {
        appendBlocks(chain, 10);
        otherShard.appendRecords(List.of(createAnchor(chain, chain.getHeight())));
        TestLogs.writeLog(directory.resolve("0"), chain, 8);
        TestLogs.writeLog(directory.resolve("1"), otherShard);

        assertSingleFinding(auditCluster(), Kind.CUT_TAIL, 0, 70);
        assertThat(runAudit(new AuditOptions(List.of(), true, Instant.MIN, false, false), directory)
                        .findings())
                .isEmpty();
    }

    @Test
    void namesAMissingShard() throws Exception {
        writeLongLog();

        assertSingleFinding(auditCluster(), Kind.MISSING_SHARD, 1, 0);
    }

    @Test
    void anchorsContradictAShardRewrittenWithRetiredKeys() throws Exception {
        appendBlocks(chain, 5);
        TestChain forged = copyChain();
        for (int i = 0; i < 12; i++) {
            forged.appendEntries(new ProducerId(1, 9, 0), forged.createEntries(BLOCK_ENTRY_COUNT, 50));
        }
        otherShard.appendRecords(List.of(createAnchor(chain, chain.getHeight())));
        appendBlocks(chain, 3);
        TestLogs.rotateSigningKeys(cluster, List.of(chain, otherShard));
        appendBlocks(chain, 2);
        otherShard.appendRecords(List.of(createAnchor(chain, chain.getHeight())));
        TestLogs.writeLog(directory.resolve("0"), forged);
        TestLogs.writeLog(directory.resolve("1"), otherShard);

        assertThat(verifyLog(directory.resolve("0")).findings()).isEmpty();
        assertSingleFinding(auditCluster(), Kind.CONFLICTING_CHECKPOINTS, 0, 50);
    }

    @Test
    void twoCopiesThatForkNameTheMembersThatSignedBoth() throws Exception {
        appendBlocks(chain, 5);
        TestChain fork = copyChain();
        fork.appendEntries(new ProducerId(1, 9, 0), fork.createEntries(4, 50));
        appendBlocks(chain, 6);

        AuditReport report = verifyLog(
                TestLogs.writeLog(directory.resolve("a"), chain), TestLogs.writeLog(directory.resolve("b"), fork));

        assertSingleFinding(report, Kind.CONFLICTING_CHECKPOINTS, 0, 50);
        assertThat(report.findings().getFirst().doubleSigners())
                .containsExactly("member-" + chain.getState().getHeader().leader());
        assertThat(report.findings().getFirst().toString()).endsWith("proves no lie: member-0, member-1, member-2");
    }

    @Test
    void twoCopiesThatActivateDifferentConfigurationsConflict() throws Exception {
        appendBlocks(chain, 1);
        TestChain fork = copyChain();
        List<Member> members = cluster.chain.getNewest().members();
        chain.activateConfiguration(members, List.of(new ClientId(1, 1)));
        fork.activateConfiguration(members, List.of(new ClientId(2, 2)));

        AuditReport report = verifyLog(
                TestLogs.writeLog(directory.resolve("a"), chain), TestLogs.writeLog(directory.resolve("b"), fork));

        assertThat(report.findings()).extracting(Finding::kind).containsOnly(Kind.CONFLICTING_CONFIGURATIONS);
    }

    @Test
    void aQuorumCannotForgeAProducersEntries() throws Exception {
        appendBlocks(chain, 2);
        Path log = TestLogs.writeLogWithForgedBundle(directory, cluster, chain);

        assertSingleFinding(verifyLog(log), Kind.INVALID_SEGMENT, 0, 20);
    }

    @Test
    void anInvalidReceiptDoesNotHideTheLogsFindings() throws Exception {
        Path log = writeLongLog();
        Files.delete(findSegment(log, 12).path());
        Path receipts = Files.writeString(directory.resolve("receipts.jsonl"), "{}");

        assertThat(runAudit(new AuditOptions(List.of(receipts), false, Instant.MAX, false, false), log)
                        .findings())
                .extracting(Finding::kind)
                .containsExactly(Kind.MISSING_SEGMENT, Kind.INVALID_RECEIPT);
    }

    @Test
    void rejectsTheLogOfAnotherCluster() throws Exception {
        TestChain foreign = new TestChain(new TestCluster(4, 2), 0);
        appendBlocks(foreign, 1);

        assertThat(verifyLog(TestLogs.writeLog(directory, foreign)).findings())
                .isNotEmpty()
                .allSatisfy(finding -> assertThat(finding.message()).contains("is not a shard of this cluster"));
    }

    @Test
    void verifiesADirectoryWhileItIsWritten() throws Exception {
        appendBlocks(chain, 300);
        try (LogStore store = TestLogs.openStore(directory, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            TestLogs.storeBlock(store, chain.getBlock(1), chain.createSnapshot(1));
            CompletableFuture<Void> writer =
                    CompletableFuture.runAsync(() -> LongStream.rangeClosed(2, chain.getHeight())
                            .forEach(height ->
                                    TestLogs.storeBlock(store, chain.getBlock(height), chain.createSnapshot(height))));
            do {
                assertThat(verifyLog(directory).findings()).isEmpty();
            } while (!writer.isDone());
            writer.join();
        }
        assertThat(verifyLog(directory).shards().getFirst().size()).isEqualTo(3000);
    }

    @ParameterizedTest
    @CsvSource({"reverse", "swap", "repeat"})
    void rejectsReorderedAndRepeatedBlockRecords(String edit) throws Exception {
        Path segment = findSegment(writeLongLog(), 1).path();
        SegmentEditor.editRecords(segment, records -> {
            switch (edit) {
                case "reverse" -> Collections.reverse(records.subList(1, records.size()));
                case "swap" ->
                    Collections.swap(records, 1, SegmentEditor.findRecords(records, SegmentEditor.BLOCK_TYPE)[1]);
                default -> records.add(1, records.get(1));
            }
        });
        assertSingleFinding(verifyLog(segment), Kind.INVALID_SEGMENT, 0, 0);
    }

    @Test
    void verifiesAnOpenSegmentThatStartsWithASealedOne() throws Exception {
        Path sealedLog = writeLongLog();
        Path sealed = findSegment(sealedLog, 1).path();
        Path log = directory.resolve("recovered");
        try (LogStore store = TestLogs.openStore(log, chain.getOrigin(), LogStore.DEFAULT_SEGMENT_BYTES)) {
            for (long height = 1; height <= chain.getHeight(); height++) {
                TestLogs.storeBlock(store, chain.getBlock(height), chain.createSnapshot(height));
            }
            Path copy = log.resolve(sealedLog.relativize(sealed));
            Files.createDirectories(copy.getParent());
            Files.copy(sealed, copy);
            // The last checkpoint may not be written yet.
            assertThat(verifyLog(log).shards().getFirst().size()).isGreaterThanOrEqualTo(230);
        }
    }

    @Test
    void acceptsPrunedRangesAroundARestoredSegment() throws Exception {
        Path log = writeLongLog();
        List<SegmentFile> files = SegmentFiles.list(log);
        DataDirectory.open(log).prune(files.get(0).range(), "archive");
        DataDirectory.open(log).prune(files.get(2).range(), "archive");
        AuditReport report = runAudit(new AuditOptions(List.of(), false, Instant.MAX, false, true), log);
        assertThat(report.findings()).isEmpty();
        assertThat(report.shards().getFirst().firstIndex())
                .isEqualTo(files.get(2).range().endIndex());
    }

    @Test
    void findsASegmentThatIsArchivedAndPrunedAfterTheListing() throws Exception {
        Path log = writeLongLog();
        List<SegmentFile> files = SegmentFiles.list(log);
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Files.copy(files.get(0).path(), archive.resolve(files.get(0).path().getFileName()));
        SegmentInventory inventory = SegmentInventory.scan(List.of(log, archive));
        Files.copy(files.get(1).path(), archive.resolve(files.get(1).path().getFileName()));
        DataDirectory.open(log).prune(files.get(0).range(), "archive");
        DataDirectory.open(log).prune(files.get(1).range(), "archive");
        AuditOptions options = new AuditOptions(List.of(), false, Instant.MAX, false, false);
        assertThat(Audit.run(cluster.chain, inventory, options, _ -> {}).findings())
                .isEmpty();

        Files.delete(files.get(2).path());
        assertSingleFinding(
                Audit.run(cluster.chain, inventory, options, _ -> {}),
                Kind.MISSING_SEGMENT,
                0,
                files.get(2).range().firstIndex());
    }

    @Test
    void anAnchorIsRequiredOnlyIfTwoLaterWindowsBeganInTheAuditedPeriod() throws Exception {
        appendBlocks(chain, 10);
        otherShard.appendRecords(List.of(createAnchor(chain, chain.getHeight())));
        TestLogs.closeWindow(cluster, otherShard, 1000);
        TestLogs.closeWindow(cluster, otherShard, 9000);
        TestLogs.writeLog(directory.resolve("0"), chain, 8);
        TestLogs.writeLog(directory.resolve("1"), otherShard);
        assertThat(runAudit(new AuditOptions(List.of(), true, Instant.ofEpochMilli(8999), false, false), directory)
                        .findings())
                .isEmpty();
        assertSingleFinding(
                runAudit(new AuditOptions(List.of(), true, Instant.ofEpochMilli(9000), false, false), directory),
                Kind.CUT_TAIL,
                0,
                70);
    }

    @Test
    void aFileNamedVotesHidesNoArchivedSegment() throws Exception {
        Path segment = findSegment(writeLongLog(), 1).path();
        Path copy = Files.copy(
                segment,
                Files.createDirectories(directory.resolve("archive/shards")).resolve(segment.getFileName()));
        SegmentEditor.editEntries(copy, 2, List::removeFirst);
        Files.createFile(directory.resolve("archive/votes"));
        assertSingleFinding(verifyLog(directory), Kind.INVALID_SEGMENT, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"tmp", "damaged", "retained", "lost-branches"})
    void ignoresTheFilesThatANodeHasSetAside(String subdirectory) throws Exception {
        Path log = writeLongLog();
        Files.writeString(Files.createDirectories(log.resolve(subdirectory)).resolve("000000000001.open"), "torn");
        assertThat(verifyLog(log).findings()).isEmpty();
    }

    @Test
    void branchThatARecoveryHasLostFailsAndItsAnchorsAccuseNobody() throws Exception {
        appendBlocks(chain, 2);
        TestChain lost = copyChain();
        lost.appendEntries(new ProducerId(1, 0, 0), lost.createEntries(5, 100));
        otherShard.appendRecords(List.of(createAnchor(lost, lost.getHeight())));
        chain.appendRecords(List.of(chain.signRecovery(chain.getHeight())));
        appendBlocks(chain, 5);
        TestLogs.writeLog(directory.resolve("0"), chain);
        TestLogs.writeLog(directory.resolve("1"), otherShard);

        assertThat(auditCluster().findings()).isEmpty();

        Path lostLog = TestLogs.writeLog(directory.resolve("lost"), lost);
        AuditOptions options = new AuditOptions(List.of(), false, Instant.MAX, false, false);
        assertSingleFinding(
                Audit.run(
                        chain.getState().getConfigurations(),
                        SegmentInventory.scan(List.of(lostLog)),
                        options,
                        _ -> {}),
                Kind.BEYOND_RECOVERY_POINT,
                0,
                20);
        assertThat(auditCluster().findings())
                .extracting(Finding::kind)
                .contains(Kind.BEYOND_RECOVERY_POINT)
                .doesNotContain(Kind.CONFLICTING_CHECKPOINTS);
    }

    private static void appendBlocks(TestChain target, int blockCount) {
        for (int i = 0; i < blockCount; i++) {
            target.appendEntries(BLOCK_ENTRY_COUNT, 300);
        }
    }

    private static Anchor createAnchor(TestChain source, long height) {
        return new Anchor(source.certify(height).toCertifiedCheckpoint());
    }

    private static SegmentFile findSegment(Path log, long height) throws IOException {
        return SegmentFiles.list(log).stream()
                .filter(file -> file.firstHeight() <= height)
                .toList()
                .getLast();
    }

    private static void assertSingleFinding(AuditReport report, Kind kind, int shard, long index) {
        assertThat(report.findings())
                .extracting(Finding::kind, Finding::shard, Finding::index)
                .containsExactly(tuple(kind, shard, index));
    }

    private TestChain copyChain() {
        TestChain copy = new TestChain(cluster, 0);
        chain.getBlocks().forEach(copy::appendBlock);
        return copy;
    }

    private Path writeLongLog() throws IOException {
        appendBlocks(chain, 24);
        return TestLogs.writeLog(directory.resolve("log"), chain);
    }

    private Path writeReceipts(TestChain source) throws IOException {
        return TestLogs.writeReceipts(
                directory.resolve("receipts.jsonl"),
                TestLogs.createReceipts(source),
                source.getState().getConfigurations());
    }

    private AuditReport verifyLog(Path... paths) throws Exception {
        return runAudit(new AuditOptions(List.of(), false, Instant.MAX, false, false), paths);
    }

    private AuditReport auditCluster() throws Exception {
        return runAudit(new AuditOptions(List.of(), true, Instant.MAX, false, false), directory);
    }

    private AuditReport runAudit(AuditOptions options, Path... paths) throws Exception {
        return Audit.run(cluster.chain, SegmentInventory.scan(List.of(paths)), options, _ -> {});
    }
}
