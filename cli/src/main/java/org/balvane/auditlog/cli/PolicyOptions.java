package org.balvane.auditlog.cli;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set the policy of coded history in a configuration. */
public final class PolicyOptions {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})([smhd])");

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

    /** Returns {@code extension} with the given options applied. */
    public ConfigurationExtension applyTo(ConfigurationExtension extension) {
        SortedMap<String, Long> settings = new TreeMap<>(extension.settings());
        if (fullCopyPeriod != null) {
            settings.put(HistoryPolicy.FULL_COPY_SETTING, parseMillis(fullCopyPeriod));
        }
        if (rangeBytes != null) {
            if (!settings.containsKey(HistoryPolicy.FULL_COPY_SETTING)) {
                throw new FormatException("--range-bytes needs --full-copy-period");
            }
            settings.put(HistoryPolicy.RANGE_BYTES_SETTING, (long) FormatException.checkRange(
                    "--range-bytes", rangeBytes, HistoryPolicy.MIN_RANGE_BYTES, HistoryPolicy.MAX_RANGE_BYTES));
        }
        return new ConfigurationExtension(extension.retired(), settings, extension.recoveryPoints());
    }

    private static long parseMillis(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches() || Long.parseLong(matcher.group(1)) == 0) {
            throw new FormatException("--full-copy-period is '" + text
                    + "'; expected a positive whole number and s, m, h or d, such as 7d");
        }
        TimeUnit unit = switch (matcher.group(2)) {
            case "s" -> TimeUnit.SECONDS;
            case "m" -> TimeUnit.MINUTES;
            case "h" -> TimeUnit.HOURS;
            default -> TimeUnit.DAYS;
        };
        return unit.toMillis(Long.parseLong(matcher.group(1)));
    }
}
