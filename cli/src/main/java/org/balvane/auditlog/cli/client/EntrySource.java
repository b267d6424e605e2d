package org.balvane.auditlog.cli.client;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingSession;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** The entries of an {@code append}: one per record, all with one key. Sealing them is repeatable within a session. */
final class EntrySource {
    private static final int MAX_SAMPLE_BYTES = 4 << 20;

    /** A record before sealing; {@code endPosition} is the input offset after it. */
    record Item(Bytes data, long ordinal, long lineNumber, long endPosition) {}

    private final LineReader lines;
    private final BufferedInputStream input;
    private final @Nullable Path regularFile;
    private final byte[] sample;
    private final Bytes key;
    private final @Nullable Sealer sealer;
    private final Set<SealingSession> supersededSessions = new CopyOnWriteArraySet<>();

    private volatile SealingPlan plan = SealingPlan.EMPTY;

    private @Nullable Item next;
    private long ordinal;

    /** {@code sealer} is null for plaintext. {@code lines} reads from {@code input}, which is {@code regularFile} unless that is null. */
    EntrySource(
            LineReader lines, BufferedInputStream input, @Nullable Path regularFile, Bytes key, @Nullable Sealer sealer)
            throws IOException {
        this.regularFile = regularFile;
        this.sample = regularFile == null ? readSample(input) : new byte[0];
        this.lines = lines;
        this.input = input;
        this.key = key;
        this.sealer = sealer;
        updateSession(0);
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

    /** Returns the entry of {@code item}. Any thread may call it once the record has a sealing session. */
    Entry createEntry(Item item) {
        Entry entry = new Entry(key, item.data());
        return sealer == null ? entry : plan.getSession(item.ordinal()).seal(entry, item.ordinal());
    }

    /** Returns the digest of a record for an {@link InputJournal}. Any thread may call it. */
    long computeDigest(Bytes data) {
        return InputJournal.computeDigest(key, data);
    }

    InputPreview openPreview() throws IOException {
        InputStream known = regularFile == null ? new ByteArrayInputStream(sample) : Files.newInputStream(regularFile);
        return new InputPreview(known, lines.withInput(known), regularFile != null);
    }

    /** Like {@link #openPreview}, but waits for a pipe's first {@link #MAX_SAMPLE_BYTES}, or until it pauses for {@code idleTimeout}. It must be closed before the first {@link #peek}. */
    InputPreview openBlockingPreview(@Nullable Duration idleTimeout) throws IOException {
        if (regularFile != null) {
            return openPreview();
        }
        InputStream known = new LookaheadInput(input, MAX_SAMPLE_BYTES, idleTimeout);
        return new InputPreview(known, lines.withInput(known), false);
    }

    /** Returns the bytes that arrive with the first, without consuming them. */
    private static byte[] readSample(BufferedInputStream input) throws IOException {
        input.mark(MAX_SAMPLE_BYTES);
        var _ = input.read();
        input.reset();
        byte[] sample = input.readNBytes(Math.min(MAX_SAMPLE_BYTES, input.available()));
        input.reset();
        return sample;
    }

    /** Returns the {@link SealingPlan} as text; empty for plaintext. */
    String formatSessions() {
        return plan.format();
    }

    /** Seals from now on in the sessions of {@code text}, a result of {@link #formatSessions}. */
    void restoreSessions(String text) {
        if (sealer != null) {
            plan = SealingPlan.parse(text, sealer);
        }
    }

    /** Returns the record that a run with the sessions of {@code text} submitted as {@code data}. */
    Bytes openRecord(String text, long ordinal, Bytes data) throws VerificationException {
        return sealer == null || text.isEmpty()
                ? data
                : SealingPlan.parse(text, sealer).getSession(ordinal).open(data).data();
    }

    /** Returns whether {@link #resealRecords} would change the recipients of a record from {@code firstOrdinal} on. */
    boolean canReseal(long firstOrdinal) throws IOException {
        return sealer != null && !plan.hasRecipients(firstOrdinal, sealer.getCurrentSession());
    }

    /** Like {@link #updateSession}, for records that a node may hold. The earlier sessions are kept until {@link #settleResealing}. */
    void resealRecords(long firstOrdinal) throws IOException {
        plan = plan.withSession(firstOrdinal, Objects.requireNonNull(sealer).getCurrentSession())
                .withReplaced(new SealingPlan.Replaced(firstOrdinal, plan));
    }

    /** Forgets the replaced sessions that the first {@code savedCount} records exclude, and returns whether there were any. */
    boolean settleResealing(long savedCount) {
        SealingPlan earlier = plan;
        plan = earlier.withoutExcluded(savedCount);
        return !plan.equals(earlier);
    }

    /** Returns the text of the sessions that {@link #resealRecords} last replaced at {@code firstOrdinal}, or null if none are in doubt there. */
    @Nullable
    String findReplacedSessions(long firstOrdinal) {
        SealingPlan replaced = plan.findReplaced(firstOrdinal);
        return replaced == null ? null : replaced.format();
    }

    /** Like {@link #resealRecords}, once no earlier sealing of those records can be saved. */
    void restartSessions(long firstOrdinal) throws IOException {
        if (canReseal(firstOrdinal)) {
            supersededSessions.addAll(plan.sessions().values());
            resealRecords(firstOrdinal);
        }
        plan = plan.withReplaced(null);
    }

    /** Returns {@code entry}, a result of {@link #createEntry} for {@code recordOrdinal}, as it is sealed since {@link #restartSessions}. */
    Entry updateEntry(Entry entry, long recordOrdinal) {
        for (SealingSession superseded : supersededSessions) {
            if (superseded.hasSealed(entry.data())) {
                try {
                    return plan.getSession(recordOrdinal).seal(superseded.open(entry.data()), recordOrdinal);
                } catch (VerificationException e) {
                    throw new IllegalStateException("record " + recordOrdinal + " does not open in its session", e);
                }
            }
        }
        return entry;
    }

    /** Seals the records from {@code firstOrdinal} on, which no run has submitted, for the current recipients. Returns whether that changed a session. */
    boolean updateSession(long firstOrdinal) throws IOException {
        if (sealer == null) {
            return false;
        }
        SealingSession current = sealer.getCurrentSession();
        SealingSession last = plan.sessions().isEmpty() ? null : plan.getSession(Long.MAX_VALUE);
        if (last != null && last.hasSameRecipients(current) && last.hasSameAuthor(current)) {
            return false;
        }
        plan = plan.withSession(firstOrdinal, current);
        return true;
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
