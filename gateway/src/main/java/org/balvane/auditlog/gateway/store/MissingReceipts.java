package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries of one {@link ShardQueue} that f+1 nodes have confirmed as saved, but for which no node has given a receipt yet. They
 * have left the queue, so a node that is down or lies can neither stall it nor make it repeat them. Thread-safe.
 */
final class MissingReceipts {
    private static final Logger LOG = LoggerFactory.getLogger(MissingReceipts.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
    /** A node that is down may still have the index. */
    private static final Duration EXPIRED_RETRY_DELAY = Duration.ofHours(1);

    private final StoreContext context;
    private final int spool;
    private final int shard;
    private final NavigableSet<Long> numbers = new ConcurrentSkipListSet<>();
    /** Each starts an attempt, and completes with its failure, if any. */
    private final BlockingQueue<CompletableFuture<Optional<Exception>>> attempts = new LinkedBlockingQueue<>();

    MissingReceipts(StoreContext context, int spool, int shard) {
        this.context = context;
        this.spool = spool;
        this.shard = shard;
        Bytes firstKey = encodeKey(0);
        Bytes prefix = firstKey.slice(0, firstKey.length() - Long.BYTES);
        context.database()
                .scan(
                        Table.DEFAULT,
                        firstKey,
                        (key, _) -> key.startsWith(prefix)
                                && numbers.add(
                                        Decoder.decode(key.slice(prefix.length(), Long.BYTES), Decoder::readU64)));
    }

    /** Adds entry {@code number} to {@code batch}. {@link #markStored} must follow its write. */
    void putLeaf(Database.Batch batch, long number, Leaf leaf) {
        batch.put(Table.DEFAULT, encodeKey(number), leaf.encode());
    }

    /** Starts to fetch the receipts of the entries from {@code firstNumber} to {@code endNumber}, exclusive. */
    void markStored(long firstNumber, long endNumber) {
        LongStream.range(firstNumber, endNumber).forEach(numbers::add);
        attempts.add(new CompletableFuture<>());
    }

    /**
     * Completes once the receipts of this shard's {@code positions}, which have left the queue, are stored. It fails with {@link
     * ReceiptUnavailable} if one more attempt does not obtain them.
     */
    CompletableFuture<Void> awaitReceipts(List<Position> positions, PendingWaits waits) {
        if (!containsAny(positions)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Optional<Exception>> attempt = new CompletableFuture<>();
        attempts.add(attempt);
        var _ = attempt.exceptionally(_ -> {
            attempts.removeIf(CompletableFuture::isDone);
            return Optional.empty();
        });
        return waits.add(attempt)
                .thenCompose(failure -> containsAny(positions)
                        ? CompletableFuture.failedFuture(new ReceiptUnavailable(failure.orElseThrow()))
                        : CompletableFuture.completedFuture(null));
    }

    void fetchForever() throws InterruptedException {
        List<CompletableFuture<Optional<Exception>>> waiters = new ArrayList<>();
        while (true) {
            attempts.drainTo(waiters);
            Optional<Exception> failure = fetchReceipts();
            waiters.forEach(waiter -> waiter.complete(failure));
            waiters.clear();
            Duration delay =
                    failure.isEmpty() || failure.get() instanceof PrunedException ? EXPIRED_RETRY_DELAY : RETRY_DELAY;
            Optional.ofNullable(attempts.poll(delay.toMillis(), TimeUnit.MILLISECONDS))
                    .ifPresent(waiters::add);
        }
    }

    private boolean containsAny(List<Position> positions) {
        return !numbers.isEmpty()
                && positions.stream()
                        .anyMatch(position -> position.shard() == shard && numbers.contains(position.number()));
    }

    /** Expiry removes the oldest entries first, so it starts with the newest, and ends at the first failure. */
    private Optional<Exception> fetchReceipts() throws InterruptedException {
        for (long number : numbers.descendingSet()) {
            Bytes key = encodeKey(number);
            Leaf leaf = Decoder.decode(context.database().get(Table.DEFAULT, key), Leaf::readFrom);
            Receipt receipt;
            try {
                receipt = context.client().findReceipts(shard, List.of(leaf)).getFirst();
            } catch (IOException | VerificationException e) {
                LOG.warn("Shard {}: {} saved entries have no receipt: {}", shard, numbers.size(), e.getMessage());
                return Optional.of(e);
            }
            context.receipts()
                    .store(shard, () -> receipt, batch -> {
                        batch.delete(Table.DEFAULT, key);
                        ShardQueue.putIndex(batch, new Position(spool, shard, number), receipt.index());
                    })
                    .join();
            numbers.remove(number);
        }
        return Optional.empty();
    }

    private Bytes encodeKey(long number) {
        return new Encoder()
                .writeString("leaf-without-receipt")
                .write(new Position(spool, shard, number))
                .toBytes();
    }
}
