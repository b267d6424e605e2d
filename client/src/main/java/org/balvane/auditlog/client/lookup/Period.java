package org.balvane.auditlog.client.lookup;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The times from {@code since} to before {@code until}. A null bound is open. */
public record Period(@Nullable Instant since, @Nullable Instant until) {
    public static final Period ALL = new Period(null, null);

    /** The largest log time that a request can carry. */
    private static final long END_OF_TIME_MILLIS = (1L << 62) - 1;

    public Period {
        if (since != null && until != null && !since.isBefore(until)) {
            throw new FormatException("the time range is " + since + " to " + until + "; expected a later end");
        }
    }

    @JsonIgnore
    public long getSinceMillis() {
        return since == null ? 0 : toLogTimeMillis(since);
    }

    @JsonIgnore
    public long getUntilMillis() {
        return until == null ? END_OF_TIME_MILLIS : toLogTimeMillis(until);
    }

    public boolean hasBoundAfter(Instant time) {
        return (since != null && since.isAfter(time)) || (until != null && until.isAfter(time));
    }

    public boolean overlaps(TimeSpan span) {
        return (since == null || !span.end().isBefore(since))
                && (until == null || span.start().isBefore(until));
    }

    /** Returns the bounds after {@code prefix}, or an empty string if both are open. */
    String formatBounds(String prefix) {
        return equals(ALL)
                ? ""
                : prefix + (since == null ? "" : " since " + since) + (until == null ? "" : " until " + until);
    }

    private static long toLogTimeMillis(Instant time) {
        return time.isBefore(Instant.EPOCH)
                ? 0
                : Math.min(time.getEpochSecond(), END_OF_TIME_MILLIS / 1000 - 1) * 1000 + time.getNano() / 1_000_000;
    }
}
