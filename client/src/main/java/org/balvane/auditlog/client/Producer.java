package org.balvane.auditlog.client;

import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.seal.AutomaticSealing;
import org.balvane.auditlog.format.Entry;

/**
 * Appends to one shard under sequence numbers that the caller assigns. A caller with a durable spool stores a {@link
 * ProducerState}, and after a crash opens a producer at that state and submits the same entries again: those that were
 * saved get receipts for their original indexes, and the others are appended. Thread-safe.
 */
public final class Producer implements AutoCloseable {
    private final ShardContext shard;
    private final AppendPipeline pipeline;
    private final ProducerSealing sealing;
    private volatile long nextSequence;

    Producer(ShardContext shard, AppendPipeline pipeline, ProducerSealing sealing, long nextSequence) {
        this.sealing = sealing;
        this.shard = shard;
        this.pipeline = pipeline;
        this.nextSequence = nextSequence;
    }

    public long getNextSequence() {
        return nextSequence;
    }

    /**
     * Seals {@code entry} as {@link AuditLogClient#append} does, and submits it until it is saved. The sealing sessions are kept
     * in the client's state directory, which a replay therefore needs. The result has no timeout. Results complete in sequence order, on an
     * event loop thread; if one fails, with an {@link AppendException}, all later ones fail too.
     *
     * @param sequence must equal {@link #getNextSequence}
     * @throws AppendException if the buffer stays full for {@link ClientOptions#timeout}, or sealing fails; {@code sequence} is not used
     */
    public CompletableFuture<SavedEntry> append(long sequence, Entry entry)
            throws AppendException, InterruptedException {
        if (sequence != nextSequence) {
            throw createSequenceError(sequence);
        }
        boolean isFinal = shard.getOptions().isPlaintext() || AutomaticSealing.isSealerResult(entry);
        return appendAsStored(sequence, isFinal ? entry : sealing.sealEntry(sequence, entry));
    }

    /** Like {@link #append}, but never seals: every member can read {@code entry} unless the caller has sealed it. */
    public CompletableFuture<SavedEntry> appendAsStored(long sequence, Entry entry)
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
                throw createSequenceError(sequence);
            }
            nextSequence = sequence + 1;
            return pipeline.enqueueEntry(pending);
        }
    }

    private IllegalArgumentException createSequenceError(long sequence) {
        return new IllegalArgumentException("sequence is " + sequence + "; expected " + nextSequence);
    }

    /** Returns the latest failure since the last receipt, in parentheses after a space, or an empty string. */
    public String describeLastProblem() {
        return pipeline.describeLastProblem();
    }

    /** Tells {@code limit}, that of the caller's queue of {@code queuedBytes}, about receipts for {@code savedBytes}. */
    public void updateLimit(AdmissionLimit limit, long savedBytes, long queuedBytes) {
        limit.recordSaved(
                Futures.getTimeMillis(), savedBytes, queuedBytes, pipeline.getSignedBytes(), pipeline.isWarmingUp());
    }

    /** Stops submitting and fails the entries without a receipt, which may still be saved. */
    @Override
    public void close() {
        pipeline.close().join();
    }
}
