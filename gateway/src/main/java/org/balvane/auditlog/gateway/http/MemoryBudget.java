package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of all requests in progress. Thread-safe. */
final class MemoryBudget {
    private static final long MAX_BYTES = 768 << 20;

    private final AtomicLong usedBytes = new AtomicLong();

    /** One request's share. One thread uses it at a time. */
    final class Reservation {
        private long byteCount;

        void add(long length) {
            if (usedBytes.addAndGet(length) > MAX_BYTES) {
                usedBytes.addAndGet(-length);
                throw new HttpError(
                        HttpResponseStatus.TOO_MANY_REQUESTS,
                        "the requests in progress use all " + MAX_BYTES + " bytes of the gateway's buffer");
            }
            byteCount += length;
        }

        void release() {
            usedBytes.addAndGet(-byteCount);
            byteCount = 0;
        }
    }

    Reservation createReservation() {
        return new Reservation();
    }

    long getUsedBytes() {
        return usedBytes.get();
    }
}
