package org.balvane.auditlog.client;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.format.Limits;

/** Bounds the bytes of one pipeline's entries without a receipt: by the client's option, and under overload by an {@link AdmissionLimit}. Thread-safe. */
final class AppendBuffer {
    private static final class Permits extends Semaphore {
        private static final long serialVersionUID = 1;

        Permits(int count) {
            super(count, true);
        }

        void addPermits(int count) {
            if (count < 0) {
                reducePermits(-count);
            } else {
                release(count);
            }
        }
    }

    private final AdmissionLimit admission = new AdmissionLimit();
    private final AtomicLong usedBytes = new AtomicLong();
    private final int maxBytes;
    private final Permits freeBytes;
    private volatile int capacityBytes;

    AppendBuffer(int maxBytes) {
        this.maxBytes = maxBytes;
        this.capacityBytes = maxBytes;
        this.freeBytes = new Permits(maxBytes);
    }

    /** Returns false if there was no room within {@code waitMillis}. */
    boolean tryReserve(int byteCount, long waitMillis) throws InterruptedException {
        admission.recordOffered(byteCount);
        boolean isReserved = freeBytes.tryAcquire(byteCount, waitMillis, TimeUnit.MILLISECONDS);
        if (isReserved) {
            usedBytes.addAndGet(byteCount);
        }
        return isReserved;
    }

    void release(int byteCount) {
        usedBytes.addAndGet(-byteCount);
        freeBytes.release(byteCount);
    }

    /** Adapts the capacity to receipts for {@code savedBytes}, which are released already. Only one thread may call it. */
    void updateCapacity(long savedBytes, long sentBytes, boolean isWarmingUp) {
        admission.recordSaved(Futures.getTimeMillis(), savedBytes, usedBytes.get(), sentBytes, isWarmingUp);
        int newCapacityBytes = Math.clamp(admission.getLimitBytes(), Limits.MAX_SUBMITTED_BUNDLE_BYTES, maxBytes);
        freeBytes.addPermits(newCapacityBytes - capacityBytes);
        capacityBytes = newCapacityBytes;
    }

    boolean isOverloaded() {
        return admission.getLimitBytes() != AdmissionLimit.UNLIMITED;
    }

    int getCapacityBytes() {
        return capacityBytes;
    }
}
