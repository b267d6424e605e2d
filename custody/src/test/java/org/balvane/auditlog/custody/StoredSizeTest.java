package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.LogStore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Codes one range as one of 45 members. All members' files have the same size, apart from their checkpoints. */
class StoredSizeTest {
    private static final int MEMBER_COUNT = 45;

    @TempDir
    private Path directory;

    /** At 40 blocks a second, 312 entries per block are 12,500 a second. Each member has one bundle per block, if there are enough entries. */
    @ParameterizedTest
    @CsvSource({"1024, 312, 4.0, 4.0", "1024, 25, 4.4, 5.1", "135, 312, 7.8, 12.3"})
    void allMembersTogetherStoreAFewBytesPerEntryByte(
            int entryBytes, int entriesPerBlock, double maxRatio, double maxIndexedRatio) throws Exception {
        try (TestShard shard = new TestShard(directory, MEMBER_COUNT)) {
            TestChain chain = shard.chain;
            int bundleCount = Math.min(MEMBER_COUNT, entriesPerBlock);
            chain.appendRecords(IntStream.range(0, bundleCount)
                    .mapToObj(member -> chain.issueCertificate(new ClientId(member, 0)))
                    .toList());
            for (int block = 0; block < 80; block++) {
                chain.append(
                        List.of(),
                        IntStream.range(0, bundleCount)
                                .mapToObj(member -> chain.signBundle(
                                        new ProducerId(member, 0, 0),
                                        createEntries(chain, (entriesPerBlock + member) / bundleCount, entryBytes)))
                                .toList(),
                        Handover.NONE);
            }
            shard.segmentBytes = LogStore.DEFAULT_SEGMENT_BYTES;
            TestNode node = shard.startNode(0, false);
            node.storeBlocks();

            node.coder.codeOwnCopy(
                    new RangeWriter.Target(0, 0, CodeParameters.of(shard.cluster.chain.getNewest()), List.of(0)),
                    1,
                    chain.getHeight(),
                    chain.getState());

            double ratio = (double) MEMBER_COUNT
                    * Files.size(node.store.getLayout().getTemporaryFile())
                    / (chain.getState().getHeader().treeSize() * entryBytes);
            double indexedRatio = ratio + MEMBER_COUNT * measureIndexBytesPerEntry(node) / entryBytes;
            System.out.printf(
                    "%d entries of %d bytes per block: %.2f bytes per entry byte, and %.2f with the lookup index%n",
                    entriesPerBlock, entryBytes, ratio, indexedRatio);
            assertThat(indexedRatio).isLessThan(maxIndexedRatio);
            assertThat(ratio).isBetween(45.0 / 17, maxRatio);
        }
    }

    /** Counts the postings and their tree. A merged run's header is negligible. */
    private static double measureIndexBytesPerEntry(TestNode node) throws Exception {
        RunHeader run = node.awaitFirstRun();
        return (run.postingCount() * Postings.POSTING_BYTES + 2.0 * run.getPageCount() * Hash.LENGTH)
                / run.id().getEntryCount();
    }

    private static List<Entry> createEntries(TestChain chain, int entryCount, int entryBytes) {
        return chain.createEntries(entryCount, entryBytes).stream()
                .map(entry -> new Entry(Hash.compute(entry.key()).toBytes(), entry.data()))
                .toList();
    }
}
