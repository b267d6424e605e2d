package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.Delivery;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.balvane.auditlog.gateway.store.SpoolRows.SpooledEntry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one {@link ShardQueue} exactly once, by choosing the numbering of its entries. An entry is sent only after it and its
 * numbering are durable, so a restart signs the same leaves again, and the shard answers with the original indexes.
 */
final class ShardDelivery implements Delivery.Store {
    private static final Logger LOG = LoggerFactory.getLogger(ShardDelivery.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    /** After this, callers are told to retry, which they can do at the active gateway. */
    private static final Duration MAX_TAKEOVER_TIME = Duration.ofMillis(1500);

    static final int ENTRY_OVERHEAD_BYTES = 256;
    /** With {@link #ENTRY_OVERHEAD_BYTES}, this keeps the client's buffer from ever filling. */
    private static final int MAX_SENT_BYTES =
            ClientOptions.DEFAULT.maxBufferedBytes() - Limits.MAX_SUBMITTED_BUNDLE_BYTES;

    /** {@code foreignReceipt} is null unless another gateway has saved the entry. */
    private record LoadedEntry(
            SpooledEntry spooled, @Nullable Receipt foreignReceipt) {}

    private final StoreContext context;
    private final Database database;
    private final AuditLogClient client;
    private final ProducerStream stream;
    private final ShardQueue queue;
    private final int spool;
    private final int shard;
    private final Bytes currentAuthorId;
    private final Delivery delivery;
    private final RetryScope scope;
    private final ForeignEntries foreignEntries;
    /** In order, the entries of the current range that have no result yet. */
    private final Queue<LoadedEntry> loadedEntries = new ConcurrentLinkedQueue<>();
    /** The progress after the last result of the current range. */
    private volatile @Nullable Progress rangeProgress;

    /**
     * The end of the entries that an earlier process may have sent. Later ones get a new session nonce, because a copy of
     * this store may have continued the stored numbering with identical entries.
     */
    private final long recoveredEnd;

    /** Used by the delivery thread only: whether this process has called {@link #startNumbering}. */
    private boolean hasOwnNumbering;

    /** Used by the delivery thread only. The bytes of a sealed entry depend on it, so it changes only with the numbering. */
    private Bytes numberingAuthorId;

    /** Used by {@link #checkStall} only: the progress at its last call, if the log was ahead of it. */
    private @Nullable Progress overtakenProgress;

    /** Set by {@link #checkStall} before it closes the producer. */
    private volatile boolean needsRecovery;

    private volatile @Nullable Producer activeProducer;
    private volatile String importProblem = "the shard has not yet listed the entries of this member's other gateways";

    ShardDelivery(StoreContext context, ProducerStream stream, ShardQueue queue, RetryScope scope) {
        this.scope = scope;
        foreignEntries = new ForeignEntries(context, stream, queue, scope);
        this.context = context;
        this.database = context.database();
        this.client = context.client();
        this.stream = stream;
        this.queue = queue;
        spool = queue.getSpool();
        shard = queue.getShard();
        currentAuthorId = client.getConfig().getAuthor().computeId();
        numberingAuthorId = Objects.requireNonNullElse(
                database.find(Table.DEFAULT, Progress.encodeAuthorKey(spool, shard)), currentAuthorId);
        Progress stored = queue.getProgress();
        // Another member would be recorded as the source of these entries.
        if (stored != null
                && stored.next().number() < queue.getDurableEnd()
                && stored.producer().member() != stream.getId().member()) {
            throw new FormatException("the spool holds entries of member "
                    + stored.producer().member() + ", but client is a credential of member "
                    + stream.getId().member());
        }
        recoveredEnd = stored == null ? queue.getDurableEnd() : endStoredNumbering();
        if (stored != null && stored.next().number() < recoveredEnd) {
            context.producers().retainCredential(stored.producer().getClientId());
        }
        delivery = new Delivery(this, MAX_SENT_BYTES, ENTRY_OVERHEAD_BYTES);
        delivery.publishEntries(queue.getDurableEnd());
    }

    /** Returns the end of the entries that the stored numbering covers. It is stored too, so further restarts do not extend it. */
    private long endStoredNumbering() {
        Bytes key = Progress.encodeEndKey(spool, shard);
        Bytes stored = database.find(Table.DEFAULT, key);
        if (stored != null) {
            return Decoder.decode(stored, Position::readFrom).number();
        }
        Position end = queue.getPosition(queue.getDurableEnd());
        database.write(batch -> batch.put(Table.DEFAULT, key, end.encode()));
        return end.number();
    }

    /** Returns the action that starts sending the entries added so far, to be run once they are durable. */
    Runnable preparePublication() {
        long end = queue.getAssignedEnd();
        return () -> {
            queue.markDurable(end);
            delivery.publishEntries(end);
        };
    }

    @Override
    public @Nullable Entry loadEntry(long number) throws IOException, InterruptedException {
        if (foreignEntries.isImportPending()) {
            finishPendingImport();
        }
        SpooledEntry spooled = queue.readEntry(number);
        Receipt foreignReceipt = foreignEntries.findReceipt(spooled.entry());
        loadedEntries.add(new LoadedEntry(spooled, foreignReceipt));
        return foreignReceipt == null ? SpooledSeal.bindAuthor(spooled.entry(), numberingAuthorId) : null;
    }

    /** The producer has sent nothing yet, so it cannot say why the entries wait. */
    private void finishPendingImport() throws IOException, InterruptedException {
        queue.setProblem(() -> " (" + importProblem + ")");
        try {
            foreignEntries.finishPendingImport();
        } catch (IOException e) {
            importProblem = String.valueOf(e.getMessage());
            throw e;
        }
        queue.setProducer(Objects.requireNonNull(activeProducer));
    }

    @Override
    public CompletableFuture<?> storeReceipt(long number, SavedEntry saved) {
        Progress after = new Progress(queue.getPosition(number + 1), saved.getProducer(), saved.getProducerState());
        rangeProgress = after;
        return queue.storeReceipt(after, loadedEntries.remove().spooled(), saved.getIndex(), saved::getReceipt);
    }

    @Override
    public CompletableFuture<?> skipEntry(long number) {
        LoadedEntry loaded = loadedEntries.remove();
        Receipt receipt = Objects.requireNonNull(loaded.foreignReceipt());
        Progress before = Objects.requireNonNull(rangeProgress);
        Progress after = new Progress(queue.getPosition(number + 1), before.producer(), before.state());
        return queue.storeReceipt(after, loaded.spooled(), receipt.index(), () -> receipt);
    }

    ForeignEntries getForeignEntries() {
        return foreignEntries;
    }

    void deliverForever() throws InterruptedException {
        boolean isSuperseded = false;
        String lastProblem = "";
        Position takeoverStart = null;
        while (true) {
            Throwable problem;
            try {
                if (needsRecovery) {
                    isSuperseded |= !removeSavedEntries();
                    needsRecovery = false;
                }
                Progress start = isSuperseded ? startNumbering() : findNumbering();
                isSuperseded = false;
                problem = Objects.requireNonNull(deliverRange(stream, start, Long.MAX_VALUE));
            } catch (ExecutionException e) {
                problem = Objects.requireNonNullElse(e.getCause(), e);
            }
            // A conflict proves that no remaining entry can be included under its number, so new numbers are safe.
            isSuperseded |= hasReason(problem, AppendException.Reason.CONFLICT);
            if (scope == RetryScope.FAILOVER_PEER && hasReason(problem, AppendException.Reason.CONFLICT)) {
                if (!queue.getSavedEnd().equals(takeoverStart)) {
                    takeoverStart = queue.getSavedEnd();
                    LOG.info("Shard {}: taking over producer {} from the failover peer", shard, stream.getId());
                    continue;
                }
                // A second conflict at one position means that the peer is still active. While it has a bundle in
                // flight at all times, no
                // numbering of this gateway can commit.
                if (queue.getStallTime().compareTo(MAX_TAKEOVER_TIME) > 0) {
                    queue.failWaiters(new TimeoutException("the failover peer keeps appending to shard " + shard
                            + "; the entries stay spooled until it pauses, or saves a retry of them"));
                }
            }
            if (problem instanceof AppendException error && error.getReason() == AppendException.Reason.REJECTED) {
                queue.recordRejection(new DeliveryRejection(shard, error.getDetail()));
            }
            String description = " (" + problem.getMessage() + ")";
            queue.setProblem(() -> description);
            if (!lastProblem.equals(problem.getMessage())) {
                lastProblem = String.valueOf(problem.getMessage());
                LOG.warn("Shard {}: producer {} keeps its entries and retries: {}", shard, stream.getId(), lastProblem);
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /**
     * Interrupts the sender if the log has taken the number of its first entry since the previous call, but no receipt or conflict has
     * come. A node without the entry's index can give neither. Only one thread may call it.
     */
    void checkStall() throws InterruptedException {
        Progress stalled = queue.getProgress();
        Producer producer = activeProducer;
        if (stalled == null || producer == null || queue.findStall().isEmpty()) {
            return;
        }
        if (stalled.equals(overtakenProgress)) {
            overtakenProgress = null;
            needsRecovery = true;
            producer.close();
            return;
        }
        try {
            if (stream.fetchState(shard, stalled.producer()).get().nextSequence()
                    > stalled.state().nextSequence()) {
                overtakenProgress = stalled;
            }
        } catch (ExecutionException e) {
            LOG.debug("Shard {}: cannot check the stall of producer {}", shard, stalled.producer(), e);
        }
    }

    private Progress findNumbering() throws ExecutionException, InterruptedException {
        Progress stored = queue.getProgress();
        if (hasOwnNumbering) {
            return Objects.requireNonNull(stored);
        }
        if (stored != null && stored.next().number() < recoveredEnd) {
            if (!numberingAuthorId.equals(currentAuthorId)) {
                requireReplacementActive();
                var _ = removeSavedEntries();
            } else if (stored.producer().equals(stream.getId())) {
                Throwable problem = deliverRange(stream, stored, recoveredEnd);
                if (problem != null) {
                    throw new ExecutionException(problem);
                }
            } else if (!finishEarlierProducer(stored)) {
                var _ = removeSavedEntries();
            }
        }
        return startNumbering();
    }

    private boolean removeSavedEntries() throws ExecutionException, InterruptedException {
        return new SavedEntryRecovery(
                        context,
                        stream,
                        queue,
                        foreignEntries,
                        numberingAuthorId,
                        hasOwnNumbering ? queue.getDurableEnd() : recoveredEnd)
                .removeSavedEntries();
    }

    /** Once the shard has replaced the member that signed the recovered entries, no node can commit them any more. */
    private void requireReplacementActive() throws ExecutionException, InterruptedException {
        try {
            int epoch = client.fetchCheckpoint(shard).checkpoint().epoch();
            if (!client.getConfigurations()
                            .getConfiguration(epoch)
                            .isVoter(stream.getId().member())
                    || !Author.fromEpoch(
                                    client.getConfigurations(),
                                    epoch,
                                    stream.getId().member())
                            .equals(client.getConfig().getAuthor())) {
                throw new IOException(
                        "the shard's epoch is " + epoch + ", in which this client's member is not active");
            }
        } catch (IOException | VerificationException e) {
            throw new ExecutionException(e);
        }
    }

    /** Delivers the recovered entries as the producer that may have sent them. Returns false if it can no longer append. */
    private boolean finishEarlierProducer(Progress stored) throws ExecutionException, InterruptedException {
        try {
            // The current epoch decides whether the earlier credential is still valid.
            var _ = client.fetchCheckpoint(shard);
        } catch (IOException | VerificationException e) {
            throw new ExecutionException(e);
        }
        Throwable problem;
        try {
            problem = deliverRange(context.producers().openStream(stored.producer()), stored, recoveredEnd);
        } catch (IOException | FormatException e) {
            LOG.warn("Shard {}: cannot append as the earlier producer {}: {}", shard, stored.producer(), e.toString());
            // Without a rejection by the shard, a node may still hold these entries and commit them later.
            waitUntilSettled(stored);
            return false;
        }
        if (problem == null || hasReason(problem, AppendException.Reason.CONFLICT)) {
            return true;
        }
        if (hasReason(problem, AppendException.Reason.REJECTED)) {
            return false;
        }
        throw new ExecutionException(problem);
    }

    /** Waits until the recovered entries are saved, or can no longer be. A lying node can hold them for any time. */
    private void waitUntilSettled(Progress stored) throws ExecutionException, InterruptedException {
        long endSequence =
                stored.state().nextSequence() + recoveredEnd - stored.next().number();
        String problem =
                "a node may still hold entries that " + stored.producer().getClientId()
                        + " signed; revoke that client with 'auditlog revocation', so that they cannot be saved twice";
        for (boolean isReported = false;
                stream.fetchState(shard, stored.producer()).get().nextSequence() < endSequence
                        && !stream.fetchCredentialEnded(shard, stored.producer())
                                .get()
                        && !context.producers().fetchIssuerRetired(shard, stored.producer());
                isReported = true) {
            if (!isReported) {
                LOG.error("Shard {} waits: {}", shard, problem);
                queue.setProblem(() -> " (" + problem + ")");
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private static boolean hasReason(Throwable problem, AppendException.Reason reason) {
        return problem instanceof AppendException error && error.getReason() == reason;
    }

    private Progress startNumbering() throws ExecutionException, InterruptedException {
        Progress stored = queue.getProgress();
        exchangeProducers(stored);
        StoreTag tag =
                Objects.requireNonNullElseGet(StoreTag.find(database, spool, shard), context.continuity()::createTag);
        long nonce = tag.generateNonce();
        ProducerState state;
        try {
            long treeSize = foreignEntries.fetchStartTreeSize();
            state = stream.fetchSessionStart(shard, nonce).get();
            Consumer<Leaf> leafCheck = _ -> {};
            if (scope == RetryScope.FAILOVER_PEER) {
                leafCheck = context.continuity().checkSharedProducer(spool, shard, stored, stream.getId(), state);
            } else {
                context.continuity().checkOwnProducer(shard, stored, stream.getId(), state);
            }
            if (stored == null
                    || !stored.producer().equals(stream.getId())
                    || !stored.state().equalsIgnoringNonce(state)) {
                queue.setProblem(() -> " (" + importProblem + ")");
                foreignEntries.importBeforeNumbering(leafCheck);
            }
            foreignEntries.startFollowing(treeSize);
        } catch (IOException | VerificationException e) {
            throw new ExecutionException(e);
        }
        Progress start = queue.renumberEntries(stream.getId(), state);
        database.write(batch -> {
            if (stored != null && !stored.producer().equals(stream.getId())) {
                batch.put(
                        Table.DEFAULT,
                        Progress.encodeFinalStateKey(stored.producer(), shard),
                        stored.state().encode());
            }
            if (state.withSessionNonce(nonce).equals(state)) {
                batch.put(Table.DEFAULT, Progress.encodeTagKey(spool, shard), tag.encode());
            }
            batch.put(Table.DEFAULT, Progress.encodeAuthorKey(spool, shard), currentAuthorId);
            start.putInto(batch);
            batch.delete(Table.DEFAULT, Progress.encodeEndKey(spool, shard));
        });
        database.sync();
        numberingAuthorId = currentAuthorId;
        if (!hasOwnNumbering) {
            hasOwnNumbering = true;
            context.continuity().markNumbered(shard);
        }
        return start;
    }

    /** After a change of the stream by 1, another spool may still deliver its backlog as this one's new producer. */
    private void exchangeProducers(@Nullable Progress stored) throws ExecutionException, InterruptedException {
        EarlierProducers producers = context.producers();
        if (stored != null) {
            producers.getRelease(stored.producer(), shard).complete(null);
        }
        for (int other = 0; other < producers.listCurrent().size(); other++) {
            Progress progress = Progress.find(database, other, shard);
            if (progress != null && progress.producer().equals(stream.getId())) {
                producers.getRelease(stream.getId(), shard).get();
            }
        }
    }

    /** See {@link Delivery#deliverRange}. */
    private @Nullable Throwable deliverRange(ProducerStream source, Progress start, long endNumber)
            throws InterruptedException {
        Producer producer = source.openProducer(shard, start.state());
        activeProducer = producer;
        rangeProgress = start;
        try {
            queue.setProducer(producer);
            return delivery.deliverRange(producer, start.next().number(), endNumber);
        } finally {
            activeProducer = null;
            loadedEntries.clear();
        }
    }
}
