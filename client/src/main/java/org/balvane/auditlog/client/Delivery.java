package org.balvane.auditlog.client;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the numbered entries of a durable queue through a {@link Producer}, and returns their receipts to it in order. It is
 * exactly-once if the queue stores each producer's start state before it is used, and after a crash delivers the same entries from
 * that state. One thread delivers; any thread may call the other methods.
 */
public final class Delivery {
    public interface Store {
        /**
         * Returns the bytes to store as entry {@code number}, which is published, or null if the log holds it already. A replay must be able
         * to repeat the result.
         */
        @Nullable
        Entry loadEntry(long number) throws IOException, InterruptedException;

        /** Takes the turn of {@link #storeReceipt} for an entry that {@link #loadEntry} has not returned. */
        default CompletableFuture<?> skipEntry(long number) {
            return CompletableFuture.completedFuture(null);
        }

        /** Is called in order, and must not block. The entry occupies the window until the result completes. */
        CompletableFuture<?> storeReceipt(long number, SavedEntry saved);
    }

    private final Store store;
    private final int maxSentBytes;
    private final int entryOverheadBytes;

    /** Used by the delivering thread only: completes once the result of every sent entry is handled. */
    private CompletableFuture<Void> lastHandled = CompletableFuture.completedFuture(null);

    // Guarded by this.
    private @Nullable Throwable failure;
    private long publishedEnd;
    private boolean hasEnded;
    private long sentBytes;
    private long unstoredCount;
    private long unansweredCount;
    private long progressNanos;

    /**
     * The window is full at {@code maxSentBytes}, in which each entry counts {@code entryOverheadBytes} extra. With one more entry it
     * must fit {@link ClientOptions#maxBufferedBytes}.
     */
    public Delivery(Store store, int maxSentBytes, int entryOverheadBytes) {
        this.store = store;
        this.maxSentBytes = maxSentBytes;
        this.entryOverheadBytes = entryOverheadBytes;
    }

    /** Allows the entries before {@code endNumber} to be loaded. */
    public synchronized void publishEntries(long endNumber) {
        if (publishedEnd < endNumber) {
            publishedEnd = endNumber;
            notifyAll();
        }
    }

    /** States that no further entry will be published. */
    public synchronized void endEntries() {
        hasEnded = true;
        notifyAll();
    }

    /** Waits until entry {@code number} is published, and returns false if it never will be. */
    public synchronized boolean awaitEntry(long number) throws InterruptedException {
        while (number >= publishedEnd && !hasEnded && failure == null) {
            wait();
        }
        return number < publishedEnd;
    }

    /** Returns how long sent entries have waited without any receipt. */
    public synchronized Duration getStallTime() {
        return unansweredCount == 0 ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - progressNanos);
    }

    /**
     * Sends the entries from {@code firstNumber} up to {@code endNumber} or the end of the queue, and closes {@code producer}. Returns
     * once each sent entry is stored or has failed: null, or the first failure. After a {@link AppendException.Reason#CONFLICT} the
     * entries without a receipt can never be saved under their sequence numbers, so they may get new ones.
     */
    public @Nullable Throwable deliverRange(Producer producer, long firstNumber, long endNumber)
            throws InterruptedException {
        Exception sendFailure = null;
        try (producer) {
            try {
                for (long number = firstNumber; number < endNumber && awaitEntry(number) && awaitRoom(); number++) {
                    Entry entry = store.loadEntry(number);
                    if (entry == null) {
                        trackResult(number, entryOverheadBytes, CompletableFuture.completedFuture(null));
                    } else {
                        trackResult(
                                number,
                                entry.getEncodedLength() + entryOverheadBytes,
                                producer.appendAsStored(producer.getNextSequence(), entry));
                    }
                }
            } catch (IOException | FormatException e) {
                // No later entry may take this one's sequence number, but the earlier ones still get their receipts.
                sendFailure = e;
            }
            synchronized (this) {
                while (failure == null && unstoredCount > 0) {
                    wait();
                }
            }
        }
        synchronized (this) {
            while (unstoredCount > 0) {
                wait();
            }
            Throwable cause = failure != null ? failure : sendFailure;
            failure = null;
            return cause;
        }
    }

    private synchronized boolean awaitRoom() throws InterruptedException {
        while (failure == null && sentBytes >= maxSentBytes) {
            wait();
        }
        return failure == null;
    }

    private void trackResult(long number, int byteCount, CompletableFuture<? extends @Nullable SavedEntry> result) {
        synchronized (this) {
            sentBytes += byteCount;
            unstoredCount++;
            if (unansweredCount++ == 0) {
                progressNanos = System.nanoTime();
            }
        }
        // An early result runs its callback on this thread, while the client's thread may still be running that of its
        // predecessor. The chain restores the order.
        lastHandled = lastHandled.thenCompose(_ -> result.<Void>handle((saved, error) -> {
            // A skipped entry must not pass one that has failed.
            if (recordAnswer(error)) {
                var _ = (saved == null ? store.skipEntry(number) : store.storeReceipt(number, saved))
                        .whenComplete((_, cause) -> releaseEntry(byteCount, cause));
            } else {
                releaseEntry(byteCount, error);
            }
            return null;
        }));
    }

    /** Returns whether neither this entry nor an earlier one has failed. */
    private synchronized boolean recordAnswer(@Nullable Throwable error) {
        unansweredCount--;
        progressNanos = System.nanoTime();
        return error == null && failure == null;
    }

    private synchronized void releaseEntry(int byteCount, @Nullable Throwable error) {
        boolean wasFull = sentBytes >= maxSentBytes;
        sentBytes -= byteCount;
        unstoredCount--;
        if (failure == null && error != null) {
            failure = Futures.unwrap(error);
        }
        if (wasFull || failure != null || unstoredCount == 0) {
            notifyAll();
        }
    }
}
