package org.balvane.auditlog.consensus.sync;

/** The bytes for which each kind of reply counts in the {@link RequestWindow}. */
final class ReplySizes {
    /** About the encoded size of a signed header. */
    static final int HEADER_BYTES = 400;

    /** A request for headers and its hedge leave half of the smallest window to the payloads. */
    static final long MAX_HEADER_LIST_BYTES = RequestWindow.MIN_BYTES / 4;

    private ReplySizes() {}

    static long countHeaderBytes(long headerCount) {
        return Math.clamp(headerCount, 1, MAX_HEADER_LIST_BYTES / HEADER_BYTES) * HEADER_BYTES;
    }

    static long countPayloadBytes(int payloadLength) {
        return (long) HEADER_BYTES + payloadLength;
    }
}
