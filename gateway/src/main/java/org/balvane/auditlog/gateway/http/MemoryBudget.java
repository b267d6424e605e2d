package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of all requests in progress. A connection whose caller has stalled keeps its share only until
 * another request needs it. Large requests take their memory in few steps, and wait for it in the order of their first one, so that
 * an admitted request can finish. Thread-safe.
 */
final class MemoryBudget {
    private static final long MAX_BYTES = 768 << 20;

    /** Reads leave the rest to appends. */
    private static final long MAX_BYTES_FOR_READ = 640 << 20;

    /** Large requests leave the rest to small ones, which cannot wait. */
    private static final long MAX_BYTES_FOR_LARGE_REQUEST = 704 << 20;

    private static final long MAX_SMALL_REQUEST_BYTES = 2 << 20;

    /** What the parser of a large request takes at once beyond its estimate: enough for the entries of a full batch. */
    private static final long PARSING_STEP_BYTES = (long) Batch.MAX_ENTRY_COUNT * BatchBuilder.ENTRY_OVERHEAD_BYTES;

    private static final long NO_SEQUENCE = 0;

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(50);

    // An interrupted download continues from its last entry. An upload starts again, so it may be slower.
    private static final int MIN_DOWNLOAD_BYTES_PER_SECOND = 1 << 20;
    private static final int MIN_UPLOAD_BYTES_PER_SECOND = 64 << 10;

    private final AtomicLong usedBytes = new AtomicLong();
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
    private long nextScanNanos = System.nanoTime();

    private final AtomicLong lastSequence = new AtomicLong();
    private final ConcurrentNavigableMap<Long, Thread> waitersBySequence = new ConcurrentSkipListMap<>();

    /** One admitted request at a time may exceed the limit, since all of them could otherwise wait for each other. */
    private final AtomicReference<@Nullable Overdraft> overdraft = new AtomicReference<>();

    private record Overdraft(long sequence, long byteCount) {}

    /** One connection's share. */
    final class Account {
        final TransferMeter upload = new TransferMeter(MIN_UPLOAD_BYTES_PER_SECOND);
        final TransferMeter download = new TransferMeter(MIN_DOWNLOAD_BYTES_PER_SECOND);

        private final Runnable onRevoked;
        private long byteCount;
        private boolean isRevoked;

        private Account(Runnable onRevoked) {
            this.onRevoked = onRevoked;
        }

        Reservation createReservation() {
            return new Reservation(this);
        }

        /** Its reservations stay charged until each is released. */
        void close() {
            accounts.remove(this);
        }

        private synchronized long getByteCount() {
            return byteCount;
        }

        private synchronized boolean tryAdd(long length, long maxUsedBytes) {
            if (isRevoked) {
                throw createStallError();
            }
            if (usedBytes.addAndGet(length) > maxUsedBytes) {
                usedBytes.addAndGet(-length);
                return false;
            }
            byteCount += length;
            return true;
        }

        private synchronized void subtract(long length) {
            if (!isRevoked) {
                usedBytes.addAndGet(-length);
                byteCount -= length;
            }
        }

        private synchronized void revoke() {
            subtract(byteCount);
            isRevoked = true;
            onRevoked.run();
        }
    }

    /** One request's share. One thread uses it at a time. */
    final class Reservation {
        private final Account account;
        private long byteCount;

        /** The part of {@code byteCount} that is taken in advance, and not yet used. */
        private long unusedBytes;

        /** The rank among the large requests. */
        private long sequence = NO_SEQUENCE;

        private boolean isParsed;

        private Reservation(Account account) {
            this.account = account;
        }

        /** Waits only on a virtual thread, while that parses a large request. */
        void add(long length) {
            long missingBytes = length - unusedBytes;
            if (byteCount + missingBytes > MAX_BYTES) {
                throw new HttpError(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                        "the request with its entries and receipts needs " + (byteCount + missingBytes)
                                + " bytes of memory; the limit is " + MAX_BYTES);
            }
            if (missingBytes <= 0) {
                unusedBytes -= length;
            } else if (byteCount + missingBytes > MAX_SMALL_REQUEST_BYTES
                    && !isParsed
                    && Thread.currentThread().isVirtual()) {
                Reservation step = createStep();
                step.addInOrder(Math.clamp(PARSING_STEP_BYTES, missingBytes, MAX_BYTES - byteCount), isAdmitted());
                absorb(step);
                unusedBytes -= length;
            } else {
                Overdraft current = overdraft.get();
                if (!tryAdd(missingBytes, MAX_BYTES + (current == null ? 0 : current.byteCount()))) {
                    throw createShortageError();
                }
                unusedBytes = 0;
            }
        }

        /** Waits in the background for {@code length} bytes. The caller must {@link #absorb} or release the result. */
        CompletableFuture<Reservation> reserveStep(long length) {
            Reservation step = createStep();
            boolean isAdmitted = isAdmitted();
            if (waitersBySequence.isEmpty() && step.tryAdd(length, MAX_BYTES_FOR_LARGE_REQUEST)) {
                return CompletableFuture.completedFuture(step);
            }
            return CompletableFuture.supplyAsync(
                    () -> {
                        step.addInOrder(length, isAdmitted);
                        return step;
                    },
                    Thread::startVirtualThread);
        }

