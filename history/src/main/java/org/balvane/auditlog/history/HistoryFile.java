package org.balvane.auditlog.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A JSON Lines file of events. Thread-safe. */
public final class HistoryFile implements Closeable {
    private final OutputStream output;

    public HistoryFile(OutputStream output) {
        this.output = output;
    }

    /**
     * Creates a file in {@code directory} whose name sorts after those of earlier processes. Each event is one
     * unbuffered write, so it survives SIGKILL.
     */
    public static HistoryFile createUnbuffered(Path directory) throws IOException {
        String name = System.currentTimeMillis() + "-" + ProcessHandle.current().pid() + ".jsonl";
        return new HistoryFile(new FileOutputStream(
                Files.createDirectories(directory).resolve(name).toFile(), true));
    }

    public static long readWallClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public static List<Event> readDirectory(Path directory) throws IOException {
        List<Event> events = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                events.addAll(readFile(file, _ -> true));
            }
        }
        return events;
    }

    /** Returns the events that pass {@code filter}. Skips an incomplete last line, which a killed writer can leave. */
    public static List<Event> readFile(Path file, Predicate<Event> filter) throws IOException {
        List<Event> events = new ArrayList<>();
        // The file may still grow. With one character per byte, the lengths of lines show which were complete.
        long remainingBytes = Files.size(file);
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            String line;
            for (int lineNumber = 1; remainingBytes > 0 && (line = reader.readLine()) != null; lineNumber++) {
                remainingBytes -= line.length() + 1;
                try {
                    Event event = JsonMapper.shared().readValue(line.getBytes(ISO_8859_1), Event.class);
                    if (filter.test(event)) {
                        events.add(event);
                    }
                } catch (JacksonException e) {
                    if (remainingBytes >= 0) {
                        throw new IOException(file + ", line " + lineNumber + ": " + e.getOriginalMessage(), e);
                    }
                }
            }
        }
        return events;
    }

    public void writeEvent(Event event) {
        byte[] line = (JsonMapper.shared().writeValueAsString(event) + "\n").getBytes(UTF_8);
        try {
            synchronized (this) {
                output.write(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
