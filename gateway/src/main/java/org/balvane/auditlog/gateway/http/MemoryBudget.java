package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of all requests in progress. A connection whose caller has stalled keeps its share only until
 * another request needs it. Thread-safe.
 */
final class MemoryBudget {
    private static final long MAX_BYTES = 768 << 20;

    /** Reads leave the rest to appends. */
    private static final long MAX_BYTES_FOR_READ = 640 << 20;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(50);

    // An interrupted download continues from its last entry. An upload starts again, so it may be slower.
    private static final int MIN_DOWNLOAD_BYTES_PER_SECOND = 1 << 20;
    private static final int MIN_UPLOAD_BYTES_PER_SECOND = 64 << 10;

    private final AtomicLong usedBytes = new AtomicLong();
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
    private long nextScanNanos = System.nanoTime();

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

        private Reservation(Account account) {
            this.account = account;
        }

        /** Never waits. */
        void add(long length) {
            if (byteCount + length > MAX_BYTES) {
                throw new HttpError(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                        "the request with its entries and receipts needs " + (byteCount + length)
                                + " bytes of memory; the limit is " + MAX_BYTES);
            }
            if (!tryAdd(length, MAX_BYTES)) {
                throw createShortageError();
            }
        }

        /** Waits for other requests to finish or to stall, so it must not run on an event loop. */
        void addForRead(long length) throws InterruptedException {
            long deadline = System.nanoTime() + READ_TIMEOUT.toNanos();
            while (!tryAdd(length, MAX_BYTES_FOR_READ)) {
                if (System.nanoTime() - deadline > 0) {
                    throw createShortageError();
                }
                Thread.sleep(SCAN_INTERVAL);
            }
        }

        void shrinkTo(long maxLength) {
            long excess = Math.max(0, byteCount - maxLength);
            account.subtract(excess);
            byteCount -= excess;
        }

        void release() {
            shrinkTo(0);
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

    private static HttpError createShortageError() {
        return new HttpError(
                HttpResponseStatus.TOO_MANY_REQUESTS,
                "the requests in progress leave too little of the gateway's buffer of " + MAX_BYTES + " bytes");
    }

    /** Revokes stalled accounts, largest first, and returns whether the used bytes have fallen to {@code targetBytes}. */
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
        stalled.stream().takeWhile(_ -> usedBytes.get() > targetBytes).forEach(Account::revoke);
        if (stalled.isEmpty()) {
            // In an overload, every refused request would otherwise visit every connection.
            nextScanNanos = System.nanoTime() + SCAN_INTERVAL.toNanos();
        }
        return usedBytes.get() <= targetBytes;
    }
}
