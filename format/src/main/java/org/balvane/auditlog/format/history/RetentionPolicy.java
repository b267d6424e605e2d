package org.balvane.auditlog.format.history;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.balvane.auditlog.format.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a configuration that limit the deletion of entries.
 *
 * @param retentionMillis how long every entry is kept, in log time; null if only holds are set. Coded ranges expire after it
 * @param holds by name, the log time from which no entry may be deleted
 */
public record RetentionPolicy(@Nullable Long retentionMillis, SortedMap<String, Long> holds) {
    public static final String RETENTION_SETTING = "retention_millis";
    public static final String HOLD_SETTING_PREFIX = "hold_";

    /** Returns null if {@code configuration} has neither a retention nor a hold. */
    public static @Nullable RetentionPolicy find(Configuration configuration) {
        Map<String, Long> settings = configuration.extension().settings();
        SortedMap<String, Long> holds = new TreeMap<>();
        settings.forEach((name, value) -> {
            if (name.startsWith(HOLD_SETTING_PREFIX)) {
                holds.put(name.substring(HOLD_SETTING_PREFIX.length()), value);
            }
        });
        Long retentionMillis = settings.get(RETENTION_SETTING);
        return retentionMillis == null && holds.isEmpty() ? null : new RetentionPolicy(retentionMillis, holds);
    }

    /** Returns the log time before which blocks may be deleted at the log time {@code timeMillis}. */
    public long computeCutoffMillis(long timeMillis) {
        return holds.values().stream().reduce(timeMillis - (retentionMillis == null ? 0 : retentionMillis), Math::min);
    }
}
