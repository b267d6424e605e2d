package org.balvane.auditlog.cli.append;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Prints how much of the input is saved, once an append has run for a while. */
final class AppendProgress implements LongConsumer {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final PrintWriter errors;
    private final long totalBytes;
    private long reportedNanos = System.nanoTime();
    private long reportedBytes;

    /** The input has {@code totalBytes}, or 0 if that is unknown, and this run starts at {@code startPosition}. */
    AppendProgress(PrintWriter errors, long startPosition, long totalBytes) {
        this.errors = errors;
        this.totalBytes = totalBytes;
        this.reportedBytes = startPosition;
    }

    @Override
    public void accept(long savedBytes) {
        long now = System.nanoTime();
        if (now - reportedNanos >= INTERVAL_NANOS) {
            String share = totalBytes == 0
                    ? ""
                    : String.format(Locale.ROOT, " of %.1f MB (%d%%)", totalBytes / 1e6, 100 * savedBytes / totalBytes);
            errors.printf(
                    Locale.ROOT,
                    "saved %.1f MB%s, %.1f MB/s%n",
                    savedBytes / 1e6,
                    share,
                    (savedBytes - reportedBytes) * 1e3 / (now - reportedNanos));
            reportedNanos = now;
            reportedBytes = savedBytes;
        }
    }
}
