package org.balvane.auditlog.client;

/** Limits the bytes that hedges send again to a tenth of the bytes saved, plus twice the largest hedge. */
final class HedgeBudget {
    /** Half of what a node queues for another member. A producer with more outstanding would only be refused there. */
    static final long MAX_HEDGE_BYTES = 2 << 20;

    private static final int SAVED_BYTES_PER_HEDGED_BYTE = 10;

    /** The bytes that must still be saved to pay for earlier hedges. */
    private long deficitBytes;

    void recordSaved(long byteCount) {
        deficitBytes = Math.max(0, deficitBytes - byteCount);
    }

    boolean allowsHedge(long byteCount) {
        return byteCount <= MAX_HEDGE_BYTES && deficitBytes <= SAVED_BYTES_PER_HEDGED_BYTE * byteCount;
    }

    void recordHedge(long byteCount) {
        deficitBytes += SAVED_BYTES_PER_HEDGED_BYTE * byteCount;
    }
}
