package org.balvane.auditlog.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.balvane.auditlog.client.AdmissionLimit;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.balvane.auditlog.gateway.store.SpoolRows.SpooledEntry;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one spool holds for one shard, from when they are taken until they are saved. {@link ShardDelivery} sends them.
 * Thread-safe.
 */
final class ShardQueue {
    private final StoreContext context;
    private final Database database;
    private final int spool;
    private final int shard;
    private final IntConsumer onBytesFreed;
    private final SpoolRows rows;
    private final Bytes appendedEndKey;
    private final MissingReceipts missingReceipts;
    private final BacklogStart backlogStart;

    private final AdmissionLimit admission = new AdmissionLimit();
    /** As the client counts them. */
    private final AtomicLong queuedBytes = new AtomicLong();
    /** Used by the thread that writes the shard's receipts only: the indexes of the entries that its batch removes. */
    private Encoder removedIndexes = new Encoder();

    private volatile @Nullable Producer lastProducer;
    private volatile Supplier<String> problemDescription = () -> "";

    // Guarded by this.
    private final Map<Long, List<CompletableFuture<Optional<Receipt>>>> waitersByNumber = new HashMap<>();
    private @Nullable Progress progress;
    private @Nullable DeliveryRejection rejection;
    private long savedEnd;
    private long durableEnd;
    private long progressNanos = System.nanoTime();

    ShardQueue(StoreContext context, int spool, int shard, IntConsumer onBytesFreed) {
        this.context = context;
        this.database = context.database();
        this.spool = spool;
        this.shard = shard;
        this.onBytesFreed = onBytesFreed;
        missingReceipts = new MissingReceipts(context, spool, shard);
        progress = Progress.find(database, spool, shard);
        savedEnd = progress == null ? 0 : progress.next().number();
        rows = new SpoolRows(database, getPosition(savedEnd));
        durableEnd = rows.getEndNumber();
        queuedBytes.set(rows.getRecoveredByteCount() + (durableEnd - savedEnd) * ShardDelivery.ENTRY_OVERHEAD_BYTES);
        appendedEndKey = Progress.encodeKey("appended-end", spool, shard);
        backlogStart = new BacklogStart(database, Progress.encodeKey("backlog-start", spool, shard), durableEnd);
    }

    int getSpool() {
        return spool;
    }

    int getShard() {
        return shard;
    }

    Position getPosition(long number) {
        return new Position(spool, shard, number);
    }

    long getRecoveredByteCount() {
        return rows.getRecoveredByteCount();
    }

    MissingReceipts getMissingReceipts() {
        return missingReceipts;
    }

    /** Returns null until the queue has had a numbering. */
    synchronized @Nullable Progress getProgress() {
        return progress;
    }

    synchronized long getDurableEnd() {
        return durableEnd;
    }

    /** Numbers the remaining entries as those of {@code producer} from {@code state} on. The caller stores the result. */
    synchronized Progress renumberEntries(ProducerId producer, ProducerState state) {
        progress = new Progress(getPosition(savedEnd), producer, state);
        return progress;
    }

    /** Adds {@code entry} to {@code batch}. It is sent after {@link ShardDelivery#preparePublication}. */
    Position add(Database.Batch batch, Entry entry) {
        queuedBytes.addAndGet(entry.getEncodedLength() + ShardDelivery.ENTRY_OVERHEAD_BYTES);
        backlogStart.recordEntry(batch, rows.getEndNumber(), getSavedEnd().number());
        return rows.addEntry(batch, entry);
    }

    /** Returns a Unix time before which none of the unsaved entries was taken. */
    long readBacklogStartMillis() {
        return isSavedAt(getDurableEnd()) ? System.currentTimeMillis() : backlogStart.readMillis();
    }

    /** Counts {@code entry} as offered, and returns whether the shard is too overloaded to save it in time. */
    boolean recordOffered(Entry entry) {
        admission.recordOffered(entry.getEncodedLength() + ShardDelivery.ENTRY_OVERHEAD_BYTES);
        return queuedBytes.get() > admission.getLimitBytes();
    }

    /** {@code producer} sends the entries from now on. */
    void setProducer(Producer producer) {
        lastProducer = producer;
        setProblem(producer::describeLastProblem);
    }

    synchronized Position getSavedEnd() {
        return getPosition(savedEnd);
    }

    /** Returns whether the queue is empty, and has taken nothing after {@code endNumber}. */
    synchronized boolean isSavedAt(long endNumber) {
        return savedEnd == endNumber && durableEnd == endNumber;
    }

    /** Returns the index after the last entry that left this queue, or 0. */
    long readAppendedEnd() {
        return database.findNumber(appendedEndKey);
    }

    void discardAppendedEnd(Database.Batch batch) {
        batch.putNumber(appendedEndKey, 0);
    }

    /** Returns the end of the entries added so far. Only the spool's writer thread may call it. */
    long getAssignedEnd() {
        return rows.getEndNumber();
    }

    synchronized void markDurable(long end) {
        if (durableEnd < end) {
            if (savedEnd == durableEnd) {
                progressNanos = System.nanoTime();
            }
            durableEnd = end;
        }
    }

