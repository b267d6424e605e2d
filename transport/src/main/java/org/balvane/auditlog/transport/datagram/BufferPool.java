package org.balvane.auditlog.transport.datagram;

import java.util.ArrayDeque;
import java.util.Deque;

/** Reuses the arrays of received batches, the newest first, which is still in the cache. Not thread-safe. */
final class BufferPool {
    private static final int MAX_SPARE_BYTES = 2 << 20;

    private final Deque<byte[]> spareBuffers = new ArrayDeque<>();
    private int spareBytes;

    /** Returns an array of at least {@code length} bytes, with any content. */
    byte[] takeBuffer(int length) {
        byte[] buffer = spareBuffers.poll();
        spareBytes -= buffer == null ? 0 : buffer.length;
        return buffer != null && buffer.length >= length ? buffer : new byte[length];
    }

    void releaseBuffer(byte[] buffer) {
        if (spareBytes + buffer.length <= MAX_SPARE_BYTES) {
            spareBuffers.push(buffer);
            spareBytes += buffer.length;
        }
    }
}
