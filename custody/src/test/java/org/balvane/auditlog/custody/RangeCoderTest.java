package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeCoderTest {
    private static final int ALTERED_HEIGHT = 5;

    @TempDir
    private Path directory;

    @Test
    void aRangeIsTheSameWhetherItsStartIsCarriedOverOrRestored() throws Exception {
        try (TestShard shard = new TestShard(directory, 4)) {
            shard.appendBlocks(90);
            TestNode node = shard.startNode(0, false);
            node.storeBlocks();
            node.awaitWrites();
            assertThat(SegmentFiles.list(node.directory)).hasSizeGreaterThan(4);
            LedgerState expected = LedgerState.createGenesis(shard.cluster.chain, 0);

            for (int firstHeight = 1; firstHeight < 90; firstHeight += 30) {
                Custody carried = codeRange(shard, node.coder, firstHeight, firstHeight + 29);

                RangeCoder restarted = new RangeCoder(node.log.getHistory(), node.store, node.peers);
                assertThat(codeRange(shard, restarted, firstHeight, firstHeight + 29))
                        .isEqualTo(carried);
                // The first fragment starts with the content.
                Bytes start = RangeStart.of(expected).encode();
                assertThat(Bytes.wrap(
                                Files.readAllBytes(node.store.getLayout().getTemporaryFile()),
                                Integer.BYTES,
                                start.length()))
                        .isEqualTo(start);
                for (int height = firstHeight; height < firstHeight + 30; height++) {
                    expected = expected.apply(shard.chain.getBlock(height), Validation.FULL);
                }
            }
        }
    }

    /** No certificate covers these nodes, so no peer would notice a wrong one. */
    @Test
    void aTreeThatGrewInSeveralBatchesHasTheSameNodes() throws Exception {
        try (TestShard shard = new TestShard(directory, 4)) {
            shard.appendBlocks(5);
            long firstHeight = shard.chain.getHeight() + 1;
            MerkleFrontier start = shard.chain.getState().getFrontier();
            Encoder leafHashes = new Encoder();
            for (int count = 0; count < 10; count++) {
                shard.chain.appendEntries(new ProducerId(0, 0, 0), shard.chain.createEntries(701, 8));
                shard.chain
                        .getBlock(shard.chain.getHeight())
                        .payload()
                        .bundles()
                        .forEach(bundle -> leafHashes.writeRaw(bundle.getLeafHashes()));
            }
            TestNode node = shard.startNode(0, false);
            node.storeBlocks();

            codeRange(shard, node.coder, firstHeight, shard.chain.getHeight());

            assertThat(start.size() % 256).isNotZero();
            assertThat(RangeFile.open(node.store.getLayout().getTemporaryFile())
                            .summary()
                            .nodes())
                    .hasSizeGreaterThan(7010 / 256)
                    .isEqualTo(start.extend(leafHashes.toBytes(), RangeSummary.MIN_NODE_LEVEL)
                            .completedRoots());
        }
    }

    @Test
    void anAlteredBlockWithAValidChecksumIsRefusedWithoutAReplay() throws Exception {
        try (TestShard shard = new TestShard(directory, 4)) {
            shard.appendBlocks(90);
            TestNode node = shard.startNode(0, false);
            Block intact = shard.chain.getBlock(ALTERED_HEIGHT);
            for (long height = 1; height <= ALTERED_HEIGHT; height++) {
                Block block = height == ALTERED_HEIGHT
                        ? flipBit(intact, intact.encodedPayload().length() - 1, 0)
                        : shard.chain.getBlock(height);
                CountDownLatch durable = new CountDownLatch(1);
                node.log.writeBlock(block, durable::countDown);
                assertThat(durable.await(60, TimeUnit.SECONDS)).isTrue();
            }
            Snapshot snapshot = shard.getSnapshot(ALTERED_HEIGHT);
            node.log.commit(snapshot.certified(), () -> snapshot);
            node.storeBlocks();
            node.awaitWrites();
            assertThat(node.log
                            .getHistory()
                            .readSegmentStart(90)
                            .orElseThrow()
                            .header()
                            .height())
                    .isGreaterThan(ALTERED_HEIGHT);

            assertThatThrownBy(() -> codeRange(shard, node.coder, 1, 90))
                    .isInstanceOf(VerificationException.class)
                    .hasMessage("the block at height " + ALTERED_HEIGHT + " is altered");
        }
    }

    /** The blocks have an election, reports, a client certificate and bundles. */
    @Test
    void noBitOfAPayloadEscapesTheWritersCheck() throws Exception {
        try (TestShard shard = new TestShard(directory, 4)) {
            shard.chain.appendEntries(new ProducerId(0, 0, 0), shard.chain.createEntries(3, 20));
            shard.appendWindows(1);
            RangeStart start = RangeStart.of(LedgerState.createGenesis(shard.cluster.chain, 0));
            try (RangeWriter writer =
                    new RangeWriter(new Disk(), directory.resolve("range"), createTarget(), start, 3, _ -> {})) {
                for (long height = 1; height <= shard.chain.getHeight(); height++) {
                    Block block = shard.chain.getBlock(height);
                    for (int position = 0; position < block.encodedPayload().length() * Byte.SIZE; position++) {
                        int bit = position;
                        assertThatThrownBy(() -> writer.appendBlock(flipBit(block, bit / Byte.SIZE, bit % Byte.SIZE)))
                                .isInstanceOfAny(VerificationException.class, FormatException.class);
                    }
                    writer.appendBlock(block);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "256, 20, 0, 16", "256, 20, 6, 25.6", "256, 20, 15, 32", "256, 20, 3600, 32",
        "1, 20, 0, 8", "1, 20, 3600, 32", "256, 5, 0, 64", "256, 5, 3600, 64"
    })
    void theRateRisesWithTheDelay(
            long mebibytes, long durationSeconds, long lateSeconds, double expectedMebibytesPerSecond) {
        assertThat(RangeCoder.chooseRate(mebibytes << 20, durationSeconds * 1000, lateSeconds * 1000))
                .isEqualTo((long) (expectedMebibytesPerSecond * (1 << 20)));
    }

    private static Custody codeRange(TestShard shard, RangeCoder coder, long firstHeight, long lastHeight)
            throws Exception {
        return coder.codeOwnCopy(createTarget(), firstHeight, lastHeight, shard.chain.getState());
    }

    private static RangeWriter.Target createTarget() {
        return new RangeWriter.Target(0, 0, new CodeParameters(2), List.of(0));
    }

    private static Block flipBit(Block block, int offset, int bit) {
        Bytes payload = block.encodedPayload();
        byte[] altered = Arrays.copyOfRange(payload.array(), payload.offset(), payload.offset() + payload.length());
        altered[offset] ^= (byte) (1 << bit);
        return Block.parse(block.signedHeader(), Bytes.wrap(altered));
    }
}
