package org.balvane.auditlog.client.event;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The instants, both inclusive, between which an event happened. A date, or a time without an offset, covers every time zone. */
public record TimeSpan(Instant start, Instant end) {
    private static final Pattern DATE_TIME = Pattern.compile("(\\d{4})(?:-(\\d\\d)(?:-(\\d\\d)"
            + "(?:[T ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d+))?)?)?(Z|[+-]\\d\\d(?::?\\d\\d)?)?)?)?");

    private static final ZoneOffset EARLIEST_OFFSET = ZoneOffset.ofHours(14);
    private static final ZoneOffset LATEST_OFFSET = ZoneOffset.ofHours(-12);

    /** Parses a FHIR or XML Schema dateTime of any precision. Returns null if {@code text} is none. */
    public static @Nullable TimeSpan parse(@Nullable String text) {
        Matcher fields = text == null ? null : DATE_TIME.matcher(text.strip());
        if (fields == null || !fields.matches()) {
            return null;
        }
        try {
            String fraction = Objects.requireNonNullElse(fields.group(7), "");
            // Adding the fields admits the hour 24 and a leap second.
            LocalDateTime start = LocalDate.of(
                            parseField(fields, 1, 0), parseField(fields, 2, 1), parseField(fields, 3, 1))
                    .atStartOfDay()
                    .plusHours(parseField(fields, 4, 0))
                    .plusMinutes(parseField(fields, 5, 0))
                    .plusSeconds(parseField(fields, 6, 0))
                    .plusNanos(Integer.parseInt((fraction + "000000000").substring(0, 9)));
            LocalDateTime end = fields.group(6) != null
                    ? start
                    : start.plus(1, getPrecision(fields)).minusNanos(1);
            ZoneOffset offset = fields.group(8) == null ? null : ZoneOffset.of(fields.group(8));
            return new TimeSpan(
                    start.toInstant(Objects.requireNonNullElse(offset, EARLIEST_OFFSET)),
                    end.toInstant(Objects.requireNonNullElse(offset, LATEST_OFFSET)));
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Returns the shortest span that covers those of {@code first} and {@code second} that are not null. */
    public static @Nullable TimeSpan computeHull(@Nullable TimeSpan first, @Nullable TimeSpan second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        return new TimeSpan(
                first.start.isBefore(second.start) ? first.start : second.start,
                first.end.isAfter(second.end) ? first.end : second.end);
    }

    private static ChronoUnit getPrecision(Matcher fields) {
        if (fields.group(3) != null) {
            return fields.group(4) != null ? ChronoUnit.MINUTES : ChronoUnit.DAYS;
        }
        return fields.group(2) != null ? ChronoUnit.MONTHS : ChronoUnit.YEARS;
    }

    private static int parseField(Matcher fields, int group, int defaultValue) {
        return fields.group(group) == null ? defaultValue : Integer.parseInt(fields.group(group));
    }
}
