package org.balvane.auditlog.client;

import java.time.Instant;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/**
 * The entries with routing key {@code key} that may have been saved from {@code sinceMillis} to {@code untilMillis},
 * exclusive. Log time is a lower bound, so a match can have a log time before {@code sinceMillis}.
 */
public record KeyQuery(Bytes key, long sinceMillis, long untilMillis) {
    public static final long END_OF_TIME_MILLIS = (1L << 62) - 1;

    public KeyQuery {
        FormatException.checkRange("key length in bytes", key.length(), 0, Limits.MAX_KEY_BYTES);
        if (sinceMillis < 0 || sinceMillis >= untilMillis || untilMillis > END_OF_TIME_MILLIS) {
            throw new FormatException("the time range is " + Instant.ofEpochMilli(sinceMillis) + " to "
                    + Instant.ofEpochMilli(untilMillis) + "; expected a start from 1970 on and a later end");
        }
    }

    public static KeyQuery create(Bytes key, Instant since, Instant until) {
        return new KeyQuery(key, toMillis(since), until.equals(Instant.MAX) ? END_OF_TIME_MILLIS : toMillis(until));
    }

    private static long toMillis(Instant time) {
        return Math.clamp(time.getEpochSecond(), -1, END_OF_TIME_MILLIS / 1000 - 1) * 1000 + time.getNano() / 1_000_000;
    }
}
