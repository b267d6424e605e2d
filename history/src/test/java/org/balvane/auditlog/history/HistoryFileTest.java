package org.balvane.auditlog.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HistoryFileTest {
    /** The lines of release 0.2.0's load generator, and a fault as an operator writes it. */
    private static final String LINES = """
            {"type":"start","version":1,"genesis_hash":"ab"}
            {"type":"checkpoint","id":"c","encoded":"AA=="}
            {"type":"saved","member":1,"shard":2,"sent_us":3,"completed_us":4,"entry_hash":"e","index":5,"checkpoint":"c"}
            {"type":"unconfirmed","member":1,"shard":2,"sent_us":3,"entry_hash":"e","may_be_saved":true,"error":"timeout"}
            {"type":"Fault","member":3,"kind":"BLOCKED","isActive":true,"peers":[0,1],"startMillis":6,"endMillis":7}
            """;

    @TempDir
    private Path directory;

    @Test
    void writesTheLinesThatItRead() throws IOException {
        Path copy = directory.resolve("copy");
        try (HistoryFile history = new HistoryFile(Files.newOutputStream(copy))) {
            readEvents(LINES).forEach(history::writeEvent);
        }
        assertThat(Files.readString(copy)).isEqualTo(LINES);
    }

    @Test
    void skipsOnlyAnIncompleteLastLine() throws IOException {
        assertThat(readEvents(LINES.strip())).hasSize(5);
        assertThat(readEvents(LINES + "{")).hasSize(5);
        assertThatThrownBy(() -> readEvents(LINES + "{\n")).hasMessageContaining("line 6");
    }

    private List<Event> readEvents(String text) throws IOException {
        return HistoryFile.readFile(Files.writeString(directory.resolve("history"), text), _ -> true);
    }
}
