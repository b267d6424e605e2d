package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;

/** A store driven as a replica drives it, with blocking calls. */
final class TestStore implements StoreListener, Closeable {
    static final int MEMBER = 2;
    private static final int PIPELINE_DEPTH = 3;

    final List<String> damageReports = new CopyOnWriteArrayList<>();
    final CompletableFuture<IOException> failure = new CompletableFuture<>();
    final LogStore store;
    final LogHistory history;
    final HistoryMaintenance maintenance;
    final RecoveredState recovered;
    private final TestChain chain;
    long durableHeight;

    TestStore(Disk disk, Path directory, TestChain chain, long segmentBytes) throws IOException {
        this.chain = chain;
        store = LogStore.open(disk, directory, TestChain.ORIGIN, MEMBER, segmentBytes, this);
        history = store.getHistory();
        maintenance = store.getMaintenance();
        recovered = store.takeRecoveredState();
        durableHeight = history.getHeight();
    }

    static TestStore open(Path directory, TestChain chain) throws IOException {
        return new TestStore(new CachedDisk(), directory, chain, LogStore.MIN_SEGMENT_BYTES);
    }

    static TestStore create(Path directory, TestChain chain) throws IOException {
        LogStore.initialize(new CachedDisk(), directory, TestChain.ORIGIN, MEMBER);
        return open(directory, chain);
    }

    /** Writes and closes a directory that holds all of {@code chain}, and returns its sealed segments. */
    static List<SegmentFile> writeAll(Path directory, TestChain chain) throws IOException {
        try (TestStore test = create(directory, chain)) {
            test.appendTo(chain.getHeight());
        }
        return SegmentFiles.list(directory).stream()
                .filter(file -> file.range() != null)
                .toList();
    }

    /** Commits up to {@code lastHeight}, with blocks written ahead, forks before and after them, and skipped checkpoints. */
    void appendTo(long lastHeight) throws IOException {
        for (long height = history.getHeight() + 1; height <= lastHeight; height++) {
            while (durableHeight < Math.min(height + PIPELINE_DEPTH, chain.getHeight())) {
                long next = durableHeight + 1;
                if (next % 7 == 0) {
                    store.writeBlock(chain.createFork(next), () -> {});
                }
                await(onDurable -> store.writeBlock(chain.getBlock(next), onDurable));
                durableHeight = next;
                if (next % 11 == 0) {
                    store.writeBlock(chain.createFork(next), () -> {});
                }
            }
            if (height % 3 != 1 || height == lastHeight) {
                long committed = height;
                store.commit(chain.certify(height), () -> chain.getSnapshot(committed));
            }
        }
    }

    void installSnapshot(long height) throws IOException {
        await(onDurable -> store.installSnapshot(chain.getSnapshot(height), onDurable));
        durableHeight = Math.max(durableHeight, height);
    }

    void writeVoteState(Bytes voteState) throws IOException {
        await(onDurable -> store.writeVoteState(voteState, onDurable));
    }

    void importRange(long startHeight, long lastHeight) throws IOException, VerificationException {
        Snapshot start = startHeight == 0 ? null : chain.getSnapshot(startHeight);
        try (SegmentImport segment =
                maintenance.startImport(new HistoryMaintenance.Bounds(start, chain.certify(lastHeight)))) {
            for (long height = startHeight + 1; height <= lastHeight; height++) {
                segment.appendBlock(chain.getBlock(height));
            }
            segment.finish();
        }
    }

    /** Waits for the callback of {@code write}; throws if the store fails first. */
    void await(Consumer<Runnable> write) throws IOException {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        write.accept(() -> durable.complete(null));
        CompletableFuture.anyOf(durable, failure)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
        if (!durable.isDone()) {
            throw failure.join();
        }
    }

    void assertBlocks(long firstHeight, long lastHeight) {
        for (long height = firstHeight; height <= lastHeight; height++) {
            assertThat(history.readBlock(height)).isEqualTo(chain.getBlock(height));
        }
    }

    static void flipBit(Path file, long offset) throws IOException {
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.seek(offset);
            int value = output.read();
            output.seek(offset);
            output.write(value ^ 0x10);
        }
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    @Override
    public void onFailure(IOException cause) {
        failure.complete(cause);
    }

    @Override
    public void onDamage(String description) {
        damageReports.add(description);
    }

    @Override
    public void close() throws IOException {
        store.close();
    }
}
