package org.balvane.auditlog.checker.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A JSON Lines file of events. Each event is one unbuffered write, so it survives SIGKILL. Thread-safe. */
public final class HistoryFile implements Closeable {
    private final OutputStream output;

    /** Creates a file in {@code directory} whose name sorts after those of earlier processes. */
    public HistoryFile(Path directory) throws IOException {
        String name = System.currentTimeMillis() + "-" + ProcessHandle.current().pid() + ".jsonl";
        output = new FileOutputStream(
                Files.createDirectories(directory).resolve(name).toFile(), true);
    }

    public static List<Event> readDirectory(Path directory) throws IOException {
        List<Event> events = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                events.addAll(readFile(file));
            }
        }
        return events;
    }

    /** Skips a last line without a newline, which a killed writer can leave. */
    public static List<Event> readFile(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        List<Event> events = new ArrayList<>();
        int lineStart = 0;
        for (int offset = 0; offset < bytes.length; offset++) {
            if (bytes[offset] == '\n') {
                events.add(JsonMapper.shared().readValue(bytes, lineStart, offset - lineStart, Event.class));
                lineStart = offset + 1;
            }
        }
        return events;
    }

    public synchronized void writeEvent(Event event) {
        try {
            output.write((JsonMapper.shared().writeValueAsString(event) + "\n").getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
