package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.history.Custody;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sixteen members: any 6 fragments rebuild a range, and 5 members may lie. */
class AssistedRepairTest {
    @TempDir
    private Path directory;

    private TestShard shard;

    @BeforeEach
    void codeHistory() throws Exception {
        shard = new TestShard(directory, 16);
        shard.startNodes();
        shard.setPolicy(2_000_000);
        for (int block = 0; block < 30; block++) {
            shard.chain.appendEntries(20, 10_000);
        }
        shard.certifyAll();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void aWipedNodeDownloadsLittleMoreThanItStores() throws Exception {
        TestNode wiped = shard.wipeNode(0);

        long storedBytes = repairFiles(wiped, shard.getCoded().getCount());

        assertThat((double) wiped.receivedByteCount.get() / storedBytes).isBetween(1.0, 1.1);
        shard.assertBlocksReadBack(0, 1, shard.getCoded().lastHeight());
    }

    @Test
    void falseAnswersAreNeverStored() throws Exception {
        RangeSummary expected = RangeFile.open(
                        CodedLayout.of(shard.getDirectory(0)).getRangeFile(0))
                .summary();
        TestNode wiped = shard.wipeNode(0);
        for (int liar = 1; liar <= 5; liar++) {
            shard.getNode(liar).lie = AssistedRepairTest::flipLastBit;
        }

        repairFiles(wiped, shard.getCoded().getCount());

        RangeSummary repaired = RangeFile.open(
                        CodedLayout.of(shard.getDirectory(0)).getRangeFile(0))
                .summary();
        assertThat(repaired.fragments()).isEqualTo(expected.fragments());
        assertThat(repaired.computeSharedHash()).isEqualTo(expected.computeSharedHash());
    }

    @Test
    void peersThatSentFalseCellsAreNotAskedToRebuildAgain() throws Exception {
        TestNode wiped = shard.wipeNode(0);
        repairFiles(wiped, 1);
        wiped.receivedByteCount.set(0);
        Custody first = shard.getNode(1).store.getCatalog().read(0);
        int rebuiltLength = StripeRun.listLongest(first).getFirst().getFragmentLength();
        AtomicInteger lieCount = new AtomicInteger();
        AtomicInteger firstPeer = new AtomicInteger(-1);
        for (int liar = 1; liar < 16; liar++) {
            // Whichever peer is asked first lies.
            int peer = liar;
            shard.getNode(liar).lie = body -> {
                if (body.length() != rebuiltLength
                        || (firstPeer.compareAndExchange(-1, peer) != -1 && firstPeer.get() != peer)) {
                    return body;
                }
                lieCount.incrementAndGet();
                return flipLastBit(body);
            };
        }

        wiped.coder.restoreFragment(first, shard.chain.getState());
        assertThat(wiped.receivedByteCount).hasValueGreaterThan(first.contentLength() / 2);
        assertThat(lieCount.getAndSet(0)).isPositive();
        for (int repetition = 0; repetition < 40; repetition++) {
            wiped.coder.restoreFragment(first, shard.chain.getState());
        }

        assertThat(lieCount).hasValue(0);
    }

    /** Returns the length of the files, which are intact. */
    private long repairFiles(TestNode node, long rangeCount) throws Exception {
        while (node.store.getHeldCount() < rangeCount) {
            node.runStep();
        }
        long byteCount = 0;
        for (long number = 0; number < rangeCount; number++) {
            assertThat(node.store.scrub(node.store.getCatalog().read(number), _ -> {}))
                    .isTrue();
            byteCount += Files.size(node.store.getLayout().getRangeFile(number));
        }
        return byteCount;
    }

    private static Bytes flipLastBit(Bytes body) {
        byte[] altered = body.toByteArray();
        if (altered.length > 0) {
            altered[altered.length - 1] ^= 1;
        }
        return Bytes.wrap(altered);
    }
}
