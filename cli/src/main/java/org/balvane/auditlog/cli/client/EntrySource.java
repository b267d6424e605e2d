package org.balvane.auditlog.cli.client;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The entries of an {@code append}: one per record, all with one key. Sealing them is repeatable within a session. */
final class EntrySource {
    private static final int MAX_SAMPLE_BYTES = 4 << 20;

    /** A record before sealing; {@code endPosition} is the input offset after it. */
    record Item(Bytes data, long ordinal, long lineNumber, long endPosition) {}

    private final LineReader lines;
    private final BufferedInputStream input;
    private final Bytes key;
    private @Nullable Sealer sealer;
    private @Nullable Item next;
    private long ordinal;

    /** {@code sealer} is null for plaintext. {@code lines} reads from {@code input}. */
    EntrySource(LineReader lines, BufferedInputStream input, Bytes key, @Nullable Sealer sealer) {
        this.input = input;
        this.lines = lines;
        this.key = key;
        this.sealer = sealer;
    }

    /** Returns the next record without consuming it, or null at the end. */
    @Nullable
    Item peek() throws IOException {
        Bytes data = next == null ? lines.readLine() : null;
        if (data != null) {
            next = new Item(data, ordinal, lines.getLineNumber(), lines.getPosition());
        }
        return next;
    }

    void advance() {
        next = null;
        ordinal++;
    }

    /** Returns the entry of {@code item}. Any thread may call it once the sealing session is set. */
    Entry createEntry(Item item) {
        Entry entry = new Entry(key, item.data());
        return sealer == null ? entry : sealer.seal(entry, item.ordinal());
    }

    /** Returns the digest of {@code item} for an {@link InputJournal}. Any thread may call it. */
    long computeDigest(Item item) {
        return InputJournal.computeDigest(key, item.data());
    }

    /**
     * Returns the digests of up to {@code maxCount} first records, of those that have arrived with the first byte. It
     * consumes nothing, and must precede {@link #peek}.
     */
    Set<Long> sampleDigests(int maxCount) throws IOException {
        input.mark(MAX_SAMPLE_BYTES);
        var _ = input.read();
        input.reset();
        LineReader sample = lines.withInput(
                new ByteArrayInputStream(input.readNBytes(Math.min(MAX_SAMPLE_BYTES, input.available()))));
        input.reset();
        Set<Long> digests = new HashSet<>();
        try {
            Bytes data = sample.readLine();
            for (int count = 0; count < maxCount && data != null; count++, data = sample.readLine()) {
                digests.add(InputJournal.computeDigest(key, data));
            }
        } catch (FormatException _) {
            // The sample may end inside a record. The append itself reports one that is malformed.
        }
        return digests;
    }

    /** Returns the secret with which a later process seals the same entries again; empty for plaintext. */
    Bytes getSealingSession() {
        return sealer == null ? Bytes.EMPTY : sealer.exportSession();
    }

    /** Seals from now on in {@code session}, a result of {@link #getSealingSession}. */
    void setSealingSession(Bytes session) {
        if (sealer != null) {
            sealer = sealer.resumeSession(session);
        }
    }

    /** Returns the key as the log stores it: its tag, if the entries are sealed. */
    Bytes computeStoredKey() {
        return createEntry(new Item(Bytes.wrap(new byte[1]), 0, 0, 0)).key();
    }

    /** Returns the line number of the record that {@link #peek} returned. */
    long getLineNumber() {
        return lines.getLineNumber();
    }

    /** Returns the input offset after the record that {@link #peek} returned. */
    long getPosition() {
        return lines.getPosition();
    }
}
