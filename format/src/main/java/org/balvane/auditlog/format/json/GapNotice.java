package org.balvane.auditlog.format.json;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.Locale;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;

/**
 * The content of a gap entry: a gateway's statement that the records of {@code source} between two times of its own clock
 * may be missing or repeated. It is never sealed, so that an audit without keys finds it, and it holds no file name, address
 * or input.
 */
public record GapNotice(
        int version, String auditlogNotice, String source, Cause cause, long fromMillis, long toMillis) {
    /** The routing key of every gap entry. */
    public static final Bytes KEY = Bytes.fromUtf8("auditlog:gap");

    /** The names that gateway.toml accepts. */
    public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public enum Cause {
        NOT_WATCHING("the gateway was not watching"),
        FILE_REWRITTEN("a file was truncated or rewritten"),
        FILE_MISSING("a file disappeared before it was known to be read to its end"),
        RECORD_TORN("a writer left a record incomplete"),
        RECORD_CONTINUED("a record was saved without its newline, and again after it grew"),
        RECORD_TOO_LARGE("a record over the entry limit was replaced by a notice"),
        ASSUMED_DUPLICATE("records that equal saved ones were not saved again"),
        POSSIBLE_DUPLICATE("records that may be copies of saved ones were saved again"),
        CONNECTION_BROKEN("a connection broke, and its sender may not have sent each message once"),
        SENDER_REFUSED("a sender's TLS handshake was refused"),
        STORE_LOST("the gateway's data directory does not continue its entries in the log"),
        HISTORY_UNKNOWN("the gateway cannot tell whether an earlier data directory was lost");

        private final String description;

        Cause(String description) {
            this.description = description;
        }

        /** Returns false if the cause can only repeat records. */
        public boolean mayLoseRecords() {
            return this != POSSIBLE_DUPLICATE && this != RECORD_CONTINUED;
        }

        @JsonValue
        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public GapNotice {
        Json.checkVersion(version);
        if (!auditlogNotice.equals("gap") || !NAME.matcher(source).matches()) {
            throw new FormatException("expected auditlog_notice 'gap' and a source that matches " + NAME);
        }
    }

    /** Returns a gap from {@code fromMillis} until now. */
    public static GapNotice create(String source, Cause cause, long fromMillis) {
        return new GapNotice(Domain.FORMAT_VERSION, "gap", source, cause, fromMillis, System.currentTimeMillis());
    }

    public Entry toEntry() {
        return new Entry(KEY, Bytes.wrap(Json.formatLine(this)));
    }

    @Override
    public String toString() {
        return "source " + source + ", " + Instant.ofEpochMilli(fromMillis) + " to " + Instant.ofEpochMilli(toMillis)
                + ": " + cause.getLabel() + ": " + cause.description;
    }
}
