package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostRangesTest {
    @TempDir
    private Path directory;

    private TestShard shard;
    private TestChain chain;

    @BeforeEach
    void codeHistory() throws Exception {
        shard = new TestShard(directory, 4);
        chain = shard.chain;
        shard.startNodes();
        shard.setPolicy(60_000);
        shard.appendBlocks(60);
        shard.certifyAll();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void twoIntactMembersLoseNothingAndOneLosesAll() throws Exception {
        assertThat(findLostSpans(1, 3)).isEmpty();
        assertThat(findLostSpans(1, 1))
                .containsExactly(new LogSpan(
                        1, shard.getCoded().lastHeight(), 0, shard.getCoded().endIndex()));
    }

    @Test
    void rebuildableHistoryEndsWithTheLastRangeThatHasEnoughFragments() throws Exception {
        long lastNumber = shard.getCoded().getCount() - 1;
        Files.delete(shard.getNode(1).store.getLayout().getRangeFile(lastNumber));
        FragmentInventory shorter = FragmentInventory.read(shard.getDirectory(1), null, true);
        FragmentInventory whole = FragmentInventory.read(shard.getDirectory(3), null, true);

        assertThat(FragmentInventory.findLastRebuildableHeight(List.of(whole))).isZero();
        assertThat(FragmentInventory.findLastRebuildableHeight(List.of(shorter, whole)))
                .isEqualTo(readRange(lastNumber - 1).lastHeight());
    }

    @Test
    void aFragmentWithDamagedCellsDoesNotCount() throws Exception {
        RangeDescriptor range = readRange(2);
        Path file = shard.getNode(1).store.getLayout().getRangeFile(2);
        byte[] content = Files.readAllBytes(file);
        content[0] ^= 1;
        Files.write(file, content);

        assertThat(findLostSpans(1, 3))
                .containsExactly(
                        new LogSpan(range.firstHeight(), range.lastHeight(), range.firstIndex(), range.endIndex()));

        assertThat(FragmentInventory.read(shard.getDirectory(3), null, false))
                .isEqualTo(FragmentInventory.read(shard.getDirectory(3), null, true));
    }

    @Test
    void codingAndChangesGoOnPastARecordedLoss() throws Exception {
        RangeDescriptor first = readRange(1);
        RangeDescriptor last = readRange(2);
        for (int member = 1; member < 4; member++) {
            Files.delete(shard.getNode(member).store.getLayout().getRangeFile(1));
            Files.delete(shard.getNode(member).store.getLayout().getRangeFile(2));
        }
        List<LogSpan> lost = findLostSpans(0, 1, 2, 3);
        assertThat(lost)
                .containsExactly(
                        new LogSpan(first.firstHeight(), last.lastHeight(), first.firstIndex(), last.endIndex()));

        chain.appendRecords(List.of(chain.signRecovery(chain.getHeight(), lost.getFirst())));
        shard.startNodes();
        shard.appendBlocks(20);
        long codedCount = shard.getCoded().getCount();
        shard.certifyAll();
        assertThat(shard.getCoded().getCount()).isGreaterThan(codedCount);

        SignedConfiguration change = chain.signMemberChange(1, MemberSet.of(3));
        chain.appendRecords(List.of(new PendingConfiguration(change)));
        shard.appendWindows(1);
        chain.appendRecords(List.of(chain.signReadiness(4)));
        TestNode newcomer = shard.wipeNode(4);
        newcomer.awaitsBackfill = true;
        while (shard.runRound()) {}
        assertThat(chain.getState().findViolation(change)).isNull();

        LogHistory history = newcomer.log.getHistory();
        for (long height : List.of(first.firstHeight() - 1, last.lastHeight() + 1)) {
            assertThat(history.readBlock(height).encode())
                    .isEqualTo(chain.getBlock(height).encode());
        }
        assertThatThrownBy(() -> history.readBlock(last.lastHeight()))
                .isInstanceOfSatisfying(
                        HistoryUnavailableException.class,
                        e -> assertThat(e.getReason()).isEqualTo(HistoryUnavailableException.Reason.GAP));
        assertThat(newcomer.damageReports).isEmpty();
        assertThat(shard.getNode(0).store.getLayout().getRangeFile(1)).exists();

        Path output = Files.createDirectory(directory.resolve("rebuilt"));
        assertThat(SegmentRebuilder.rebuildSegments(
                        chain.getState().getConfigurations(),
                        List.of(shard.getDirectory(0), shard.getDirectory(1)),
                        LogPeriod.ALL,
                        output))
                .isEmpty();
        assertThat(SegmentFiles.list(output))
                .anyMatch(file -> file.firstHeight() == 1)
                .anyMatch(file -> file.firstHeight() > last.lastHeight());
    }

    @Test
    void aLossThatTheRecoveryOmitsIsListedAndHoldsUpNoLaterRange() throws Exception {
        RangeDescriptor hidden = readRange(1);
        RangeDescriptor later = readRange(2);
        for (int member = 1; member < 4; member++) {
            Files.delete(shard.getNode(member).store.getLayout().getRangeFile(1));
        }
        chain.appendRecords(List.of(chain.signRecovery(chain.getHeight())));
        shard.appendBlocks(1);
        shard.startNodes();
        TestNode wiped = shard.wipeNode(3);
        for (int member = 0; member < 4; member++) {
            shard.getNode(member).awaitsBackfill = true;
        }

        shard.runNodes();

        assertThat(wiped.store.getSuspects().values()).containsExactly(hidden);
        assertThat(wiped.store.getLayout().getRangeFile(later.number())).exists();
        shard.assertBlocksReadBack(3, later.firstHeight(), later.lastHeight());
        assertThat(findLostSpans(0, 1, 2, 3)).containsExactly(FragmentInventory.toSpan(hidden));
    }

    @Test
    void aReportWithFalseIndexesContradictsAnHonestOne() throws Exception {
        FragmentInventory honest = FragmentInventory.read(shard.getDirectory(0), null, true);
        LogSpan span = honest.holdings().getFirst().span();

        assertThat(honest.contradicts(FragmentInventory.read(shard.getDirectory(1), null, true)))
                .isFalse();
        assertThat(honest.contradicts(createInventory(FragmentInventory.toSpan(readRange(1)))))
                .isFalse();
        assertThat(honest.contradicts(createInventory(new LogSpan(1, span.lastHeight(), 0, 0))))
                .isTrue();
        assertThat(honest.contradicts(createInventory(new LogSpan(1, span.lastHeight() + 5, 0, 0))))
                .isTrue();
    }

    @Test
    void aCatalogIsRebuiltFromAFullCopy() throws Exception {
        Path copy = directory.resolve("copy");
        TestNode full = shard.startNode(5, true);
        full.storeBlocks();
        full.awaitWrites();

        assertThat(CatalogRebuilder.completeCatalog(copy, full.log.getHistory(), shard.getCoded()))
                .isTrue();

        assertThat(new CustodyCatalog(new Disk(), CodedLayout.of(copy).getCatalog()).getSeries())
                .isEqualTo(shard.getCoded());
    }

    private static FragmentInventory createInventory(LogSpan span) {
        return new FragmentInventory(List.of(new FragmentInventory.Holding(span, 0, Bytes.EMPTY)));
    }

    private RangeDescriptor readRange(long number) throws IOException {
        return shard.getNode(0).store.getCatalog().read(number).range();
    }

    private List<LogSpan> findLostSpans(int... members) throws IOException {
        List<FragmentInventory> inventories = new ArrayList<>();
        for (int member : members) {
            inventories.add(Decoder.decode(
                    FragmentInventory.read(shard.getDirectory(member), null, true)
                            .encode(),
                    FragmentInventory::readFrom));
        }
        return FragmentInventory.findLostSpans(inventories, chain.getState().getRanges());
    }
}
