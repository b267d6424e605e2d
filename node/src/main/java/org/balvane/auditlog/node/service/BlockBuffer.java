package org.balvane.auditlog.node.service;

/**
 * Memory for a block of which a page takes only a part. Allocating it anew for each small page would grow the heap by
 * megabytes per request (journal/client-speed.md). One page at a time may use it.
 */
final class BlockBuffer {
    private byte[] array = new byte[0];

    /** Returns at least {@code length} bytes, which the next call may return again. */
    byte[] reserve(int length) {
        if (array.length < length) {
            array = new byte[length + length / 4];
        }
        return array;
    }
}
