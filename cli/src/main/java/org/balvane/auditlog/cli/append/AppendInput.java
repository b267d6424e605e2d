package org.balvane.auditlog.cli.append;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.balvane.auditlog.cli.client.LineReader;
import org.balvane.auditlog.client.Delivery;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The numbered records of an append. After {@link #startPrefetch}, a thread reads them ahead. */
final class AppendInput {
    private static final int MAX_PREFETCHED_BYTES = 4 << 20;
    private static final int ITEM_OVERHEAD_BYTES = 512;

    /** A record before sealing; {@code endPosition} is the input offset after it. */
    record Item(Bytes data, long ordinal, long lineNumber, long endPosition) {}

    private final LineReader lines;
    private final boolean requiresNewline;
    private final Semaphore freeBytes = new Semaphore(MAX_PREFETCHED_BYTES);
    private final BlockingQueue<Item> prefetched = new LinkedBlockingQueue<>();
    private volatile @Nullable Exception failure;
    private long nextOrdinal;

    /** {@code requiresNewline} is for the lines of a pipe, whose producer may have died inside the last. */
    AppendInput(LineReader lines, boolean requiresNewline) {
        this.lines = lines;
        this.requiresNewline = requiresNewline;
    }

    /** Returns null at the end. */
    @Nullable
    Item readRecord() throws IOException {
        Bytes data = lines.readLine();
        if (data == null) {
            return null;
        }
        if (requiresNewline && !lines.isTerminated()) {
            throw new FormatException("line " + lines.getLineNumber() + " of the pipe (" + data.length()
                    + " bytes) has no newline, so it may be a fragment, and is not saved. End every line with a"
                    + " newline, or use --format whole for a single entry");
        }
        return new Item(data, nextOrdinal++, lines.getLineNumber(), lines.getPosition());
    }

    /** Returns the input offset after the record that was read last. */
    long getPosition() {
        return lines.getPosition();
    }

    /** Publishes each remaining record to {@code delivery} once {@link #takePrefetched} can return it. */
    void startPrefetch(Delivery delivery) {
        // A daemon, because nothing can interrupt a read of standard input after a failure.
        Thread.ofPlatform().name("append-input").daemon().start(() -> {
            try {
                for (Item item = readRecord(); item != null; item = readRecord()) {
                    freeBytes.acquire(computeBytes(item));
                    prefetched.add(item);
                    delivery.publishEntries(item.ordinal() + 1);
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                failure = e;
            }
            delivery.endEntries();
        });
    }

    /** Returns up to {@code maxCount} records, without waiting for input. */
    List<Item> takePrefetched(long maxCount) {
        List<Item> batch = new ArrayList<>();
        prefetched.drainTo(batch, Math.clamp(maxCount, 0, Integer.MAX_VALUE));
        freeBytes.release(batch.stream().mapToInt(AppendInput::computeBytes).sum());
        return batch;
    }

    /** Returns what ended the prefetch before the end of the input. */
    @Nullable
    Exception getFailure() {
        return failure;
    }

    private static int computeBytes(Item item) {
        return item.data().length() + ITEM_OVERHEAD_BYTES;
    }
}
