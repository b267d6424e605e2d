package org.balvane.auditlog.client;

import java.time.Duration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/**
 * The settings of one {@link AuditLogClient}.
 *
 * @param timeout how long an append, a query or one page of a read may take, retries included
 * @param maxBufferedBytes bounds the entries without a receipt, separately for each shard and each {@link Producer}
 * @param isPlaintext whether appends store entries as they are given, so that every member can read those that the caller has not sealed
 */
public record ClientOptions(Duration timeout, int maxBufferedBytes, boolean isPlaintext) {
    public static final ClientOptions DEFAULT = new ClientOptions(Duration.ofSeconds(30), 16 << 20, false);

    public ClientOptions {
        FormatException.checkRange("timeout in milliseconds", timeout.toMillis(), 1, Integer.MAX_VALUE);
        FormatException.checkRange(
                "maxBufferedBytes", maxBufferedBytes, Limits.MAX_SUBMITTED_BUNDLE_BYTES, Integer.MAX_VALUE);
    }

    public ClientOptions withTimeout(Duration newTimeout) {
        return new ClientOptions(newTimeout, maxBufferedBytes, isPlaintext);
    }

    public ClientOptions withMaxBufferedBytes(int byteCount) {
        return new ClientOptions(timeout, byteCount, isPlaintext);
    }

    public ClientOptions withPlaintext(boolean storesPlaintext) {
        return new ClientOptions(timeout, maxBufferedBytes, storesPlaintext);
    }
}
