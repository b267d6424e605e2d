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
    @CsvSource({"1024, 312, 4.0", "1024, 25, 4.4", "135, 312, 7.8"})
    void allMembersTogetherStoreAFewBytesPerEntryByte(int entryBytes, int entriesPerBlock, double maxRatio)
            throws Exception {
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
                    new RangeWriter.Target(0, 0, CodeParameters.of(shard.cluster.chain.getNewest()), 0),
                    1,
                    chain.getHeight(),
                    chain.getState());

            double ratio = (double) MEMBER_COUNT
                    * Files.size(node.store.getLayout().getTemporaryFile())
                    / (chain.getState().getHeader().treeSize() * entryBytes);
            System.out.printf(
                    "%d entries of %d bytes per block: %.2f bytes per entry byte%n",
                    entriesPerBlock, entryBytes, ratio);
            assertThat(ratio).isBetween(45.0 / 17, maxRatio);
        }
    }

    private static List<Entry> createEntries(TestChain chain, int entryCount, int entryBytes) {
        return chain.createEntries(entryCount, entryBytes).stream()
                .map(entry -> new Entry(Hash.compute(entry.key()).toBytes(), entry.data()))
                .toList();
    }
}