    /** Only the delivery thread may call it. */
    SpooledEntry readEntry(long number) {
        return rows.readEntry(number);
    }

    /** Returns how long entries have waited without any receipt. */
    synchronized Duration getStallTime() {
        return savedEnd == durableEnd ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - progressNanos);
    }

    /** {@code description} gives the result of {@link #describeLastProblem}. */
    void setProblem(Supplier<String> description) {
        problemDescription = description;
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

    void recordRejection(DeliveryRejection newRejection) {
        synchronized (this) {
            rejection = newRejection;
        }
        failWaiters(newRejection);
    }

    /** Fails the pending results of {@link #awaitSaved}. Their entries stay queued. */
    void failWaiters(Exception cause) {
        List<CompletableFuture<Optional<Receipt>>> waiters;
        synchronized (this) {
            waiters = waitersByNumber.values().stream().flatMap(List::stream).toList();
            waitersByNumber.clear();
        }
        waiters.forEach(waiter -> waiter.completeExceptionally(cause));
    }

    /**
     * Completes once entry {@code number} and all earlier ones are saved, or fails with the cause of {@link #failWaiters}. The result has the
     * receipt only if that arrives during the wait. Each call has its own result, which the queue forgets once it fails.
     */
    synchronized CompletableFuture<Optional<Receipt>> awaitSaved(long number) {
        if (number < savedEnd) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        if (rejection != null) {
            return CompletableFuture.failedFuture(rejection);
        }
        CompletableFuture<Optional<Receipt>> waiter = new CompletableFuture<>();
        waitersByNumber.computeIfAbsent(number, _ -> new ArrayList<>(1)).add(waiter);
        var _ = waiter.exceptionally(_ -> {
            removeFailedWaiters(number);
            return Optional.empty();
        });
        return waiter;
    }

    private synchronized void removeFailedWaiters(long number) {
        waitersByNumber.computeIfPresent(number, (_, waiters) -> {
            waiters.removeIf(CompletableFuture::isDone);
            return waiters.isEmpty() ? null : waiters;
        });
    }

    /** Removes {@code spooled}, the entry before {@code after}, atomically with storing its receipt. Calls must be in queue order. */
    CompletableFuture<Void> storeReceipt(
            Progress after, SpooledEntry spooled, long index, Supplier<Receipt> receiptSupplier) {
        Position position = getPosition(after.next().number() - 1);
        int length = spooled.entry().getEncodedLength();
        return context.receipts()
                .store(shard, receiptSupplier, batch -> {
                    deleteEntry(batch, position, spooled);
                    removedIndexes.writeI64(index);
                    batch.runLast(this, () -> {
                        batch.put(Table.INDEXES, position.encode(), removedIndexes.toBytes());
                        removedIndexes = new Encoder();
                        batch.putNumber(appendedEndKey, index + 1);
                        after.putInto(batch);
                    });
                })
                .thenAccept(receipt -> recordSaved(after, length, Optional.of(receipt)));
    }

    private static void deleteEntry(Database.Batch batch, Position position, SpooledEntry spooled) {
        if (spooled.isLastOfRow()) {
            batch.delete(Table.SPOOL, position.encode());
        }
    }

    /** Removes the first entries, which the log holds as {@code leaves}, and leaves their receipts to {@link MissingReceipts}. */
    void removeWithoutReceipts(List<Leaf> leaves) {
        long firstNumber = Objects.requireNonNull(getProgress()).next().number();
        List<Runnable> completions = new ArrayList<>();
        database.write(batch -> {
            long number = firstNumber;
            for (Leaf leaf : leaves) {
                SpooledEntry spooled = readEntry(number);
                int length = spooled.entry().getEncodedLength();
                Progress after = Progress.createAfter(getPosition(number), leaf);
                deleteEntry(batch, getPosition(number), spooled);
                missingReceipts.putLeaf(batch, number++, leaf);
                after.putInto(batch);
                completions.add(() -> recordSaved(after, length, Optional.empty()));
            }
        });
        database.sync();
        missingReceipts.markStored(firstNumber, firstNumber + leaves.size());
        completions.forEach(Runnable::run);
    }

    static void putIndex(Database.Batch batch, Position position, long index) {
        batch.put(
                Table.INDEXES,
                position.encode(),
                new Encoder(Long.BYTES).writeI64(index).toBytes());
    }

    private void recordSaved(Progress after, int length, Optional<Receipt> receipt) {
        List<CompletableFuture<Optional<Receipt>>> waiters;
        synchronized (this) {
            if (after.next().number() > savedEnd) {
                progress = after;
                savedEnd = after.next().number();
            }
            progressNanos = System.nanoTime();
            rejection = null;
            waiters = waitersByNumber.remove(after.next().number() - 1);
        }
        int savedBytes = length + ShardDelivery.ENTRY_OVERHEAD_BYTES;
        long remainingBytes = queuedBytes.addAndGet(-savedBytes);
        Producer producer = lastProducer;
        if (producer != null) {
            producer.updateLimit(admission, savedBytes, remainingBytes);
        }
        onBytesFreed.accept(length);
        if (waiters != null) {
            waiters.forEach(waiter -> waiter.complete(receipt));
        }
    }
}
