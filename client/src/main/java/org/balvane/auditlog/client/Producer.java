package org.balvane.auditlog.client;

import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Entry;

/**
 * Appends to one shard under sequence numbers that the caller assigns. A caller with a durable spool stores a {@link
 * ProducerState}, and after a crash opens a producer at that state and submits the same entries again: those that were
 * saved get receipts for their original indexes, and the others are appended. Thread-safe.
 */
public final class Producer implements AutoCloseable {
    private final ShardContext shard;
    private final AppendPipeline pipeline;
    private volatile long nextSequence;

    Producer(ShardContext shard, AppendPipeline pipeline, long nextSequence) {
        this.shard = shard;
        this.pipeline = pipeline;
        this.nextSequence = nextSequence;
    }

    public long getNextSequence() {
        return nextSequence;
    }

    /**
     * Submits {@code entry} until it is saved. The result has no timeout. Results complete in sequence order, on an
     * event loop thread; if one fails, with an {@link AppendException}, all later ones fail too.
     *
     * @param sequence must equal {@link #getNextSequence}
     * @throws AppendException if the buffer stays full for {@link ClientOptions#timeout}; {@code sequence} is not used
     */
    public CompletableFuture<SavedEntry> append(long sequence, Entry entry)
            throws AppendException, InterruptedException {

        int entryShard = shard.computeShard(entry.key());
        if (entryShard != shard.getShard()) {
            throw new IllegalArgumentException(
                    "the entry's key routes to shard " + entryShard + "; expected " + shard.getShard());
        }
        // The event loop frees the buffer and may need this monitor in a callback, so the wait must not hold it.
        PendingEntry pending = pipeline.reserveBuffer(entry, shard.getTimeoutMillis());
        synchronized (this) {
            if (sequence != nextSequence) {
                pipeline.releaseBuffer(pending);
                throw new IllegalArgumentException("sequence is " + sequence + "; expected " + nextSequence);
            }
            nextSequence = sequence + 1;
            return pipeline.enqueueEntry(pending);
        }
    }

    /** Returns the latest failure since the last receipt, in parentheses after a space, or an empty string. */
    public String describeLastProblem() {
        return pipeline.describeLastProblem();
    }

    /** Stops submitting and fails the entries without a receipt, which may still be saved. */
    @Override
    public void close() {
        pipeline.close().join();
    }
}
