package org.balvane.auditlog.gateway.http;

import java.util.List;

/**
 * The content of a request that appends.
 *
 * @param problemCount how many problems were tolerated
 * @param firstProblem the location and cause of the first of them, or empty
 * @param unkeyedRecords those of {@code records} that may have a routing key under which they are not stored
 */
record Batch(List<KeyedRecord> records, int problemCount, String firstProblem, List<KeyedRecord> unkeyedRecords) {
    static final int MAX_ENTRY_COUNT = 100_000;

    /** What the gateway can store: {@code maxBytes} for one request, and with {@code isPlaintext} nothing that looks sealed. */
    record StorageLimits(long maxBytes, boolean isPlaintext) {}
}
