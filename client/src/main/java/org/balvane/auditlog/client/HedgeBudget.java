package org.balvane.auditlog.client;

/** Limits the bytes that hedges send again to a tenth of the bytes saved, plus twice the largest hedge. */
final class HedgeBudget {
    private static final int SAVED_BYTES_PER_HEDGED_BYTE = 10;

    /** The bytes that must still be saved to pay for earlier hedges. */
    private long deficitBytes;

    void recordSaved(long byteCount) {
        deficitBytes = Math.max(0, deficitBytes - byteCount);
    }

    boolean allowsHedge(long byteCount) {
        return deficitBytes <= SAVED_BYTES_PER_HEDGED_BYTE * byteCount;
    }

    void recordHedge(long byteCount) {
        deficitBytes += SAVED_BYTES_PER_HEDGED_BYTE * byteCount;
    }
}
