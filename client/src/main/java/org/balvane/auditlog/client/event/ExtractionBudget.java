package org.balvane.auditlog.client.event;

/** Bounds the memory that the extraction of one record retains, and tracks whether its result is complete. */
final class ExtractionBudget {
    /** Admits over 100,000 patients or events, which is more than one request may store. */
    private static final long MAX_BYTES = 64 << 20;

    /** The objects of one event, Bundle entry, reference or patient. */
    private static final int ITEM_BYTES = 128;

    private long usedBytes;
    private boolean isComplete = true;

    boolean tryAddItem() {
        return tryAddBytes(ITEM_BYTES);
    }

    boolean tryAddPatient(PatientId patient) {
        int serverLength = patient.server() == null ? 0 : patient.server().length();
        return tryAddBytes(ITEM_BYTES + 2L * (patient.key().length() + serverLength));
    }

    boolean tryAddBytes(long byteCount) {
        usedBytes += byteCount;
        return !isExhausted();
    }

    boolean isExhausted() {
        return usedBytes > MAX_BYTES;
    }

    void markIncomplete() {
        isComplete = false;
    }

    boolean isComplete() {
        return isComplete && !isExhausted();
    }
}
