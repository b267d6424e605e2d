package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.message.HeaderReply;

/** The bytes for which each kind of reply counts in the {@link RequestWindow}. */
final class ReplySizes {

    /** A request for headers and its hedge leave half of the smallest window to the payloads. */
    static final long MAX_HEADER_LIST_BYTES = RequestWindow.MIN_BYTES / 4;

    private ReplySizes() {}

    static long countHeaderBytes(long headerCount) {
        return Math.clamp(headerCount, 1, MAX_HEADER_LIST_BYTES / HeaderReply.HEADER_BYTES) * HeaderReply.HEADER_BYTES;
    }

    static long countPayloadBytes(int payloadLength) {
        return (long) HeaderReply.HEADER_BYTES + payloadLength;
    }
}
