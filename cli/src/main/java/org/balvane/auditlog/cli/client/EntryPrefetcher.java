package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import org.balvane.auditlog.format.Entry;
import org.jspecify.annotations.Nullable;

/** Reads an {@link EntrySource} ahead, and seals its records in parallel. No record waits for later input. */
final class EntryPrefetcher {
    private static final int THREAD_COUNT = 8;
    private static final int CHUNK_ENTRY_COUNT = 64;
    private static final int MAX_PREFETCHED_BYTES = 4 << 20;
    private static final int ITEM_OVERHEAD_BYTES = 512;

    record Prefetched(Entry entry, long ordinal, long digest, long lineNumber, long endPosition) {}

    private final EntrySource source;
    private final Semaphore freeBytes = new Semaphore(MAX_PREFETCHED_BYTES);

    /** An empty value follows the last record. */
    private final BlockingQueue<Optional<EntrySource.Item>> items = new LinkedBlockingQueue<>();

    private volatile @Nullable Exception failure;
    private boolean hasEnded;

    EntryPrefetcher(EntrySource source) {
        this.source = source;
        // A daemon, because nothing can interrupt a read of standard input after a failure.
        Thread.ofPlatform().name("append-input").daemon().start(this::readAll);
    }

    /** Waits for a record, and returns all that have been read. The list is empty at the end. */
    List<EntrySource.Item> takeAvailable() throws InterruptedException {
        if (hasEnded) {
            return List.of();
        }
        List<Optional<EntrySource.Item>> taken = new ArrayList<>(List.of(items.take()));
        items.drainTo(taken);
        hasEnded = taken.getLast().isEmpty();
        List<EntrySource.Item> batch = taken.stream().flatMap(Optional::stream).toList();
        freeBytes.release(batch.stream().mapToInt(EntryPrefetcher::computeBytes).sum());
        return batch;
    }

    List<Prefetched> sealBatch(List<EntrySource.Item> batch) {
        return batch.stream()
                .gather(Gatherers.windowFixed(CHUNK_ENTRY_COUNT))
                .gather(Gatherers.mapConcurrent(THREAD_COUNT, this::createEntries))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns what ended the input early, once {@link #takeAvailable} has returned every entry before it. */
    @Nullable
    Exception getFailure() {
        return failure;
    }

    private List<Prefetched> createEntries(List<EntrySource.Item> chunk) {
        return chunk.stream()
                .map(item -> new Prefetched(
                        source.createEntry(item),
                        item.ordinal(),
                        source.computeDigest(item.data()),
                        item.lineNumber(),
                        item.endPosition()))
                .toList();
    }

    private void readAll() {
        try {
            for (EntrySource.Item item = source.peek(); item != null; item = source.peek()) {
                freeBytes.acquire(computeBytes(item));
                items.add(Optional.of(item));
                source.advance();
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            failure = e;
        }
        items.add(Optional.empty());
    }

    private static int computeBytes(EntrySource.Item item) {
        return item.data().length() + ITEM_OVERHEAD_BYTES;
    }
}
