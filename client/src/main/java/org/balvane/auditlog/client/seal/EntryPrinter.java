package org.balvane.auditlog.client.seal;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.Leaf;

/** Opens entries and prints them as JSON Lines. Every string is a number, a time, a constant or base64, so none needs escaping. */
public final class EntryPrinter {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
    private static final byte[] LINE_END = {'"', '}', '\n'};

    private final OutputStream output;
    private final Opener opener;
    private long timeMillis = -1;
    private String formattedTime = "";

    public EntryPrinter(OutputStream output, Opener opener) {
        this.opener = opener;
        this.output = new BufferedOutputStream(output, 256 * 1024);
    }

    public void print(List<LogEntry> entries) throws IOException {
        for (LogEntry entry : entries) {
            if (entry.getTimeMillis() != timeMillis) {
                timeMillis = entry.getTimeMillis();
                formattedTime = TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis));
            }
            Leaf leaf = entry.getLeaf();
            EntryView view = opener.open(leaf.key(), entry.getData());
            String prefix = "{\"shard\":" + entry.getShard() + ",\"index\":" + entry.getIndex() + ",\"member\":"
                    + leaf.producer().member()
                    + ",\"producer\":\"" + leaf.producer() + "\",\"sequence\":" + leaf.sequence() + ",\"time\":\""
                    + formattedTime
                    + "\",\"seal\":\"" + view.seal().name().toLowerCase(Locale.ROOT) + "\",\"key\":\""
                    + view.key().toBase64() + "\",\"entry\":\"";
            output.write(prefix.getBytes(StandardCharsets.ISO_8859_1));
            output.write(Base64.getEncoder().encode(view.data().toByteArray()));
            output.write(LINE_END);
        }
        output.flush();
    }
}
