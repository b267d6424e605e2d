package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.balvane.auditlog.client.seal.AutomaticSealing;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.jspecify.annotations.Nullable;

/** One producer identity, locked for this process. It has an independent sequence in each shard. Thread-safe. */
public final class ProducerStream implements AutoCloseable {
    /** Streams from this number on are never assigned automatically, so a spool can keep one across restarts. */
    public static final int FIRST_RESERVED_STREAM = 1024;

    /**
     * The lowest stream of a gateway's spool. The gateways of earlier releases could use none below {@link #FIRST_RESERVED_STREAM},
     * so a lower stream shows the release of a plaintext entry.
     */
    public static final int FIRST_GATEWAY_STREAM = 512;

    private final IntFunction<ShardContext> shards;
    private final ProducerCredential credential;
    private final AutomaticSealing keys;
    private final StreamLock lock;
    private final ProducerId id;
    private final Map<Integer, AppendPipeline> pipelines = new ConcurrentHashMap<>();
    private volatile boolean closed;

    ProducerStream(
            IntFunction<ShardContext> shards, ProducerCredential credential, AutomaticSealing keys, StreamLock lock) {
        this.keys = keys;
        this.shards = shards;
        this.credential = credential;
        this.lock = lock;
        ClientId client = credential.certificate().client();
        this.id = new ProducerId(client.member(), client.number(), lock.getStream());
    }

    public ProducerId getId() {
        return id;
    }

    /**
     * Sets whether other clients pass over this stream when they look for a free one, also after this process has ended.
     * A caller that may have to continue its sequence after a crash retains the stream until it is done. Once 16 streams
     * are retained but not locked, {@link AuditLogClient#lockFreeStream} reuses the oldest.
     */
    public void setRetained(boolean isRetained) throws IOException {
        lock.setRetained(isRetained);
    }

    /**
     * Asks f+1 nodes for the end of this producer's sequence in {@code shard}; fails with {@link UnavailableException}. Each result has
     * its own {@linkplain ProducerState#withSessionNonce nonce}, so only entries that are resubmitted from the same result count as retries.
     */
    public CompletableFuture<ProducerState> fetchState(int shard) {
        return fetchSessionStart(shard, ProducerStateQuery.generateNonce());
    }

    /** Like {@link #fetchState(int)}, with a {@code nonce} that the caller has drawn. If the shard allows none, the result lacks it, or fails for a plaintext client. */
    public CompletableFuture<ProducerState> fetchSessionStart(int shard, long nonce) {
        ShardContext context = shards.apply(shard);
        return ProducerStateQuery.fetchSessionStart(context, id, nonce, _ -> {}, () -> false)
                .thenApply(state -> {
                    if (context.getOptions().isPlaintext()
                            && !state.withSessionNonce(nonce).equals(state)) {
                        throw new FormatException(ProducerStateQuery.describeMissingNonce(shard));
                    }
                    return state;
                });
    }

    /** Like {@link #fetchState(int)}, but without a nonce, and for any {@code producer}, such as the one that this stream replaces. */
    public CompletableFuture<ProducerState> fetchState(int shard, ProducerId producer) {
        return ProducerStateQuery.fetchEnd(shards.apply(shard), producer);
    }

    /** Asks f+1 nodes whether {@code producer}'s credential is revoked or retired, so that {@code shard} accepts nothing more that it signed. */
    public CompletableFuture<Boolean> fetchCredentialEnded(int shard, ProducerId producer) {
        return ProducerStateQuery.fetchCredentialEnded(shards.apply(shard), producer);
    }

    /** Asks f+1 nodes for the producers of this member that have appended on a reserved stream, also if their entries are pruned. */
    public CompletableFuture<List<ProducerId>> fetchReservedProducers(int shard) {
        return ProducerStateQuery.fetchReservedProducers(shards.apply(shard), id.member(), 0);
    }

    /**
     * Opens the shard's only producer.
     *
     * @param start a result of {@link #fetchState} or of {@link SavedEntry#getProducerState}
     */
    public synchronized Producer openProducer(int shard, ProducerState start) {
        AppendPipeline previous = pipelines.get(shard);
        if (previous != null && !previous.isStopped()) {
            throw new IllegalStateException("producer " + id + " is already open in shard " + shard);
        }
        ShardContext context = shards.apply(shard);
        ProducerSealing sealing = new ProducerSealing(context, id, keys, lock.getDirectory(), start.nextSequence());
        return new Producer(context, createPipeline(shard, start, sealing), sealing, start.nextSequence());
    }

    /** Returns the pipeline that numbers the shard's entries by itself, and replaces one that nodes have rejected. */
    AppendPipeline getAutomaticPipeline(int shard) {
        AppendPipeline pipeline = pipelines.get(shard);
        if (pipeline != null && !pipeline.isStopped()) {
            return pipeline;
        }
        synchronized (this) {
            pipeline = pipelines.get(shard);
            return pipeline != null && !pipeline.isStopped() ? pipeline : createPipeline(shard, null, null);
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Closes the stream's producers and releases its lock. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
        }
        pipelines.values().forEach(pipeline -> pipeline.close().join());
        lock.close();
    }

    private AppendPipeline createPipeline(int shard, @Nullable ProducerState start, @Nullable ProducerSealing sealing) {
        if (closed) {
            throw new IllegalStateException("producer " + id + " is closed");
        }
        AppendPipeline pipeline = new AppendPipeline(shards.apply(shard), id, credential, start, sealing);
        pipelines.put(shard, pipeline);
        return pipeline;
    }
}