        /** Takes over the bytes of {@code step}, which later calls of {@link #add} use first. */
        void absorb(Reservation step) {
            byteCount += step.byteCount;
            unusedBytes += step.byteCount;
        }

        /** Returns the bytes that were taken in advance and not used. No later call of {@link #add} waits. */
        void finishParsing() {
            isParsed = true;
            subtract(unusedBytes);
        }

        /** Waits for other requests to finish or to stall, so it must not run on an event loop. */
        void addForRead(long length) throws InterruptedException {
            long deadline = System.nanoTime() + WAIT_TIMEOUT.toNanos();
            while (!tryAdd(length, MAX_BYTES_FOR_READ)) {
                if (System.nanoTime() - deadline > 0) {
                    throw createShortageError();
                }
                Thread.sleep(SCAN_INTERVAL);
            }
        }

        long getByteCount() {
            return byteCount;
        }

        void shrinkTo(long maxLength) {
            subtract(Math.max(0, byteCount - maxLength));
            if (sequence != NO_SEQUENCE) {
                overdraft.updateAndGet(current -> current != null && current.sequence() == sequence ? null : current);
                wakeFirstWaiter();
            }
        }

        void release() {
            shrinkTo(0);
        }

        private void subtract(long length) {
            if (length > 0) {
                account.subtract(length);
                byteCount -= length;
                unusedBytes = Math.max(0, unusedBytes - length);
                wakeFirstWaiter();
            }
        }

        private boolean isAdmitted() {
            return byteCount > MAX_SMALL_REQUEST_BYTES;
        }

        private Reservation createStep() {
            if (sequence == NO_SEQUENCE) {
                sequence = lastSequence.incrementAndGet();
            }
            Reservation step = new Reservation(account);
            step.sequence = sequence;
            return step;
        }

        /** An admitted request has no timeout, because it gets the overdraft after the older ones. */
        private void addInOrder(long length, boolean isAdmitted) {
            long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
            try {
                while (true) {
                    // A step that its request no longer needs has the same key, and removes it when it ends.
                    waitersBySequence.put(sequence, Thread.currentThread());
                    if ((waitersBySequence.lowerKey(sequence) == null && tryAdd(length, MAX_BYTES_FOR_LARGE_REQUEST))
                            || (isAdmitted && tryOverdraw(length))) {
                        return;
                    }
                    if (!isAdmitted && System.nanoTime() - deadlineNanos > 0) {
                        throw createShortageError();
                    }
                    LockSupport.parkNanos(SCAN_INTERVAL.toNanos());
                }
            } finally {
                waitersBySequence.remove(sequence);
                wakeFirstWaiter();
            }
        }

        private boolean tryOverdraw(long length) {
            Overdraft current = overdraft.get();
            boolean isAllowed =
                    current == null ? waitersBySequence.lowerKey(sequence) == null : current.sequence() == sequence;
            if (!isAllowed
                    || !overdraft.compareAndSet(
                            current, new Overdraft(sequence, length + (current == null ? 0 : current.byteCount())))) {
                return false;
            }
            try {
                return tryAdd(length, Long.MAX_VALUE);
            } catch (HttpError e) {
                release();
                throw e;
            }
        }

        private boolean tryAdd(long length, long maxUsedBytes) {
            boolean isAdded = (usedBytes.get() + length <= maxUsedBytes || revokeStalled(maxUsedBytes - length))
                    && account.tryAdd(length, maxUsedBytes);
            byteCount += isAdded ? length : 0;
            return isAdded;
        }
    }

    /** {@code onRevoked} must close the connection without blocking. */
    Account openAccount(Runnable onRevoked) {
        Account account = new Account(onRevoked);
        accounts.add(account);
        return account;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    static HttpError createStallError() {
        return new HttpError(
                HttpResponseStatus.TOO_MANY_REQUESTS, "the connection stalled while other requests needed its memory");
    }

    private void wakeFirstWaiter() {
        Map.Entry<Long, Thread> first = waitersBySequence.firstEntry();
        if (first != null) {
            LockSupport.unpark(first.getValue());
        }
    }

    private static HttpError createShortageError() {
        return new HttpError(
                HttpResponseStatus.TOO_MANY_REQUESTS,
                "the requests in progress leave too little of the gateway's buffer of " + MAX_BYTES + " bytes");
    }

    /** Revokes stalled accounts, largest first, if that frees enough. Returns whether the used bytes have fallen to {@code targetBytes}. */
    private synchronized boolean revokeStalled(long targetBytes) {
        if (System.nanoTime() - nextScanNanos < 0) {
            return false;
        }
        List<Account> stalled = accounts.stream()
                .filter(account -> account.upload.isStalled() || account.download.isStalled())
                .map(account -> Map.entry(account, account.getByteCount()))
                .filter(share -> share.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
        if (usedBytes.get() - stalled.stream().mapToLong(Account::getByteCount).sum() <= targetBytes) {
            stalled.stream().takeWhile(_ -> usedBytes.get() > targetBytes).forEach(Account::revoke);
        } else {
            // In an overload, every refused request would otherwise visit every connection.
            nextScanNanos = System.nanoTime() + SCAN_INTERVAL.toNanos();
        }
        return usedBytes.get() <= targetBytes;
    }
}
