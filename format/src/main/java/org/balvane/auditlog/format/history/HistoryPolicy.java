package org.balvane.auditlog.format.history;

import java.util.Map;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a configuration that make nodes code old history and delete its full copy.
 *
 * @param fullCopyMillis how long after its last block a range stays fully replicated, in log time
 * @param rangeBytes the length of headers and payloads at which a range ends
 */
public record HistoryPolicy(long fullCopyMillis, int rangeBytes) {
    public static final String FULL_COPY_SETTING = "full_copy_period_millis";
    public static final String RANGE_BYTES_SETTING = "range_bytes";

    public static final long MIN_FULL_COPY_MILLIS = 1000;
    public static final int MIN_RANGE_BYTES = 16 << 10;
    public static final int DEFAULT_RANGE_BYTES = 256 << 20;
    public static final int MAX_RANGE_BYTES = 512 << 20;

    public HistoryPolicy {
        if (fullCopyMillis < MIN_FULL_COPY_MILLIS) {
            throw new FormatException(
                    "the full-copy period is " + fullCopyMillis + " ms; expected at least " + MIN_FULL_COPY_MILLIS);
        }
        FormatException.checkRange("the range size in bytes", rangeBytes, MIN_RANGE_BYTES, MAX_RANGE_BYTES);
    }

    /** Returns null if {@code configuration} has no policy. A ledger accepts any setting, so the values are clamped. */
    public static @Nullable HistoryPolicy find(Configuration configuration) {
        Map<String, Long> settings = configuration.extension().settings();
        Long fullCopyMillis = settings.get(FULL_COPY_SETTING);
        long rangeBytes = settings.getOrDefault(RANGE_BYTES_SETTING, (long) DEFAULT_RANGE_BYTES);
        return fullCopyMillis == null
                ? null
                : new HistoryPolicy(
                        Math.max(fullCopyMillis, MIN_FULL_COPY_MILLIS),
                        Math.clamp(rangeBytes, MIN_RANGE_BYTES, MAX_RANGE_BYTES));
    }

    /** Returns whether a range whose last block has the log time {@code endMillis} may be coded at {@code timeMillis}. */
    public boolean isDue(long endMillis, long timeMillis) {
        return timeMillis - endMillis >= fullCopyMillis;
    }

    public Map<String, Long> toSettings() {
        return Map.of(FULL_COPY_SETTING, fullCopyMillis, RANGE_BYTES_SETTING, (long) rangeBytes);
    }
}
