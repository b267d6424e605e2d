package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogHistoryTest {
    private final TestChain chain = TestChain.createMixed(700);

    @TempDir
    Path directory;

    @Test
    void answersLikeTheChainWhileRunningAfterARestartAndWithoutIndexFiles() throws IOException {
        try (TestStore test = TestStore.create(directory, chain)) {
            test.appendTo(chain.getHeight());
            checkAllQueries(test);
            assertThat(test.damageReports).isEmpty();
        }
        try (TestStore test = TestStore.open(directory, chain)) {
            checkAllQueries(test);
        }
        DataLayout layout = new DataLayout(directory);
        for (SegmentFile file : SegmentFiles.list(directory)) {
            if (file.range() != null && file.firstHeight() % 2 == 0) {
                Files.delete(layout.getIndex(file.range()));
            } else if (file.range() != null) {
                TestStore.flipBit(layout.getIndex(file.range()), Files.size(layout.getIndex(file.range())) / 2);
            }
        }
        try (TestStore test = TestStore.open(directory, chain)) {
            checkAllQueries(test);
            assertThat(test.damageReports).isNotEmpty().allMatch(report -> report.contains("rebuilt"));
        }
    }

    @Test
    void readsSucceedWhileSegmentsAreSealed() throws Exception {
        try (TestStore test = TestStore.create(directory, chain)) {
            test.appendTo(2);
            CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
                for (long height = 0; height < chain.getHeight() && !test.failure.isDone(); ) {
                    height = test.history.getHeight();
                    long first = Math.max(1, height - height % 17);
                    assertThat(test.history.readHeaders(first).getHeaders().getFirst())
                            .isEqualTo(chain.getBlock(first).header());
                    test.history.readSegmentStart(height);
                }
            });
            test.appendTo(chain.getHeight());
            reader.get(60, TimeUnit.SECONDS);
            assertThat(test.damageReports).isEmpty();
        }
    }

    @Test
    void refusesReadsInAGapUntilItIsFilled() throws Exception {
        try (TestStore test = TestStore.create(directory, chain)) {
            test.appendTo(100);
            test.installSnapshot(400);
            assertThat(test.maintenance.findGaps())
                    .containsExactly(new HistoryMaintenance.Gap(101, chain.certify(400)));
            test.appendTo(chain.getHeight());
            long gapStart = chain.getBlock(100).header().treeSize();
            long gapEnd = chain.getBlock(400).header().treeSize();
            assertUnavailable(Reason.GAP, () -> test.history.readBlock(101));
            assertUnavailable(Reason.GAP, () -> test.history.readHeaders(400));
            assertUnavailable(Reason.GAP, () -> test.history.readBlockOfLeaf(gapEnd - 1));
            assertUnavailable(Reason.GAP, () -> test.history.getSubtreeRoot(0, gapStart));
            assertUnavailable(Reason.GAP, () -> test.history.findFirstIndexAt(50_000));
            assertUnavailable(Reason.GAP, () -> test.history.findKey(TestChain.getKey(1), 0, gapEnd, 10_000));
            long size = chain.leaves.size();
            MemoryTree tree = chain.buildTree();
            for (int index = 0; index < size; index++) {
                Leaf leaf = chain.leaves.get(index);
                if (index >= gapStart && index < gapEnd) {
                    assertUnavailable(Reason.GAP, () -> test.history.findLeafIndex(leaf.producer(), leaf.sequence()));
                } else {
                    assertThat(test.history.findLeafIndex(leaf.producer(), leaf.sequence()))
                            .hasValue(index);
                }
                if (index >= gapEnd) {
                    assertThat(MerkleProofs.buildInclusionProof(test.history, index, size))
                            .isEqualTo(MerkleProofs.buildInclusionProof(tree, index, size));
                }
            }
            test.importRange(250, 400);
            assertThat(test.maintenance.findGaps())
                    .containsExactly(new HistoryMaintenance.Gap(101, chain.certify(250)));
            test.importRange(45, 250);
            assertThat(test.maintenance.findGaps()).isEmpty();
            checkAllQueries(test);
        }
    }

    @Test
    void anImportThatDoesNotReachTheTrustedCheckpointChangesNothing() throws Exception {
        try (TestStore test = TestStore.create(directory, chain)) {
            test.installSnapshot(10);
            try (SegmentImport segment = test.maintenance.startImport(
                    new HistoryMaintenance.Bounds(chain.getSnapshot(9), chain.certify(10)))) {
                assertThatThrownBy(() -> segment.appendBlock(chain.getBlock(11)))
                        .isInstanceOf(VerificationException.class);
                segment.appendBlock(chain.createFork(10));
                assertThatThrownBy(segment::finish).isInstanceOf(VerificationException.class);
            }
            assertUnavailable(Reason.GAP, () -> test.history.readBlock(10));
            assertThat(directory.resolve("tmp")).isEmptyDirectory();
        }
    }

    @Test
    void aDamagedSegmentIsFoundNeverServedAndReplaced() throws Exception {
        List<SegmentFile> files = TestStore.writeAll(directory, chain);
        SegmentRange range = files.get(3).range();
        SegmentRange lost = files.get(6).range();
        TestStore.flipBit(
                files.get(3).path(),
                DiskRecord.FRAME_BYTES
                        + SegmentStart.read(files.get(3).path()).toRecord().getLength()
                        + 9);
        Files.delete(files.get(6).path());
        Files.write(new DataLayout(directory).getIndex(lost), new byte[9]);
        try (TestStore test = TestStore.open(directory, chain)) {
            assertThat(test.maintenance.scrub(files.get(2).range(), byteCount -> {}))
                    .isTrue();
            assertThat(test.maintenance.scrub(range, byteCount -> {})).isFalse();
            assertUnavailable(Reason.DAMAGED, () -> test.history.readBlock(lost.firstHeight()));
            assertThat(test.maintenance.findSuspects()).containsExactly(range, lost);
            assertThat(test.damageReports).hasSize(2);

            assertThat(test.maintenance.prepareRepair(range))
                    .isEqualTo(new HistoryMaintenance.Bounds(
                            chain.getSnapshot(range.firstHeight() - 1), chain.certify(range.lastHeight())));
            assertThat(test.maintenance.prepareRepair(lost)).isNull();
            assertThat(test.maintenance.findGaps())
                    .containsExactly(new HistoryMaintenance.Gap(lost.firstHeight(), chain.certify(lost.lastHeight())));
            test.importRange(range.firstHeight() - 1, range.lastHeight());
            test.importRange(lost.firstHeight() - 1, lost.lastHeight());
            assertThat(test.maintenance.findSuspects()).isEmpty();
            checkAllQueries(test);
        }
    }

    @Test
    void scrubbingChecksEveryPartOfALongRecord() throws Exception {
        TestChain longChain = new TestChain(3);
        longChain.addBlock(100_000, 2);
        SegmentFile file = TestStore.writeAll(directory, longChain).getFirst();
        try (TestStore test = TestStore.open(directory, longChain)) {
            for (long offset : new long[] {10_000, 100_000, 199_000}) {
                assertThat(test.maintenance.scrub(file.range(), _ -> {})).isTrue();
                TestStore.flipBit(file.path(), offset);
                assertThat(test.maintenance.scrub(file.range(), _ -> {})).isFalse();
                TestStore.flipBit(file.path(), offset);
            }
        }
    }

    @Test
    void pruningARunningStoreKeepsProofsAndLeavesNoGap() throws Exception {
        List<SegmentFile> pruned = TestStore.writeAll(directory, chain).subList(0, 10);
        try (TestStore test = TestStore.open(directory, chain)) {
            test.assertBlocks(1, 20);
            for (SegmentFile file : pruned) {
                DataDirectory.open(directory).prune(file.range(), "archive");
                assertThat(file.path()).doesNotExist();
                assertThat(test.maintenance.scrub(file.range(), byteCount -> {}))
                        .isTrue();
            }
            assertUnavailable(Reason.PRUNED, () -> test.history.readBlock(1));
            checkProofsAndSequences(test);
            assertThat(test.maintenance.findGaps()).isEmpty();
            assertThat(test.damageReports).isEmpty();
            assertThat(SegmentFiles.listPruned(directory)).hasSize(10);
        }
    }

    @Test
    void prunedBlockIsNotServedFromMemory() throws Exception {
        try (TestStore test = TestStore.create(directory, chain)) {
            // Few enough blocks for the cache to hold them all.
            test.appendTo(150);
            test.await(onDurable -> test.store.writeBlock(chain.getBlock(1), onDurable));
            List<SegmentRange> sealed = SegmentFiles.list(directory).stream()
                    .map(SegmentFile::range)
                    .filter(Objects::nonNull)
                    .toList();

            for (SegmentRange range : sealed) {
                DataDirectory.open(directory).prune(range, "archive");
            }

            long lastPrunedHeight = sealed.getLast().lastHeight();
            LongStream.rangeClosed(1, lastPrunedHeight)
                    .forEach(height -> assertUnavailable(Reason.PRUNED, () -> test.history.readBlock(height)));
            test.assertBlocks(lastPrunedHeight + 1, 150);
        }
    }

    @Test
    void newestBlockOfTheOpenSegmentIsServedFromMemory() throws Exception {
        try (TestStore test = TestStore.create(directory, chain)) {
            test.appendTo(2);

            assertThat(test.history.readBlock(2)).isSameAs(chain.getBlock(2));
        }
    }

    private void checkAllQueries(TestStore test) {
        LogHistory history = test.history;
        test.assertBlocks(1, chain.getHeight());
        checkProofsAndSequences(test);
        for (long height = 1; height <= chain.getHeight(); height++) {
            Block block = chain.getBlock(height);
            if (block.payload().getEntryCount() > 0) {
                assertThat(history.readBlockOfLeaf(block.getFirstIndex())).isEqualTo(block);
                assertThat(history.readBlockOfLeaf(block.header().treeSize() - 1))
                        .isEqualTo(block);
            }
            CertifiedRange range = history.readHeaders(height);
            assertThat(range.getHeaders())
                    .isEqualTo(LongStream.rangeClosed(
                                    height, range.last().header().height())
                            .mapToObj(expected -> chain.getBlock(expected).header())
                            .toList());
            if (height % 4 == 0) {
                assertThat(history.findFirstIndexAt(height / 4 * 1000 - 1)).isEqualTo(block.getFirstIndex());
            }
        }
        int size = chain.leaves.size();
        assertThat(history.findFirstIndexAt(0)).isZero();
        assertThat(history.findFirstIndexAt(Long.MAX_VALUE)).isEqualTo(size);
        Bytes key = TestChain.getKey(7);
        List<Long> expected = LongStream.range(100, size)
                .filter(index -> chain.leaves.get((int) index).key().equals(key))
                .boxed()
                .toList();
        assertThat(history.findKey(key, 100, size, size)).isNotEmpty().isEqualTo(expected);
        assertThat(history.findKey(key, 100, size, 3)).isEqualTo(expected.subList(0, 3));
        for (long index : expected) {
            ProducerId producer = chain.leaves.get((int) index).producer();
            assertThat(history.findProducerKey(key, producer::equals, 100, size))
                    .hasValue(expected.stream()
                            .filter(other -> chain.leaves
                                    .get(other.intValue())
                                    .producer()
                                    .equals(producer))
                            .findFirst()
                            .orElseThrow());
        }
        assertThat(history.findProducerKey(key, _ -> false, 0, size)).isEmpty();
        assertUnavailable(Reason.NOT_COMMITTED, () -> history.readBlock(chain.getHeight() + 1));
        assertUnavailable(Reason.NOT_COMMITTED, () -> history.getSubtreeRoot(0, size));
    }

    private void checkProofsAndSequences(TestStore test) {
        MemoryTree tree = chain.buildTree();
        for (int level = 0; 1 << level <= chain.leaves.size(); level++) {
            for (long index = 0; index < chain.leaves.size() >> level; index++) {
                assertThat(test.history.getSubtreeRoot(level, index)).isEqualTo(tree.getSubtreeRoot(level, index));
            }
        }
        for (int index = 0; index < chain.leaves.size(); index++) {
            Leaf leaf = chain.leaves.get(index);
            assertThat(test.history.findLeafIndex(leaf.producer(), leaf.sequence()))
                    .hasValue(index);
        }
        assertThat(test.history.findLeafIndex(new ProducerId(3, 0, 0), 1_000_000))
                .isEmpty();
        assertThat(test.history.findLeafIndex(new ProducerId(3, 9, 0), 0)).isEmpty();
    }

    private static void assertUnavailable(Reason reason, Runnable read) {
        assertThatThrownBy(read::run)
                .isInstanceOfSatisfying(
                        HistoryUnavailableException.class,
                        e -> assertThat(e.getReason()).isEqualTo(reason));
    }
}
