package org.balvane.auditlog.client.seal;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;
import org.balvane.auditlog.client.LogEntry;

/** Opens entries and prints them. */
public final class EntryPrinter {

    private static final int THREAD_COUNT = 8;
    private static final int CHUNK_ENTRY_COUNT = 128;
    /** An entry can be a thousand times longer once it is opened, so the entry count alone does not bound memory. */
    private static final int MAX_CHUNK_BYTES = 256 * 1024;

    /** The lines of some entries, and the later entries that exceed {@link #MAX_CHUNK_BYTES}. */
    private record Chunk(ByteArrayOutputStream lines, List<LogEntry> remainder) {}

    private final OutputStream output;
    private final Opener opener;
    private final EntryFormat format;

    public EntryPrinter(OutputStream output, Opener opener) {
        this(output, opener, EntryFormat.JSON_LINES);
    }

    public EntryPrinter(OutputStream output, Opener opener, EntryFormat format) {
        this.format = format;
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

        int count = 0;
        while (count < entries.size() && lines.size() < MAX_CHUNK_BYTES) {
            LogEntry entry = entries.get(count++);
            format.writeEntry(entry.getMetadata(), opener.open(entry), lines);
        }
        return new Chunk(lines, entries.subList(count, entries.size()));
    }
}
