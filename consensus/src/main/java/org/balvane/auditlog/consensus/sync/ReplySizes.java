package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.message.HeaderReply;

/** The bytes for which each kind of reply counts in the {@link RequestWindow}. */
final class ReplySizes {

    private ReplySizes() {}

    static long countHeaderBytes(long headerCount) {
        return (long) Math.clamp(headerCount, 1, HeaderReply.MAX_HEADER_COUNT) * HeaderReply.HEADER_BYTES;
    }

    static long countPayloadBytes(int payloadLength) {
        return (long) HeaderReply.HEADER_BYTES + payloadLength;
    }
}
