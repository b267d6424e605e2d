package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven members: any 3 fragments rebuild a range, 2 members may lie, and a certificate needs 6. */
class CodedHistoryTest {
    private static final int RANGE_BYTES = 150_000;

    @TempDir
    private Path directory;

    private TestShard shard;
    private TestChain chain;

    @BeforeEach
    void startShard() throws IOException {
        shard = new TestShard(directory, 7);
        chain = shard.chain;
        shard.startNodes();
        shard.appendBlocks(70);
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void withoutAPolicyNothingIsCodedOrDeleted() throws Exception {
        shard.certifyAll();

        assertThat(shard.getCoded().getCount()).isZero();
        assertThat(new CodedDirectory(shard.getDirectory(0)).exists()).isFalse();
        assertThat(findFirstStoredHeight(0)).isEqualTo(1);
    }

    @Test
    void aPrunedSegmentIsReadFromItsCodedRanges() throws Exception {
        shard.startNode(6, true);
        codeHistory();
        DataDirectory data = DataDirectory.open(shard.getDirectory(6));
        data.prune(Objects.requireNonNull(data.listSealedSegments().getFirst().range()), "archive");

        assertThat(shard.getNode(6).log.getHistory().isOnlyCoded(1)).isTrue();
        shard.startNode(6, true);
        shard.runNodes();
        assertBlocksReadBack(6);
    }

    @Test
    void everyQueryHasTheSameAnswerAfterTheFullCopyIsDeleted() throws Exception {
        shard.startNode(6, true);
        codeHistory();

        assertThat(findFirstStoredHeight(6)).isEqualTo(1);
        LogHistory full = shard.getNode(6).log.getHistory();
        LogHistory coded = shard.getNode(0).log.getHistory();
        long size = full.getTreeSize();
        assertBlocksReadBack(0);
        for (long height = 2; height <= chain.getHeight(); height++) {
            CertifiedRange headers = coded.readHeaders(height);
            headers.verify(chain.getState()
                    .getConfigurations()
                    .findCommittee(chain.getOrigin(), headers.last().header().epoch()));
            assertThat(headers.getHeaders().getFirst())
                    .isEqualTo(chain.getBlock(height).header());
            assertThat(shard.getNode(0).log.readSignedHeader(height))
                    .isEqualTo(chain.getBlock(height).signedHeader());
            assertThat(coded.readParentHeader(height)).isEqualTo(full.readParentHeader(height));
            long timeMillis = headers.getHeaders().getFirst().summary().timeMillis();
            assertThat(coded.findFirstIndexAt(timeMillis)).isEqualTo(full.findFirstIndexAt(timeMillis));
            assertThat(coded.findFirstHeightAt(timeMillis)).isEqualTo(full.findFirstHeightAt(timeMillis));
        }
        for (long index = 0; index < size; index++) {
            Leaf leaf = full.readBlockOfLeaf(index).getLeaf(index);
            assertThat(MerkleProofs.buildInclusionProof(coded, index, size))
                    .isEqualTo(MerkleProofs.buildInclusionProof(full, index, size));
            assertThat(coded.findLeafIndex(leaf.producer(), leaf.sequence())).hasValue(index);
            assertThat(coded.findKey(leaf.key(), 0, size, 9)).isEqualTo(full.findKey(leaf.key(), 0, size, 9));
            assertThat(coded.findProducerKey(leaf.key(), leaf.producer()::equals, index, size))
                    .hasValue(index);
        }
        assertThat(coded.findLeafIndex(new ProducerId(2, 0, 0), size)).isEmpty();
        assertThat(shard.getNode(0).log.getMaintenance().findGaps()).isEmpty();
        assertThat(shard.getNode(0).log.getMaintenance().listMissingRanges()).isEmpty();
        assertThat(shard.getNode(0).damageReports).isEmpty();
    }

    @Test
    void fullCopiesStayWhileOnlyAQuorumSigns() throws Exception {
        shard.stopNode(5);
        shard.stopNode(6);
        shard.setPolicy(RANGE_BYTES);
        shard.certifyAll();

        assertThat(shard.getCoded().getCount()).isZero();
        assertThat(findFirstStoredHeight(0)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"alter", "truncate", "deny", "withhold", "replay"})
    void aWipedNodeRecoversBesideLiarsAndAnotherLostDisk(String lie) throws Exception {
        codeHistory();
        Bytes expected = Bytes.wrap(Files.readAllBytes(getRangeFile(0, 1))).slice(0, 20_000);
        shard.stopNode(1);
        for (int liar : List.of(2, 3)) {
            shard.getNode(liar).lie = Lies.createLie(lie);
        }
        TestNode wiped = shard.wipeNode(0);
        wiped.log.getMaintenance().findGaps();
        assertThat(wiped.log.getMaintenance().listMissingRanges().getFirst().firstHeight())
                .isEqualTo(1);

        while (wiped.store.getHeldCount() < shard.getCoded().getCount()) {
            wiped.runStep();
        }

        assertThat(Bytes.wrap(Files.readAllBytes(getRangeFile(0, 1))).startsWith(expected))
                .isTrue();
        shard.stopNode(4);
        for (long height = 1; height <= shard.getCoded().lastHeight(); height++) {
            assertThat(wiped.log.getHistory().readBlock(height).encode())
                    .isEqualTo(chain.getBlock(height).encode());
        }
    }

    @Test
    void aLostResponseIsRequestedAgain() throws Exception {
        codeHistory();
        for (int member = 3; member < 7; member++) {
            shard.stopNode(member);
        }
        AtomicBoolean isLost = new AtomicBoolean(true);
        shard.getNode(1).lie = body -> isLost.getAndSet(false) ? null : body;

        assertBlocksReadBack(0);
        assertThat(isLost).isFalse();
    }

    @Test
    void membersThatHaveExpiredARangeStillSignForIt() throws Exception {
        shard.runRound();
        for (int member : List.of(5, 6)) {
            SegmentRange first = Objects.requireNonNull(DataDirectory.open(shard.getDirectory(member))
                    .listSealedSegments()
                    .getFirst()
                    .range());
            shard.stopNode(member);
            Files.createFile(shard.getDirectory(member)
                    .resolve("segments")
                    .resolve("%012d-%012d-%015d-%015d.expired"
                            .formatted(first.firstHeight(), first.lastHeight(), first.firstIndex(), first.endIndex())));
            shard.startNode(member, false);
        }
        shard.setPolicy(RANGE_BYTES);
        shard.certifyAll();

        assertThat(shard.getCoded().getCount()).isPositive();
    }

    @Test
    void tooFewFragmentsGiveARefusal() throws Exception {
        codeHistory();
        for (int member = 2; member < 7; member++) {
            shard.getNode(member).lie = Lies.createLie("alter");
        }

        assertThatThrownBy(() -> shard.getNode(0).log.getHistory().readBlock(5))
                .isInstanceOf(HistoryUnavailableException.class)
                .hasMessageContaining("expected 3");
    }

    @Test
    void damageAnywhereInARangeFileIsFoundAndRepaired() throws Exception {
        codeHistory();
        TestNode node = shard.getNode(0);
        Custody custody = node.store.getCatalog().read(1);
        byte[] intact = Files.readAllBytes(getRangeFile(0, 1));
        int postingsOffset = custody.getFragmentLength();
        for (int offset : List.of(
                0,
                postingsOffset - 1,
                postingsOffset,
                postingsOffset + custody.range().getEntryCount() * Long.BYTES,
                intact.length - 100,
                intact.length - 1)) {
            flipBit(getRangeFile(0, 1), offset % (int) Files.size(getRangeFile(0, 1)));
            assertThat(node.store.scrub(custody, _ -> {})).isFalse();
            shard.runRound();
            assertThat(node.store.scrub(custody, _ -> {})).isTrue();
        }
        Files.copy(getRangeFile(1, 1), getRangeFile(0, 1), StandardCopyOption.REPLACE_EXISTING);
        assertThat(node.store.scrub(custody, _ -> {})).isFalse();
        node.log.getMaintenance().findGaps();
        assertThat(node.log.getMaintenance().listMissingRanges())
                .containsExactly(new HistoryMaintenance.MissingRange(
                        custody.range().firstHeight(), custody.range().lastHeight(), false));
        shard.runRound();
        assertThat(node.log.getMaintenance().listMissingRanges()).isEmpty();
        assertThat(node.damageReports).hasSize(7);
        assertBlocksReadBack(0);
    }

    @Test
    void aDamagedCatalogIsFetchedAgain() throws Exception {
        codeHistory();
        Path catalog = shard.getNode(0).store.getLayout().getCatalog();
        byte[] intact = Files.readAllBytes(catalog);
        flipBit(catalog, 400);
        assertThatThrownBy(() -> shard.getNode(0).store.getCatalog().read(2)).isInstanceOf(FormatException.class);

        shard.runRound();

        assertThat(catalog).hasBinaryContent(intact);
        assertBlocksReadBack(0);
    }

    @Test
    void aNodeThatLacksAFragmentSignsNothing() throws Exception {
        codeHistory();
        long count = shard.getCoded().getCount();
        shard.stopNode(6);
        Files.delete(getRangeFile(0, 1));
        TestNode node = shard.startNode(0, false);
        shard.appendWindows(6);
        node.storeBlocks();
        for (int member = 1; member < 6; member++) {
            shard.getNode(member).lie = Lies.createLie("deny");
        }
        assertThat(node.runStep()).isTrue();

        assertThatThrownBy(node::runStep).isInstanceOf(HistoryUnavailableException.class);
        assertThat(node.store.readPending()).isNull();

        shard.getRunningMembers().forEach(member -> shard.getNode(member).lie = body -> body);
        shard.certifyAll();
        assertThat(shard.getCoded().getCount()).isGreaterThan(count);
    }

    @Test
    void restartsAfterEveryStepLoseNothing() throws Exception {
        shard.setPolicy(RANGE_BYTES);
        shard.appendWindows(6);
        while (shard.runRound()) {
            for (int member = 0; member < 7; member++) {
                Files.write(shard.getNode(member).store.getLayout().getTemporaryFile(), new byte[99]);
                for (int stepCount = 0; stepCount <= shard.getCoded().getCount() + 2; stepCount++) {
                    TestNode node = shard.startNode(member, false);
                    node.storeBlocks();
                    for (int step = 0; step < stepCount; step++) {
                        node.runStep();
                    }
                }
                assertCodedBlocksRebuildOffline(List.of((member + 1) % 7, (member + 2) % 7, member));
            }
        }
        assertThat(findFirstStoredHeight(0)).isGreaterThan(50);
        assertBlocksReadBack(0);
    }

    @Test
    void aPendingFragmentIsKeptUntilItsEpochEndsAndThenCodedAgain() throws Exception {
        shard.setPolicy(RANGE_BYTES);
        shard.appendWindows(6);
        TestNode node = shard.getNode(0);
        node.storeBlocks();
        node.runStep();
        Custody first = Objects.requireNonNull(node.store.readPending()).getCustody();

        shard.setPolicy(RANGE_BYTES / 2);
        shard.certifyAll();

        assertThat(node.store.getCatalog().read(0).epoch()).isEqualTo(first.epoch() + 1);
        assertThat(node.store.getCatalog().read(0).contentLength()).isLessThan(first.contentLength());
        assertBlocksReadBack(0);
    }

    @Test
    void anAuditorRebuildsSegmentsFromThreeIntactDirectories() throws Exception {
        codeHistory();
        shard.close();
        flipBit(getRangeFile(0, 1), 10);
        Files.copy(getRangeFile(3, 2), getRangeFile(1, 2), StandardCopyOption.REPLACE_EXISTING);
        ConfigurationChain configurations = chain.getState().getConfigurations();

        assertCodedBlocksRebuildOffline(List.of(0, 1, 2, 3, 4));
        assertThat(new CodedDirectory(shard.getDirectory(2)).verifyHeaders(configurations, 0, LogPeriod.ALL))
                .extracting(
                        CodedDirectory.Verdict::start,
                        verdict -> verdict.end().height(),
                        CodedDirectory.Verdict::problem)
                .containsExactly(
                        tuple(chain.getState(0).getHeader(), shard.getCoded().lastHeight(), null));
        assertThat(new CodedDirectory(shard.getDirectory(0))
                        .verifyHeaders(configurations, 0, LogPeriod.ALL)
                        .getFirst()
                        .problem())
                .contains("000000001.range is damaged");
        assertThat(SegmentRebuilder.rebuildSegments(
                                shard.cluster.chain,
                                List.of(shard.getDirectory(0), shard.getDirectory(2), shard.getDirectory(3)),
                                LogPeriod.ALL,
                                Files.createTempDirectory(directory, "rebuilt"))
                        .get(0))
                .contains("range 1", "2 intact fragments");
    }

    /** The only checkpoint of a range can lie after its last block, and the next range need not repeat it. */
    @Test
    void rebuiltSegmentsStartBeforeAPeriodAtAnyHeight() throws Exception {
        shard.setPolicy(16_384);
        shard.certifyAll();
        long lastHeight = chain.getHeight();
        shard.appendBlocks(10);
        shard.certifyAll();
        shard.close();
        List<Path> directories = List.of(shard.getDirectory(0), shard.getDirectory(3), shard.getDirectory(6));

        for (long height = 1; height <= lastHeight; height++) {
            Path output = Files.createTempDirectory(directory, "rebuilt");
            assertThat(SegmentRebuilder.rebuildSegments(
                            shard.cluster.chain, directories, new HeightPeriod(height), output))
                    .isEmpty();
            assertThat(SegmentFiles.list(output).getFirst().firstHeight()).isLessThanOrEqualTo(height);
        }
    }

    /** The period that holds one block. */
    private record HeightPeriod(long height) implements LogPeriod {
        @Override
        public boolean isBeforeStart(BlockHeader header) {
            return header.height() < height;
        }

        @Override
        public boolean isAfterEnd(BlockHeader header) {
            return header.height() >= height;
        }
    }

    private void codeHistory() throws Exception {
        shard.setPolicy(RANGE_BYTES);
        shard.appendBlocks(30);
        shard.certifyAll();
        shard.certifyAll();
        assertThat(shard.getCoded().endIndex())
                .isEqualTo(chain.getState().getHeader().treeSize());
        assertThat(chain.getBlock(findFirstStoredHeight(0)).getFirstIndex())
                .isEqualTo(shard.getCoded().endIndex());
    }

    private long findFirstStoredHeight(int member) throws IOException {
        return SegmentFiles.list(shard.getDirectory(member)).getFirst().firstHeight();
    }

    private void assertBlocksReadBack(int member) {
        for (Block block : chain.getBlocks()) {
            assertThat(shard.getNode(member)
                            .log
                            .getHistory()
                            .readBlock(block.header().height())
                            .encode())
                    .isEqualTo(block.encode());
        }
    }

    /** The rebuilt segments hold the chain from genesis, at least up to the first segment that any of {@code members} still has. */
    private void assertCodedBlocksRebuildOffline(List<Integer> members) throws Exception {
        Path output = Files.createTempDirectory(directory, "rebuilt");
        assertThat(SegmentRebuilder.rebuildSegments(
                        shard.cluster.chain,
                        members.stream().map(shard::getDirectory).toList(),
                        LogPeriod.ALL,
                        output))
                .isEmpty();
        long height = 0;
        for (SegmentFile file : SegmentFiles.list(output)) {
            try (SegmentReader reader = SegmentReader.open(file)) {
                for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                    assertThat(stored.getBlock().encode())
                            .isEqualTo(chain.getBlock(++height).encode());
                }
            }
        }
        for (int member : members) {
            assertThat(height).isGreaterThanOrEqualTo(findFirstStoredHeight(member) - 1);
        }
    }

    private Path getRangeFile(int member, long number) {
        return CodedLayout.of(shard.getDirectory(member)).getRangeFile(number);
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[offset] ^= 1;
        Files.write(file, content);
    }
}
