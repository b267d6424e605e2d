package org.balvane.auditlog.custody;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.PageCache;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.StoreListener;

/**
 * Codes one range of 14 s at the peak rate as one of 45 members, and prints the processor time and the allocation per entry of 1 KiB.
 *
 * <p>Arguments: {@code write DIRECTORY} stores the segments, which needs a large heap. {@code code DIRECTORY RUN_COUNT} codes them, and
 * is meant to run with a node's JVM options.
 */
final class CodingBenchmark {
    private static final int MEMBER_COUNT = 45;
    private static final int WINDOW_COUNT = 7;
    private static final int BLOCKS_PER_WINDOW = 80;
    private static final int ENTRIES_PER_BUNDLE = 7;
    private static final String GENESIS_FILE_NAME = "genesis.json";

    private CodingBenchmark() {}

    static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        if (arguments[0].equals("write")) {
            writeSegments(directory);
        } else {
            codeSegments(directory, Integer.parseInt(arguments[2]));
        }
    }

    private static void writeSegments(Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory, MEMBER_COUNT)) {
            shard.segmentBytes = LogStore.DEFAULT_SEGMENT_BYTES;
            TestNode node = shard.startNode(0, false);
            appendBlocks(shard);
            node.storeBlocks();
            node.awaitWrites();
            GenesisFile.write(directory.resolve(GENESIS_FILE_NAME), shard.cluster.chain);
        }
    }

    private static void codeSegments(Path directory, int runCount) throws Exception {
        ConfigurationChain chain = GenesisFile.read(directory.resolve(GENESIS_FILE_NAME));
        Path dataDirectory = directory.resolve("member-0");
        StoreListener listener = new StoreListener() {
            @Override
            public void onFailure(IOException cause) {
                throw new UncheckedIOException(cause);
            }

            @Override
            public void onDamage(String description) {
                throw new IllegalStateException(description);
            }
        };
        Disk disk = new Disk();
        try (LogStore log =
                LogStore.open(disk, dataDirectory, chain.getOrigin(0), 0, LogStore.DEFAULT_SEGMENT_BYTES, listener)) {
            RangeStore store = new RangeStore(disk, dataDirectory, null, 0, listener::onDamage);
            RangeCoder coder = new RangeCoder(
                    log.getHistory(), store, new PeerSource(store, new PeerGatherer(createUnusedHost())));
            for (int run = 0; run < runCount; run++) {
                // The log is written with O_DIRECT, so a node has none of it in the page cache.
                SegmentFiles.list(dataDirectory).forEach(file -> PageCache.dropPages(file.path()));
                measureCoding(coder, log.getHistory().getHeight(), LedgerState.createGenesis(chain, 0));
            }
        }
    }

    private static CustodyHost createUnusedHost() {
        return (CustodyHost) Proxy.newProxyInstance(
                CodingBenchmark.class.getClassLoader(), new Class<?>[] {CustodyHost.class}, (_, method, _) -> {
                    throw new UnsupportedOperationException("coding a local copy called " + method.getName());
                });
    }

    private static void appendBlocks(TestShard shard) {
        TestChain chain = shard.chain;
        chain.appendRecords(IntStream.range(0, MEMBER_COUNT)
                .mapToObj(member -> chain.issueCertificate(new ClientId(member, 0)))
                .toList());
        for (int block = 1; block <= WINDOW_COUNT * BLOCKS_PER_WINDOW; block++) {
            chain.append(
                    List.of(),
                    IntStream.range(0, MEMBER_COUNT)
                            .mapToObj(member -> chain.signBundle(
                                    new ProducerId(member, 0, 0), chain.createEntries(ENTRIES_PER_BUNDLE, 1024)))
                            .toList(),
                    Handover.NONE);
            if (block % BLOCKS_PER_WINDOW == 0) {
                shard.appendWindows(1);
            }
        }
    }

    private static void measureCoding(RangeCoder coder, long lastHeight, LedgerState genesis) throws Exception {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        long startNanos = threads.getCurrentThreadCpuTime();
        Custody custody = coder.codeOwnCopy(
                new RangeWriter.Target(
                        0, 0, CodeParameters.of(genesis.getConfigurations().getNewest()), List.of(0)),
                1,
                lastHeight,
                genesis);
        int entryCount = custody.range().getEntryCount();
        System.out.printf(
                "%.2f us and %d allocated bytes per entry; fragment root %s%n",
                (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / entryCount,
                (threads.getCurrentThreadAllocatedBytes() - startBytes) / entryCount,
                custody.fragmentRoot());
    }
}
