package org.balvane.auditlog.custody.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BlockFeedTest {
    @ParameterizedTest
    @CsvSource({"1024, 1", "40, 65536"})
    @Timeout(60)
    void aCompleteRunOrALongQueueEndsTheWait(int entryCount, int entryBytes) throws InterruptedException {
        TestChain chain = new TestChain(new TestCluster(4, 1), 0);
        chain.appendEntries(
                new ProducerId(0, 0, 0),
                Collections.nCopies(entryCount, new Entry(Bytes.EMPTY, Bytes.wrap(new byte[entryBytes]))));
        Block block = chain.getBlock(chain.getHeight());
        BlockFeed feed = new BlockFeed();

        feed.offerBlock(block);
        feed.waitForWork(Duration.ofDays(1));

        assertThat(feed.pollBlock()).isSameAs(block);
        assertThat(feed.pollBlock()).isNull();
    }
}
