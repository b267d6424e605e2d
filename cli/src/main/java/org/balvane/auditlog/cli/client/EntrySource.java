package org.balvane.auditlog.cli.client;

import java.io.IOException;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.jspecify.annotations.Nullable;

/** The entries of an {@code append}: one per record, all with one key. Sealing them is repeatable within a session. */
final class EntrySource {
    private final LineReader lines;
    private final Bytes key;
    private @Nullable Sealer sealer;
    private @Nullable Bytes record;
    private @Nullable Entry next;
    private long ordinal;

    /** {@code sealer} is null for plaintext. */
    EntrySource(LineReader lines, Bytes key, @Nullable Sealer sealer) {
        this.lines = lines;
        this.key = key;
        this.sealer = sealer;
    }

    /** Returns the next entry without consuming it, or null at the end. */
    @Nullable
    Entry peek() throws IOException {
        if (record == null) {
            record = lines.readLine();
        }
        if (next == null && record != null) {
            next = sealer == null ? new Entry(key, record) : sealer.seal(new Entry(key, record), ordinal);
        }
        return next;
    }

    void advance() {
        record = null;
        next = null;
        ordinal++;
    }

    /** Returns the secret with which a later process seals the same entries again; empty for plaintext. */
    Bytes getSealingSession() {
        return sealer == null ? Bytes.EMPTY : sealer.exportSession();
    }

    /** Seals from the next entry on in {@code session}, a result of {@link #getSealingSession}. */
    void setSealingSession(Bytes session) {
        if (sealer != null) {
            sealer = sealer.resumeSession(session);
            next = null;
        }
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
