package org.balvane.auditlog.client;

import java.time.Duration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/**
 * The limits of one {@link AuditLogClient}.
 *
 * @param timeout how long an append, a query or one page of a read may take, retries included
 * @param maxBufferedBytes bounds the entries without a receipt, separately for each shard and each {@link Producer}
 */
public record ClientOptions(Duration timeout, int maxBufferedBytes) {
    public static final ClientOptions DEFAULT = new ClientOptions(Duration.ofSeconds(30), 16 << 20);

    public ClientOptions {
        FormatException.checkRange("timeout in milliseconds", timeout.toMillis(), 1, Integer.MAX_VALUE);
        FormatException.checkRange(
                "maxBufferedBytes", maxBufferedBytes, Limits.MAX_SUBMITTED_BUNDLE_BYTES, Integer.MAX_VALUE);
    }

    public ClientOptions withTimeout(Duration newTimeout) {
        return new ClientOptions(newTimeout, maxBufferedBytes);
    }

    public ClientOptions withMaxBufferedBytes(int byteCount) {
        return new ClientOptions(timeout, byteCount);
    }
}
