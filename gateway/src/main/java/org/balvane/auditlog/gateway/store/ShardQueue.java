package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one spool's entries to one shard exactly once. An entry is sent only after it and its numbering are durable,
 * so a restart signs the same leaves again, and the shard answers with the original indexes.
 */
final class ShardQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ShardQueue.class);
    /** With {@link #ENTRY_OVERHEAD_BYTES}, this keeps the client's buffer from ever filling. */
    private static final int MAX_SENT_BYTES =
            ClientOptions.DEFAULT.maxBufferedBytes() - Limits.MAX_SUBMITTED_BUNDLE_BYTES;

    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Database database;
    private final ReceiptStore receipts;
    private final AuditLogClient client;
    private final ProducerStream stream;
    private final EarlierProducers earlierProducers;
    private final int spool;
    private final int shard;
    private final IntConsumer onBytesFreed;
    private final long recoveredByteCount;
    private final Bytes currentAuthorId;

    /**
     * The end of the entries that an earlier process may have sent. Later ones get a new session nonce, because a copy of
     * this store may have continued the stored numbering with identical entries.
     */
    private final long recoveredEnd;

    /** Used by the delivery thread only: whether this process has called {@link #startNumbering}. */
    private boolean hasOwnNumbering;

    /** Used by the delivery thread only. The bytes of a sealed entry depend on it, so it changes only with the numbering. */
    private Bytes numberingAuthorId;

    /** Completes with the queue's tag once this process has stored its own numbering. */
    private final CompletableFuture<StoreTag> numberedTag = new CompletableFuture<>();

    /** Used by the delivery thread only: where the log ended the stored producer when this queue released it. */
    private @Nullable ProducerState releasedEnd;

    /** Used by the spool's writer thread only. */
    private long assignedEnd;

    /** Used by the delivery thread only: completes once the result of every sent entry is handled. */
    private CompletableFuture<Void> lastQueued = CompletableFuture.completedFuture(null);

    /** Set by {@link #abandonUnprovableNumbering} before it closes the producer. */
    private final AtomicBoolean isNumberingAbandoned = new AtomicBoolean();

    private volatile Supplier<String> problemDescription = () -> "";

    // Guarded by this.
    private final Map<Long, CompletableFuture<Receipt>> waitersByNumber = new HashMap<>();
    private @Nullable Progress progress;
    private @Nullable Producer activeProducer;
    private @Nullable Throwable failure;
    private @Nullable DeliveryRejection rejection;
    private long savedEnd;
    private long durableEnd;
    private long sentBytes;
    private long unresolvedCount;
    private long progressNanos = System.nanoTime();

    ShardQueue(
            Database database,
            ReceiptStore receipts,
            AuditLogClient client,
            ProducerStream stream,
            EarlierProducers earlierProducers,
            int spool,
            int shard,
            IntConsumer onBytesFreed) {
        this.database = database;
        this.receipts = receipts;
        this.client = client;
        this.stream = stream;
        this.earlierProducers = earlierProducers;
        this.spool = spool;
        this.shard = shard;
        this.onBytesFreed = onBytesFreed;
        currentAuthorId = client.getConfig().getAuthor().computeId();
        numberingAuthorId = Objects.requireNonNullElse(
                database.find(Table.DEFAULT, Progress.encodeAuthorKey(spool, shard)), currentAuthorId);
        Bytes stored = database.find(Table.DEFAULT, Progress.encodeKey(spool, shard));
        progress = stored == null ? null : Decoder.decode(stored, Progress::readFrom);
        savedEnd = progress == null ? 0 : progress.next().number();
        assignedEnd = savedEnd;
        LongAdder byteCount = new LongAdder();
        database.scan(Table.SPOOL, getPosition(savedEnd).encode(), (key, value) -> {
            if (!key.equals(getPosition(assignedEnd).encode())) {
                return false;
            }
            assignedEnd++;
            byteCount.add(value.length());
            return true;
        });
        // Another member would be recorded as the source of these entries.
        if (progress != null
                && savedEnd < assignedEnd
                && progress.producer().member() != stream.getId().member()) {
            throw new FormatException("the spool holds entries of member "
                    + progress.producer().member() + ", but client is a credential of member "
                    + stream.getId().member());
        }
        durableEnd = assignedEnd;
        recoveredEnd = progress == null ? assignedEnd : endStoredNumbering();
        recoveredByteCount = byteCount.sum();
        if (progress != null && savedEnd < recoveredEnd) {
            earlierProducers.retainCredential(progress.producer().getClientId());
        }
    }

    /** Returns the end of the entries that the stored numbering covers. It is stored too, so further restarts do not extend it. */
    private long endStoredNumbering() {
        Bytes key = Progress.encodeEndKey(spool, shard);
        Bytes stored = database.find(Table.DEFAULT, key);
        if (stored != null) {
            return Decoder.decode(stored, Position::readFrom).number();
        }
        database.write(
                batch -> batch.put(Table.DEFAULT, key, getPosition(assignedEnd).encode()));
        return assignedEnd;
    }

    long getRecoveredByteCount() {
        return recoveredByteCount;
    }

    /** Adds {@code entry} to {@code batch}. It is sent after {@link #preparePublication}. */
    Position add(Database.Batch batch, Entry entry) {
        Position position = getPosition(assignedEnd++);
        batch.put(
                Table.SPOOL,
                position.encode(),
                new Encoder(entry.getEncodedLength()).write(entry).toBytes());
        return position;
    }

    /** Returns the action that starts sending the entries added so far, to be run once they are durable. */
    Runnable preparePublication() {
        long end = assignedEnd;
        return () -> publishDurable(end);
    }

    private synchronized void publishDurable(long end) {
        if (durableEnd < end) {
            if (savedEnd == durableEnd) {
                progressNanos = System.nanoTime();
            }
            durableEnd = end;
            notifyAll();
        }
    }

    /** Returns how long entries have waited without any receipt. */
    synchronized Duration getStallTime() {
        return savedEnd == durableEnd ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - progressNanos);
    }

    /** Returns why entries are waiting, in parentheses after a space, or an empty string. */
    synchronized String describeLastProblem() {
        return savedEnd == durableEnd ? "" : problemDescription.get();
    }

    /** Describes a stall that is longer than {@link Spool#STALL_LIMIT}. */
    Optional<String> findStall() {
        return Optional.of(getStallTime())
                .filter(time -> time.compareTo(Spool.STALL_LIMIT) > 0)
                .map(time -> "shard " + shard + " has given no receipt for " + time.toSeconds() + " s"
                        + describeLastProblem());
    }

    /** Returns the shard's rejection, if there was one since the last receipt. */
    synchronized @Nullable DeliveryRejection findRejection() {
        return rejection;
    }

    /**
     * Returns null if the receipt of entry {@code number} is stored already. Earlier entries' receipts are stored first.
     * The result can fail with a {@link DeliveryRejection}.
     */
    synchronized @Nullable CompletableFuture<Receipt> findPendingReceipt(long number) {
        if (number < savedEnd) {
            return null;
        }
        return rejection != null
                ? CompletableFuture.failedFuture(rejection)
                : waitersByNumber.computeIfAbsent(number, _ -> new CompletableFuture<>());
    }

    void deliverForever() throws InterruptedException {
        boolean isSuperseded = false;
        String lastProblem = "";
        while (true) {
            Throwable problem;
            try {
                Progress start = isSuperseded ? startNumbering() : findNumbering();
                isSuperseded = false;
                problem = Objects.requireNonNull(deliverRange(stream, start, Long.MAX_VALUE));
            } catch (ExecutionException e) {
                problem = Objects.requireNonNullElse(e.getCause(), e);
            }
            // A conflict proves that no remaining entry can be included under its number, so new numbers are safe.
            if (hasReason(problem, AppendException.Reason.CONFLICT) || isNumberingAbandoned.getAndSet(false)) {
                isSuperseded = true;
            }
            if (problem instanceof AppendException error && error.getReason() == AppendException.Reason.REJECTED) {
                recordRejection(new DeliveryRejection(shard, error.getDetail()));
            }
            String description = " (" + problem.getMessage() + ")";
            problemDescription = () -> description;
            if (!lastProblem.equals(problem.getMessage())) {
                lastProblem = String.valueOf(problem.getMessage());
                LOG.warn("Shard {}: producer {} keeps its entries and retries: {}", shard, stream.getId(), lastProblem);
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Runs beside the delivery, which need not wait for its queries. */
    void checkForRollback() throws InterruptedException {
        new RollbackCheck(database, client, stream, earlierProducers, spool, shard).checkProducers(numberedTag.join());
    }

    /**
     * Ends a stall in which the log has taken the number of the first waiting entry, but every node has dropped that part of its index.
     * No receipt can ever come, so the entries are saved again under new numbers, with a gap entry.
     */
    void abandonUnprovableNumbering() throws InterruptedException {
        Progress stalled;
        Producer producer;
        synchronized (this) {
            stalled = progress;
            producer = activeProducer;
            if (stalled == null
                    || producer == null
                    || rejection != null
                    || findStall().isEmpty()) {
                return;
            }
        }
        long sequence = stalled.state().nextSequence();
        try {
            if (stream.fetchState(shard, stalled.producer()).get().nextSequence() <= sequence
                    || client.isEntryIndexed(shard, stalled.producer(), sequence)) {
                return;
            }
        } catch (IOException | VerificationException | ExecutionException e) {
            LOG.debug("Shard {}: cannot check the stall of producer {}", shard, stalled.producer(), e);
            return;
        }
        database.recordDiscontinuity();
        synchronized (this) {
            if (!stalled.equals(progress) || !producer.equals(activeProducer)) {
                return;
            }
            isNumberingAbandoned.set(true);
        }
        LOG.error(
                "Shard {}: no node can prove sequence {} of producer {} any more, so its waiting entries are saved again",
                shard,
                sequence,
                stalled.producer());
        producer.close();
    }

    private void recordRejection(DeliveryRejection newRejection) {
        List<CompletableFuture<Receipt>> waiters;
        synchronized (this) {
            rejection = newRejection;
            waiters = List.copyOf(waitersByNumber.values());
            waitersByNumber.clear();
        }
        waiters.forEach(waiter -> waiter.completeExceptionally(newRejection));
    }

    private Progress findNumbering() throws ExecutionException, InterruptedException {
        Progress stored = getProgress();
        if (hasOwnNumbering) {
            return Objects.requireNonNull(stored);
        }
        if (stored != null && stored.next().number() < recoveredEnd) {
            if (!numberingAuthorId.equals(currentAuthorId)) {
                requireReplacementActive();
                recoverReceipts(stored);
            } else if (stored.producer().equals(stream.getId())) {
                Throwable problem = deliverRange(stream, stored, recoveredEnd);
                if (problem != null) {
                    throw new ExecutionException(problem);
                }
            } else if (!finishEarlierProducer(stored)) {
                recoverReceipts(Objects.requireNonNull(getProgress()));
            }
        }
        return startNumbering();
    }

    /** Once the shard has replaced the member that signed the recovered entries, no node can commit them any more. */
    private void requireReplacementActive() throws ExecutionException, InterruptedException {
        try {
            int epoch = client.fetchCheckpoint(shard).checkpoint().epoch();
            if (!Author.fromEpoch(
                            client.getConfigurations(), epoch, stream.getId().member())
                    .equals(client.getConfig().getAuthor())) {
                throw new IOException(
                        "the shard's epoch is " + epoch + ", in which this client's member is not active");
            }
        } catch (IOException | VerificationException e) {
            throw new ExecutionException(e);
        }
    }

    /** Returns the entry that the current numbering appends for the spool's value {@code encoded}. */
    private Entry decodeEntry(Bytes encoded) {
        return SpooledSeal.bindAuthor(Decoder.decode(encoded, Entry::readFrom), numberingAuthorId);
    }

    private synchronized @Nullable Progress getProgress() {
        return progress;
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
            problem = deliverRange(earlierProducers.openStream(stored.producer()), stored, recoveredEnd);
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
                        && !earlierProducers.fetchIssuerRetired(shard, stored.producer());
                isReported = true) {
            if (!isReported) {
                LOG.error("Shard {} waits: {}", shard, problem);
                problemDescription = () -> " (" + problem + ")";
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private static boolean hasReason(Throwable problem, AppendException.Reason reason) {
        return problem instanceof AppendException error && error.getReason() == reason;
    }

    /** Stores the receipts of entries that an earlier producer saved, which the new producer would otherwise repeat. */
    private void recoverReceipts(Progress stored) throws ExecutionException, InterruptedException {
        ProducerState end = stream.fetchState(shard, stored.producer()).get();
        try {
            try {
                new ProducerHistory(client, shard, stored.producer(), end.nextSequence())
                        .visitEntries(
                                stored.state().nextSequence(),
                                saved -> recoverReceipt(saved.getLeaf(), saved.getIndex(), saved::getReceipt));
            } catch (PrunedException e) {
                List<Leaf> leaves = rebuildLeaves(Objects.requireNonNull(getProgress()), end);
                if (leaves == null) {
                    throw e;
                }
                for (Receipt receipt : client.findReceipts(shard, leaves)) {
                    var _ = recoverReceipt(receipt.leaf(), receipt.index(), () -> receipt);
                }
            }
        } catch (IOException | VerificationException e) {
            rethrowUnlessPruned(e);
            LOG.error(
                    "Shard {}: cannot read the last entries of producer {}, so they are saved again: {}",
                    shard,
                    stored.producer(),
                    e.getMessage());
            database.recordDiscontinuity();
        }
    }

    /** Only pruning is permanent. After any other {@code failure} the caller is retried, or it would repeat entries or report a false loss. */
    static void rethrowUnlessPruned(Exception failure) throws ExecutionException {
        if (!(failure instanceof PrunedException)) {
            throw new ExecutionException(failure);
        }
    }

    /** Returns the leaves of the queued entries from {@code start} up to {@code end}, or null if they do not lead to {@code end}. */
    private @Nullable List<Leaf> rebuildLeaves(Progress start, ProducerState end) {
        List<Leaf> leaves = new ArrayList<>();
        ProducerState state = start.state();
        for (long number = start.next().number();
                number < recoveredEnd && state.nextSequence() < end.nextSequence();
                number++) {
            Entry entry =
                    decodeEntry(database.get(Table.SPOOL, getPosition(number).encode()));
            leaves.add(new Leaf(
                    start.producer(),
                    state.nextSequence(),
                    state.lastLeafHash(),
                    Hash.compute(entry.data()),
                    entry.key()));
            state = new ProducerState(state.nextSequence() + 1, leaves.getLast().computeHash());
        }
        return state.equalsIgnoringNonce(end) ? leaves : null;
    }

    /** Returns false unless {@code leaf} is that of the first entry of the queue. */
    private boolean recoverReceipt(Leaf leaf, long index, Supplier<Receipt> receiptSupplier) {
        Bytes encoded;
        Position position;
        synchronized (this) {
            position = getPosition(savedEnd);
            if (savedEnd == recoveredEnd) {
                return false;
            }
            encoded = database.get(Table.SPOOL, position.encode());
            Entry entry = decodeEntry(encoded);
            if (!entry.key().equals(leaf.key())
                    || !Hash.compute(entry.data()).equals(leaf.entryHash())
                    || !Objects.requireNonNull(progress).state().lastLeafHash().equals(leaf.previousLeafHash())) {
                return false;
            }
            recordSent(encoded.length());
        }
        Progress after = new Progress(
                getPosition(position.number() + 1),
                leaf.producer(),
                new ProducerState(leaf.sequence() + 1, leaf.computeHash()));
        storeReceipt(after, encoded.length(), index, receiptSupplier).join();
        return true;
    }

    private Progress startNumbering() throws ExecutionException, InterruptedException {
        exchangeProducers();
        Bytes encodedTag = database.find(Table.DEFAULT, Progress.encodeTagKey(spool, shard));
        StoreTag storedTag = encodedTag == null ? null : Decoder.decode(encodedTag, StoreTag::readFrom);
        StoreTag tag = Objects.requireNonNullElseGet(storedTag, StoreTag::generateTag);
        long nonce = tag.generateNonce();
        ProducerState state = stream.fetchSessionStart(shard, nonce).get();
        Progress stored = getProgress();
        if (!continuesLog(stored, state) && !isExplainedByOtherStores(stored, storedTag)) {
            database.recordDiscontinuity();
        }
        Progress start;
        synchronized (this) {
            start = new Progress(getPosition(savedEnd), stream.getId(), state);
            progress = start;
        }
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
        hasOwnNumbering = true;
        numberedTag.complete(tag);
        return start;
    }

    /** After a change of the stream by 1, another spool may still deliver its backlog as this one's new producer. */
    private void exchangeProducers() throws ExecutionException, InterruptedException {
        Progress stored = getProgress();
        if (stored != null) {
            if (releasedEnd == null && !stored.producer().equals(stream.getId())) {
                releasedEnd = stream.fetchState(shard, stored.producer()).get();
            }
            earlierProducers.getRelease(stored.producer(), shard).complete(null);
        }
        if (findSpoolState() != null) {
            earlierProducers.getRelease(stream.getId(), shard).get();
        }
    }

    /** Returns the state of the current producer in the stored numbering of any spool, or null. */
    private @Nullable ProducerState findSpoolState() {
        for (int other = 0; other < earlierProducers.listCurrent().size(); other++) {
            Bytes encoded = database.find(Table.DEFAULT, Progress.encodeKey(other, shard));
            Progress stored = encoded == null ? null : Decoder.decode(encoded, Progress::readFrom);
            if (stored != null && stored.producer().equals(stream.getId())) {
                return stored.state();
            }
        }
        return null;
    }

    /** Returns whether the entries of the stored and the current producer end in the log where they do in this store. */
    private boolean continuesLog(@Nullable Progress stored, ProducerState currentState)
            throws ExecutionException, InterruptedException {
        if (stored == null) {
            return isUnusedByThisMember(stream.getId(), currentState) && isOtherDefaultStreamUnused();
        }
        if (stored.producer().equals(stream.getId())) {
            return stored.state().equalsIgnoringNonce(currentState);
        }
        // After a change of the stream by 1, one spool continues the other's producer. That stores its final state when
        // it renumbers.
        ProducerState expected = findSpoolState();
        Bytes finalState = database.find(Table.DEFAULT, Progress.encodeFinalStateKey(stream.getId(), shard));
        if (expected == null && finalState != null) {
            expected = Decoder.decode(finalState, ProducerState::readFrom);
        }
        return (expected == null
                        ? isUnusedByThisMember(stream.getId(), currentState)
                        : currentState.equalsIgnoringNonce(expected))
                && stored.state().equalsIgnoringNonce(Objects.requireNonNull(releasedEnd));
    }

    /** Returns whether this store has changed its producer, and other stores wrote all unknown entries of the two producers. */
    private boolean isExplainedByOtherStores(@Nullable Progress stored, @Nullable StoreTag tag)
            throws ExecutionException, InterruptedException {
        if (stored == null || stored.producer().equals(stream.getId())) {
            return false;
        }
        long number = stored.next().number();
        long firstIndex = number == 0
                ? 0
                : Decoder.decode(
                                database.get(
                                        Table.INDEXES, getPosition(number - 1).encode()),
                                Decoder::readU64)
                        + 1;
        try {
            return !new LaterVersionSearch(client, shard, stored, tag).mayHaveLaterVersion(stream.getId(), firstIndex);
        } catch (IOException | VerificationException e) {
            throw new ExecutionException(e);
        }
    }

    /** The default stream depends on {@code plaintext} and on the release, so a lost store may have used the other default. */
    private boolean isOtherDefaultStreamUnused() throws ExecutionException, InterruptedException {
        ProducerId current = stream.getId();
        int otherFirstStream;
        switch (current.stream() - spool) {
            case ProducerStream.FIRST_GATEWAY_STREAM -> otherFirstStream = ProducerStream.FIRST_RESERVED_STREAM;
            case ProducerStream.FIRST_RESERVED_STREAM -> otherFirstStream = ProducerStream.FIRST_GATEWAY_STREAM;
            default -> {
                return true;
            }
        }
        ProducerId other = new ProducerId(current.member(), current.client(), otherFirstStream + spool);
        return isUnusedByThisMember(other, stream.fetchState(shard, other).get());
    }

    private boolean isUnusedByThisMember(ProducerId producer, ProducerState state)
            throws ExecutionException, InterruptedException {
        try {
            return state.nextSequence() == 0
                    || new ProducerHistory(client, shard, producer, state.nextSequence()).isOfReplacedMember();
        } catch (IOException | VerificationException e) {
            rethrowUnlessPruned(e);
            LOG.warn("Shard {}: cannot read the last entry of producer {}: {}", shard, producer, e.getMessage());
            return false;
        }
    }

    /**
     * Returns null once the entries before {@code endNumber} are saved. Otherwise returns the failure that stopped the
     * producer, once every entry that it took has failed or is stored.
     */
    private @Nullable Throwable deliverRange(ProducerStream source, Progress start, long endNumber)
            throws InterruptedException {
        try (Producer producer = source.openProducer(shard, start.state())) {
            problemDescription = producer::describeLastProblem;
            synchronized (this) {
                activeProducer = producer;
            }
            for (long number = start.next().number(); number < endNumber && awaitSendable(number); number++) {
                send(producer, getPosition(number));
            }
            synchronized (this) {
                while (failure == null && unresolvedCount > 0) {
                    wait();
                }
            }
        }
        synchronized (this) {
            while (unresolvedCount > 0) {
                wait();
            }
            activeProducer = null;
            Throwable cause = failure;
            failure = null;
            return cause;
        }
    }

    private synchronized boolean awaitSendable(long number) throws InterruptedException {
        while (failure == null && (number == durableEnd || sentBytes >= MAX_SENT_BYTES)) {
            wait();
        }
        return failure == null;
    }

    private void send(Producer producer, Position position) throws InterruptedException {
        Bytes encoded = database.get(Table.SPOOL, position.encode());
        int length = encoded.length();
        CompletableFuture<SavedEntry> result;
        try {
            result = producer.appendAsStored(producer.getNextSequence(), decodeEntry(encoded));
        } catch (AppendException e) {
            result = CompletableFuture.failedFuture(e);
        }
        recordSent(length);
        // The callbacks are attached before the next entry is sent, but an early result runs them on this thread, while
        // the client's thread may still be running those of its predecessor. The chain restores the order.
        CompletableFuture<SavedEntry> saved = result;
        lastQueued = lastQueued.thenCompose(_ -> saved.<Void>handle((entry, error) -> {
            if (error == null) {
                Progress after =
                        new Progress(getPosition(position.number() + 1), entry.getProducer(), entry.getProducerState());
                var _ = storeReceipt(after, length, entry.getIndex(), entry::getReceipt);
            } else {
                recordFailure(length, error);
            }
            return null;
        }));
    }

    private synchronized void recordSent(int length) {
        sentBytes += length + ENTRY_OVERHEAD_BYTES;
        unresolvedCount++;
    }

    private CompletableFuture<Void> storeReceipt(
            Progress after, int length, long index, Supplier<Receipt> receiptSupplier) {
        return receipts.store(shard, receiptSupplier, batch -> {
                    Bytes key = getPosition(after.next().number() - 1).encode();
                    batch.delete(Table.SPOOL, key);
                    batch.put(
                            Table.INDEXES,
                            key,
                            new Encoder(Long.BYTES).writeI64(index).toBytes());
                    after.putInto(batch);
                })
                .thenAccept(receipt -> recordSaved(after, length, receipt));
    }

    private void recordSaved(Progress after, int length, Receipt receipt) {
        CompletableFuture<Receipt> waiter;
        synchronized (this) {
            if (after.next().number() > savedEnd) {
                progress = after;
                savedEnd = after.next().number();
            }
            progressNanos = System.nanoTime();
            rejection = null;
            waiter = waitersByNumber.remove(after.next().number() - 1);
            resolveEntry(length);
        }
        onBytesFreed.accept(length);
        if (waiter != null) {
            waiter.complete(receipt);
        }
    }

    private synchronized void recordFailure(int length, Throwable error) {
        if (failure == null) {
            failure = error;
        }
        resolveEntry(length);
    }

    private synchronized void resolveEntry(int length) {
        boolean wasFull = sentBytes >= MAX_SENT_BYTES;
        sentBytes -= length + ENTRY_OVERHEAD_BYTES;
        unresolvedCount--;
        if (wasFull || failure != null || savedEnd == recoveredEnd) {
            notifyAll();
        }
    }

    private Position getPosition(long number) {
        return new Position(spool, shard, number);
    }
}
