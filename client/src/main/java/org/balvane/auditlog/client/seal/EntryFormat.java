package org.balvane.auditlog.client.seal;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.Locale;
import org.balvane.auditlog.client.EntryMetadata;

/** Turns one verified entry into bytes of output. Thread-safe. */
public interface EntryFormat {
    DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    /** Every string of a line is a number, a time, a constant or base64, so none needs escaping. */
    EntryFormat JSON_LINES = (entry, view, output) -> {
        String prefix = "{\"shard\":" + entry.shard() + ",\"index\":" + entry.index()
                + (entry.eventIndex() == null ? "" : ",\"event\":" + entry.eventIndex())
                + ",\"member\":" + entry.producer().member()
                + ",\"producer\":\"" + entry.producer() + "\",\"sequence\":" + entry.sequence() + ",\"time\":\""
                + formatTime(entry.timeMillis())
                + "\",\"seal\":\"" + view.seal().name().toLowerCase(Locale.ROOT) + "\",\"key\":\""
                + view.key().toBase64() + "\",\"entry\":\"";
        output.writeBytes(prefix.getBytes(StandardCharsets.ISO_8859_1));
        output.writeBytes(Base64.getEncoder().encode(view.data().toByteArray()));
        output.writeBytes(new byte[] {'"', '}', '\n'});
    };

    static String formatTime(long timeMillis) {
        return TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis));
    }

    void writeEntry(EntryMetadata entry, EntryView view, ByteArrayOutputStream output);
}
