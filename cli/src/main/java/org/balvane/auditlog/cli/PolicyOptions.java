package org.balvane.auditlog.cli;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.storage.Expiry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set the policies of coded history and retention in a configuration. */
public final class PolicyOptions {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})([smhdy])");

    @Option(
            names = "--full-copy-period",
            paramLabel = "DURATION",
            description =
                    "Erasure-code history that is older than this, such as 5s, 30m, 12h or 7d, and delete its full copies.")
    private @Nullable String fullCopyPeriod;

    @Option(
            names = "--range-bytes",
            paramLabel = "B",
            description = "The size of a coded range, 16 KiB to 512 MiB (default 256 MiB).")
    private @Nullable Integer rangeBytes;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "Keep every entry for this long, such as 6y. Nodes then delete older coded history for good.")
    private @Nullable String retention;

    @Option(
            names = "--hold",
            paramLabel = "NAME=TIME",
            description = "Set a legal hold: nothing saved from that time on is deleted. Repeatable.")
    private Map<String, Instant> holds = Map.of();

    @Option(names = "--release-hold", paramLabel = "NAME", description = "Remove a legal hold. Repeatable.")
    private List<String> releasedHolds = List.of();

    @Option(
            names = "--accept-expiry",
            paramLabel = "TIME",
            description =
                    "Confirm that members had expired the entries up to this log time before the retention or hold that keeps them.")
    private @Nullable Instant acceptedExpiry;

    /** Returns {@code extension} with the given options applied. */
    public ConfigurationExtension applyTo(ConfigurationExtension extension) {
        SortedMap<String, Long> settings = new TreeMap<>(extension.settings());
        if (fullCopyPeriod != null) {
            settings.put(HistoryPolicy.FULL_COPY_SETTING, parseMillis("--full-copy-period", fullCopyPeriod));
        }
        if (rangeBytes != null) {
            if (!settings.containsKey(HistoryPolicy.FULL_COPY_SETTING)) {
                throw new FormatException("--range-bytes needs --full-copy-period");
            }
            settings.put(HistoryPolicy.RANGE_BYTES_SETTING, (long) FormatException.checkRange(
                    "--range-bytes", rangeBytes, HistoryPolicy.MIN_RANGE_BYTES, HistoryPolicy.MAX_RANGE_BYTES));
        }
        if (retention != null) {
            if (retention.matches("[0-9]+m")) {
                throw new FormatException("--retention is '" + retention
                        + "', which may mean minutes or months; expected s, h, d or y, such as 183d");
            }
            settings.put(RetentionPolicy.RETENTION_SETTING, parseMillis("--retention", retention));
        }
        if (acceptedExpiry != null) {
            if (acceptedExpiry.isAfter(Instant.now()) || acceptedExpiry.isBefore(Instant.EPOCH)) {
                throw new FormatException(
                        "--accept-expiry is " + acceptedExpiry + "; expected a time from 1970 until now");
            }
            settings.put(Expiry.ACCEPTED_SETTING, acceptedExpiry.toEpochMilli());
        }
        for (String name : releasedHolds) {
            if (settings.remove(RetentionPolicy.HOLD_SETTING_PREFIX + name) == null) {
                throw new FormatException("--release-hold is '" + name + "', but the configuration has no such hold");
            }
        }
        holds.forEach((name, since) -> {
            if (since.isAfter(Instant.now())) {
                throw new FormatException(
                        "the hold '" + name + "' starts at " + since + "; expected a time in the past");
            }
            settings.put(
                    RetentionPolicy.HOLD_SETTING_PREFIX + name,
                    since.isBefore(Instant.EPOCH) ? 0 : since.toEpochMilli());
        });
        return new ConfigurationExtension(extension.retired(), settings, extension.recoveryPoints());
    }

    private static long parseMillis(String option, String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches() || Long.parseLong(matcher.group(1)) == 0) {
            throw new FormatException(
                    option + " is '" + text + "'; expected a positive whole number and s, m, h, d or y, such as 7d");
        }
        TimeUnit unit = switch (matcher.group(2)) {
            case "s" -> TimeUnit.SECONDS;
            case "m" -> TimeUnit.MINUTES;
            case "h" -> TimeUnit.HOURS;
            default -> TimeUnit.DAYS;
        };
        long count = Long.parseLong(matcher.group(1));
        // Any run of years has at most this many days.
        return unit.toMillis(matcher.group(2).equals("y") ? 365 * count + Math.ceilDiv(count, 4) : count);
    }
}
