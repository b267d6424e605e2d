package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.ExpiryCertificate;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RangeExpiryTest {
    private static final long RETENTION_MILLIS = 20_000;

    @TempDir
    private Path directory;

    private TestShard shard;
    private TestChain chain;

    @BeforeEach
    void codeHistory() throws Exception {
        shard = new TestShard(directory, 4);
        chain = shard.chain;
        shard.startNodes();
        shard.setPolicy(100_000);
        shard.appendBlocks(330);
        shard.certifyAll();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void withoutARetentionNothingExpires() throws Exception {
        shard.appendWindows(30);
        shard.certifyAll();

        assertThat(getExpired().rangeCount()).isZero();
        assertKeptHistoryReadsBack(0);
    }

    @Test
    void exactlyTheRangesOfACheckpointedCertificateAreDeleted() throws Exception {
        setSettings(Map.of("retention_millis", RETENTION_MILLIS));
        shard.runNodes();
        assertThat(shard.submittedRecords).hasAtLeastOneElementOfType(ExpiryCertificate.class);
        assertThat(listStoredNumbers(0).getFirst()).isZero();

        while (shard.runRound()) {}

        assertThat(getExpired().rangeCount()).isPositive();
        assertThat(chain.getBlock(getExpired().lastHeight()).header().summary().timeMillis())
                .isLessThan(getTimeMillis() - RETENTION_MILLIS);
        assertThat(getExpired().endIndex())
                .isLessThan(chain.getState().getHeader().treeSize());
        for (int member = 0; member < 4; member++) {
            assertKeptHistoryReadsBack(member);
        }
        assertThatThrownBy(() -> shard.getNode(0).log.getHistory().readBlockOfLeaf(0))
                .isInstanceOfSatisfying(
                        HistoryUnavailableException.class,
                        e -> assertThat(e.getReason()).isEqualTo(HistoryUnavailableException.Reason.PRUNED))
                .hasMessageContaining("expired under the retention policy");
    }

    @Test
    void aHoldKeepsItsEntriesUntilItIsReleased() throws Exception {
        BlockHeader held = chain.getBlock(220).header();
        setSettings(
                Map.of("retention_millis", 1000L, "hold_case", held.summary().timeMillis()));
        shard.certifyAll();

        assertThat(getExpired().lastHeight()).isBetween(1L, held.height() - 1);
        assertKeptHistoryReadsBack(0);

        setSettings(Map.of("retention_millis", 1000L));
        shard.appendBlocks(60);
        shard.certifyAll();

        assertThat(getExpired().lastHeight()).isGreaterThan(held.height());
        assertThat(getExpired().rangeCount()).isLessThan(shard.getCoded().getCount());
        assertKeptHistoryReadsBack(0);
    }

    @Test
    void aHoldAppliesWhileItsConfigurationIsPending() throws Exception {
        setSettings(Map.of("retention_millis", 1000L));
        chain.appendRecords(List.of(new PendingConfiguration(
                shard.signMemberChange(MemberSet.EMPTY, Map.of("retention_millis", 1000L, "hold_case", 0L)))));
        shard.certifyAll();
        assertThat(getExpired().rangeCount()).isZero();
    }

    @Test
    void aShorterRetentionDoesNotApplyWhileItsConfigurationIsPending() throws Exception {
        setSettings(Map.of("retention_millis", 1_000_000L));
        chain.appendRecords(List.of(
                new PendingConfiguration(shard.signMemberChange(MemberSet.EMPTY, Map.of("retention_millis", 1000L)))));
        shard.certifyAll();
        assertThat(getExpired().rangeCount()).isZero();
    }

    @Test
    void aSuccessorThatTheShardHasNotLoggedStopsTheExpiry() throws Exception {
        setSettings(Map.of("retention_millis", 1000L));
        shard.knownConfigurations = chain.getState().getConfigurations().extend(chain.signSettings(Map.of()));
        shard.certifyAll();
        assertThat(getExpired().rangeCount()).isZero();
    }

    @Test
    void nodesThatLackTheHeadersForAnExpiryStillCode() throws Exception {
        shard.appendBlocks(150);
        shard.getNode(0).storeBlocks();
        shard.getNode(1).storeBlocks();
        shard.wipeNode(2).awaitsBackfill = true;
        shard.wipeNode(3).awaitsBackfill = true;
        setSettings(Map.of("retention_millis", 1000L));

        shard.certifyAll();

        assertThat(shard.getCoded().endIndex())
                .isEqualTo(chain.getState().getHeader().treeSize());
    }

    @Test
    void fewerThanAQuorumExpireNothing() throws Exception {
        shard.stopNode(2);
        shard.stopNode(3);
        setSettings(Map.of("retention_millis", 1000L));

        shard.certifyAll();

        assertThat(getExpired().rangeCount()).isZero();
        assertThat(listStoredNumbers(0).getFirst()).isZero();
    }

    @Test
    void clocksThatAllJumpAheadExpireNothing() throws Exception {
        setSettings(Map.of("retention_millis", 1_000_000L));

        shard.appendWindowsAt(getTimeMillis() + 2_000_000, 5);
        while (shard.runRound()) {}

        assertThat(getTimeMillis() - chain.getBlock(150).header().summary().timeMillis())
                .isGreaterThan(1_000_000);
        assertThat(getExpired().rangeCount()).isZero();
    }

    @Test
    void restartsAfterEveryStepAndAHalfDoneDeletionKeepTheRest() throws Exception {
        setSettings(Map.of("retention_millis", RETENTION_MILLIS));
        shard.runRound();
        long expiredCount = getExpired().rangeCount();
        assertThat(expiredCount).isGreaterThan(1);
        // A power loss can undo the deletion of an earlier file.
        shard.stopNode(0);
        Files.delete(CodedLayout.of(shard.getDirectory(0)).getRangeFile(1));

        for (int stepCount = 1; stepCount < 8; stepCount++) {
            TestNode node = shard.startNode(0, false);
            node.storeBlocks();
            for (int step = 0; step < stepCount; step++) {
                node.runStep();
                assertThat(listStoredNumbers(0)).containsAll(listKeptNumbers());
            }
        }
        while (shard.runRound()) {}

        assertKeptHistoryReadsBack(0);
    }

    @Test
    void aWipedNodeRepairsOnlyWhatHasNotExpired() throws Exception {
        setSettings(Map.of("retention_millis", RETENTION_MILLIS));
        while (shard.runRound()) {}

        TestNode node = shard.wipeNode(3);
        node.awaitsBackfill = true;
        while (node.runStep()) {}

        assertThat(listStoredNumbers(3)).isEqualTo(listKeptNumbers());
        long height = getExpired().lastHeight() + 1;
        assertThat(node.log.getHistory().readBlock(height).encode())
                .isEqualTo(chain.getBlock(height).encode());
        node.log.getMaintenance().findGaps();
        assertThat(node.log.getMaintenance().listMissingRanges())
                .allMatch(range -> range.firstHeight() > shard.getCoded().lastHeight());
        assertThat(node.damageReports).isEmpty();
    }

    @Test
    void anAuditorRebuildsFromACheckpointThatIsPastTheRetention() throws Exception {
        setSettings(Map.of("retention_millis", RETENTION_MILLIS));
        while (shard.runRound()) {}
        Path output = Files.createDirectory(directory.resolve("rebuilt"));

        assertThat(SegmentRebuilder.rebuildSegments(
                        shard.cluster.chain,
                        List.of(shard.getDirectory(1), shard.getDirectory(3)),
                        LogPeriod.ALL,
                        output))
                .isEmpty();

        long height = SegmentFiles.list(output).getFirst().firstHeight() - 1;
        assertThat(height).isGreaterThan(getExpired().lastHeight());
        assertThat(chain.getBlock(height).header().summary().timeMillis())
                .isLessThan(getTimeMillis() - RETENTION_MILLIS);
        for (SegmentFile file : SegmentFiles.list(output)) {
            try (SegmentReader reader = SegmentReader.open(file)) {
                for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                    assertThat(stored.getBlock().encode())
                            .isEqualTo(chain.getBlock(++height).encode());
                }
            }
        }
        assertThat(chain.getBlock(height).header().treeSize())
                .isEqualTo(shard.getCoded().endIndex());
    }

    private void setSettings(Map<String, Long> retention) {
        Map<String, Long> settings = new HashMap<>(new HistoryPolicy(4000, 100_000).toSettings());
        settings.putAll(retention);
        chain.appendRecords(List.<ControlRecord>of(chain.signSettings(settings)));
    }

    private void assertKeptHistoryReadsBack(int member) throws Exception {
        assertThat(listStoredNumbers(member)).isEqualTo(listKeptNumbers());
        LogHistory history = shard.getNode(member).log.getHistory();
        for (long height = getExpired().lastHeight() + 1; height <= history.getHeight(); height++) {
            assertThat(history.readBlock(height).encode())
                    .isEqualTo(chain.getBlock(height).encode());
        }
        BlockHeader head = chain.getState().getHeader();
        long index = getExpired().endIndex();
        if (index < head.treeSize()) {
            MerkleProofs.verifyInclusion(
                    history.readBlockOfLeaf(index).getLeaf(index).computeHash(),
                    index,
                    head.treeSize(),
                    MerkleProofs.buildInclusionProof(history, index, head.treeSize()),
                    head.summary().treeRoot());
        }
        assertThat(shard.getNode(member).damageReports).isEmpty();
        assertThat(shard.getNode(member).log.getMaintenance().findGaps()).isEmpty();
    }

    private List<Long> listKeptNumbers() {
        return LongStream.range(getExpired().rangeCount(), shard.getCoded().getCount())
                .boxed()
                .toList();
    }

    private List<Long> listStoredNumbers(int member) {
        CodedLayout layout = CodedLayout.of(shard.getDirectory(member));
        return LongStream.range(0, shard.getCoded().getCount())
                .filter(number -> Files.exists(layout.getRangeFile(number)))
                .boxed()
                .toList();
    }

    private CertifiedRanges.Prefix getExpired() {
        return chain.getState().getRanges().expired();
    }

    private long getTimeMillis() {
        return chain.getState().getHeader().summary().timeMillis();
    }
}
