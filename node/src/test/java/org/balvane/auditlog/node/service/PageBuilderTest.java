package org.balvane.auditlog.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pages of a log whose blocks are too long to stay in memory. */
final class PageBuilderTest {
    private static final int BLOCK_COUNT = 4;
    private static final int ENTRIES_PER_BLOCK = 64;
    private static final int ENTRY_BYTES = 48 * 1024;

    private final TestChain chain = new TestChain(new TestCluster(4, 1), 0);
    private final BlockBuffer buffer = new BlockBuffer();
    private LogStore store;

    @BeforeEach
    void writeLog(@TempDir Path directory) throws IOException {
        chain.startTerm(0);
        for (int count = 0; count < BLOCK_COUNT; count++) {
            chain.appendEntries(ENTRIES_PER_BLOCK, ENTRY_BYTES);
        }
        store = StoredChain.createStore(directory, chain);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @Test
    void smallPagesDoNotAllocateTheirBlocks() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        readEntries(0, 1);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        for (int index = 0; index < 100; index++) {
            assertThat(readEntries(index, 1)).hasSize(1);
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / 100)
                .isLessThan(ENTRIES_PER_BLOCK * ENTRY_BYTES / 10);
    }

    @Test
    void pagesThatStartOrEndInsideABlockHoldItsEntries() {
        List<Entry> expected = chain.getBlocks().stream()
                .flatMap(block -> block.payload().bundles().stream())
                .flatMap(bundle -> bundle.getEntries().stream())
                .toList();

        for (int maxBytes : new int[] {1 << 20, 4 << 20}) {
            for (int index = 0; index < expected.size(); index += 20) {
                List<Entry> entries = readEntries(index, maxBytes);
                assertThat(entries).isNotEmpty().isEqualTo(expected.subList(index, index + entries.size()));
            }
        }
    }

    private List<Entry> readEntries(long firstIndex, int maxBytes) {
        Response.Page page = PageBuilder.buildPage(
                store.getHistory(), buffer, chain.certify(chain.getHeight()), 0, firstIndex, maxBytes);
        return Objects.requireNonNull(page.excerpt()).runs().stream()
                .flatMap(run -> run.entries().stream())
                .toList();
    }
}
