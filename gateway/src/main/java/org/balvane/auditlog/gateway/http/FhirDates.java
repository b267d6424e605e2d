package org.balvane.auditlog.gateway.http;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.format.FormatException;

/** The values of a FHIR search parameter of type date. Each stands for the whole span of its precision, and is in UTC unless it has an offset. */
final class FhirDates {
    /** A plus that the caller did not escape arrives as a space. */
    private static final Pattern VALUE = Pattern.compile("(eq|ge|gt|le|lt|sa|eb)?(\\d{4})(-\\d\\d)?(-\\d\\d)?"
            + "(?:(T\\d\\d:\\d\\d)(:\\d\\d)?(\\.\\d{1,9})?(Z|[-+ ]\\d\\d:\\d\\d)?)?");

    private FhirDates() {}

    /** Returns the period that all {@code values} of the parameter {@code name} allow. */
    static Period parsePeriod(String name, List<String> values) {
        Instant since = Instant.MIN;
        Instant until = Instant.MAX;
        for (String value : values) {
            Period allowed = parseValue(name, value);
            since = allowed.since() != null && allowed.since().isAfter(since) ? allowed.since() : since;
            until = allowed.until() != null && allowed.until().isBefore(until) ? allowed.until() : until;
        }
        return new Period(since.equals(Instant.MIN) ? null : since, until.equals(Instant.MAX) ? null : until);
    }

    private static Period parseValue(String name, String value) {
        Matcher fields = VALUE.matcher(value);
        try {
            if (!fields.matches()) {
                throw new DateTimeException(value);
            }
            OffsetDateTime start = OffsetDateTime.parse(fields.group(2)
                    + Objects.requireNonNullElse(fields.group(3), "-01")
                    + Objects.requireNonNullElse(fields.group(4), "-01")
                    + Objects.requireNonNullElse(fields.group(5), "T00:00")
                    + Objects.requireNonNullElse(fields.group(6), "")
                    + Objects.requireNonNullElse(fields.group(7), "")
                    + Objects.requireNonNullElse(fields.group(8), "Z").replace(' ', '+'));
            Instant end = computeEnd(start, fields).toInstant();
            return switch (Objects.requireNonNullElse(fields.group(1), "eq")) {
                case "ge" -> new Period(start.toInstant(), null);
                case "gt", "sa" -> new Period(end, null);
                case "le" -> new Period(null, end);
                case "lt", "eb" -> new Period(null, start.toInstant());
                default -> new Period(start.toInstant(), end);
            };
        } catch (DateTimeException e) {
            throw new FormatException(
                    name + " is '" + value + "'; expected eq, ge, gt, le or lt and a date, such as ge2027-01-08 or"
                            + " lt2027-01-08T09:30:00Z",
                    e);
        }
    }

    private static OffsetDateTime computeEnd(OffsetDateTime start, Matcher fields) {
        if (fields.group(7) != null) {
            return start.plusNanos(Math.round(Math.pow(10, 10 - fields.group(7).length())));
        }
        if (fields.group(5) != null) {
            return start.plus(1, fields.group(6) != null ? ChronoUnit.SECONDS : ChronoUnit.MINUTES);
        }
        return start.plus(
                1,
                fields.group(4) != null
                        ? ChronoUnit.DAYS
                        : fields.group(3) != null ? ChronoUnit.MONTHS : ChronoUnit.YEARS);
    }
}
