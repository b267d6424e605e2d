package org.balvane.auditlog.client.seal;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.Gatherers;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.Leaf;

/** Opens entries and prints them as JSON Lines. Every string is a number, a time, a constant or base64, so none needs escaping. */
public final class EntryPrinter {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
    private static final byte[] LINE_END = {'"', '}', '\n'};

    private static final int THREAD_COUNT = 8;
    private static final int CHUNK_ENTRY_COUNT = 128;
    /** An entry can be a thousand times longer once it is opened, so the entry count alone does not bound memory. */
    private static final int MAX_CHUNK_BYTES = 256 * 1024;

    /** The lines of some entries, and the later entries that exceed {@link #MAX_CHUNK_BYTES}. */
    private record Chunk(ByteArrayOutputStream lines, List<LogEntry> remainder) {}

    private final OutputStream output;
    private final Opener opener;

    public EntryPrinter(OutputStream output, Opener opener) {
        this.opener = opener;
        this.output = output;
    }

    /** Opens {@code entries} in parallel, and writes them in order. */
    public void print(List<LogEntry> entries) throws IOException {
        try {
            entries.stream()
                    .gather(Gatherers.windowFixed(CHUNK_ENTRY_COUNT))
                    .gather(Gatherers.mapConcurrent(THREAD_COUNT, this::formatChunk))
                    .forEachOrdered(this::writeChunk);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        output.flush();
    }

    private void writeChunk(Chunk first) {
        try {
            Chunk chunk = first;
            chunk.lines().writeTo(output);
            while (!chunk.remainder().isEmpty()) {
                chunk = formatChunk(chunk.remainder());
                chunk.lines().writeTo(output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Chunk formatChunk(List<LogEntry> entries) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream(MAX_CHUNK_BYTES);
        long timeMillis = -1;
        String formattedTime = "";
        int count = 0;
        while (count < entries.size() && lines.size() < MAX_CHUNK_BYTES) {
            LogEntry entry = entries.get(count++);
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
            lines.writeBytes(prefix.getBytes(StandardCharsets.ISO_8859_1));
            lines.writeBytes(Base64.getEncoder().encode(view.data().toByteArray()));
            lines.writeBytes(LINE_END);
        }
        return new Chunk(lines, entries.subList(count, entries.size()));
    }
}
