package org.balvane.auditlog.cli.client;

import java.io.IOException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.jspecify.annotations.Nullable;

/** The entries of an {@code append}: one per non-empty line, all with one key. */
final class EntrySource {
    private final LineReader lines;
    private final Bytes key;
    private @Nullable Entry next;

    EntrySource(LineReader lines, Bytes key) {
        this.lines = lines;
        this.key = key;
    }

    /** Returns the next entry without consuming it, or null at the end. */
    @Nullable
    Entry peek() throws IOException {
        if (next == null) {
            Bytes line = lines.readLine();
            next = line == null ? null : new Entry(key, line.copy());
        }
        return next;
    }

    void advance() {
        next = null;
    }

    /** Returns the line number of the entry that {@link #peek} returned. */
    long getLineNumber() {
        return lines.getLineNumber();
    }

    /** Returns the input offset after the entry that {@link #peek} returned. */
    long getPosition() {
        return lines.getPosition();
    }
}
