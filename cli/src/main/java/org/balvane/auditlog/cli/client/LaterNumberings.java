package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * The producer states from which the reruns of an {@code append} numbered the records that no earlier run had journaled.
 * Each has its own session nonce, so two copies of the resume files share only the records from before the copy. Thread-safe.
 */
final class LaterNumberings {
    /** Each state is the base64 of its encoding. */
    record Document(int version, Map<Long, String> statesByOrdinal) {
        Document {
            Json.checkVersion(version);
        }
    }

    private final Path file;
    private final NavigableMap<Long, String> statesByOrdinal = new ConcurrentSkipListMap<>();
    private final long firstNewOrdinal;

    /** The marker numbers the record at {@code markerOrdinal}, and the journal ends before {@code firstNewOrdinal}. */
    LaterNumberings(Path file, long markerOrdinal, long firstNewOrdinal) throws IOException {
        this.file = file;
        this.firstNewOrdinal = firstNewOrdinal;
        if (Files.exists(file)) {
            statesByOrdinal.putAll(Json.read(file, Document.class).statesByOrdinal());
            statesByOrdinal.keySet().removeIf(ordinal -> ordinal <= markerOrdinal || ordinal >= firstNewOrdinal);
        }
    }

    boolean hasStartAt(long ordinal) {
        return ordinal == firstNewOrdinal || statesByOrdinal.containsKey(ordinal);
    }

    /** Returns the state before the record at {@code ordinal}, or null unless a stored numbering starts there. */
    @Nullable
    ProducerState findStart(long ordinal) {
        String state = statesByOrdinal.get(ordinal);
        return state == null ? null : ProducerState.readFrom(new Decoder(Bytes.fromBase64(state)));
    }

    /** Returns the first ordinal of the last stored numbering, or -1. Every earlier record is saved. */
    long getLastOrdinal() {
        return statesByOrdinal.isEmpty() ? -1 : statesByOrdinal.lastKey();
    }

    void storeStart(long ordinal, ProducerState state) throws IOException {
        statesByOrdinal.put(ordinal, state.encode().toBase64());
        Json.write(file, new Document(Domain.FORMAT_VERSION, statesByOrdinal));
    }
}
