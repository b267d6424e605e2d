package org.balvane.auditlog.cli.append;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * What {@code --resume} needs to submit the records of an append again as the same leaves: their numberings, their sealing sessions
 * and an {@link InputJournal}. Each is durable before a record that depends on it is sent.
 */
final class ResumeState implements Closeable {
    /**
     * The first {@code receiptCount} records are never submitted again. The next is sequence {@code nextSequence} of {@code producer},
     * if the journal has it. A complete append has an empty {@code lastLeafHash} and {@code sealingSession}.
     */
    record Marker(
            int version,
            String origin,
            ProducerId producer,
            long receiptCount,
            long nextSequence,
            String lastLeafHash,
            String sealingSession) {
        Marker {
            Json.checkVersion(version);
        }

        Marker withSessions(String sessions) {
            return new Marker(version, origin, producer, receiptCount, nextSequence, lastLeafHash, sessions);
        }
    }

    /** The start states of the numberings after the marker's, in base64. */
    record LaterNumberings(int version, Map<Long, String> statesByOrdinal) {
        LaterNumberings {
            Json.checkVersion(version);
        }
    }

    private final ResumeFiles files;
    private final Origin origin;
    private final Bytes storedKey;
    private final boolean isInStateDirectory;
    private final NavigableMap<Long, String> laterStates = new TreeMap<>();
    private @Nullable Marker marker;
    private String sessions = "";

    /** Null until there is a marker, and for a marker of release 0.2.0. */
    private @Nullable InputJournal journal;

    /** Earlier runs may have submitted the records before this ordinal. */
    private long replayEnd;

    /** {@code storedKey} is the routing key as the log stores it: its tag, if the entries are sealed. */
    ResumeState(ResumeFiles files, boolean isInStateDirectory, Origin origin, Bytes storedKey) {
        this.files = files;
        this.isInStateDirectory = isInStateDirectory;
        this.origin = origin;
        this.storedKey = storedKey;
    }

    /** Loads the earlier append, which must have the same settings. Returns false if there is none. */
    boolean load(ClientId client, boolean isPlaintext) throws IOException {
        if (Files.notExists(files.getMarker())) {
            return false;
        }
        Marker stored = Json.read(files.getMarker(), Marker.class);
        marker = stored;
        sessions = stored.sealingSession();
        journal = Files.exists(files.getJournal()) ? InputJournal.open(files.getJournal()) : null;
        replayEnd = journal == null ? Long.MAX_VALUE : journal.getRecordCount();
        if (journal == null && stored.lastLeafHash().isEmpty()) {
            throw createMismatch(files.getJournal() + " is missing, so its input cannot be compared");
        }
        if (findProducer() != null && !stored.producer().getClientId().equals(client)) {
            throw createMismatch("it used the credential of producer " + stored.producer());
        }
        if (!stored.origin().equals(origin.toString())
                || (journal == null ? sessions.isEmpty() != isPlaintext : !journal.hasStoredKey(storedKey))) {
            throw createMismatch("it used another cluster, --key, tag.secret or --plaintext");
        }
        if (Files.exists(files.getLaterNumberings())) {
            laterStates.putAll(
                    Json.read(files.getLaterNumberings(), LaterNumberings.class).statesByOrdinal());
            laterStates.keySet().removeIf(ordinal -> ordinal <= stored.receiptCount() || ordinal >= replayEnd);
        }
        return true;
    }

    /** Returns the producer under which records must be submitted again, or null if any will do. */
    @Nullable
    ProducerId findProducer() {
        return marker != null && marker.receiptCount() < replayEnd ? marker.producer() : null;
    }

    /** Returns the number of records that cannot be submitted again, because their numbering or sessions are gone. */
    long getCompletedCount() {
        return marker == null ? 0 : marker.receiptCount();
    }

    long getReplayEnd() {
        return replayEnd;
    }

    boolean hasJournal() {
        return journal != null;
    }

    /** Returns the state before the record at {@code ordinal}, if an earlier run started a numbering with it. */
    @Nullable
    ProducerState findNumbering(long ordinal) {
        if (marker == null || ordinal >= replayEnd) {
            return null;
        }
        if (ordinal == marker.receiptCount()) {
            return new ProducerState(marker.nextSequence(), Hash.fromBytes(Bytes.fromBase64(marker.lastLeafHash())));
        }
        String state = laterStates.get(ordinal);
        return state == null ? null : Decoder.decode(Bytes.fromBase64(state), ProducerState::readFrom);
    }

    /** Returns the end of the earlier run's numbering that includes {@code ordinal}. */
    long findNumberingEnd(long ordinal) {
        return Objects.requireNonNullElse(laterStates.higherKey(ordinal), replayEnd);
    }

    /** Returns the end of the records that the log holds if the producer's entries end at {@code endSequence} and all are this append's. */
    long computeSavedEnd(long endSequence) {
        long ordinal = laterStates.isEmpty() ? getCompletedCount() : laterStates.lastKey();
        ProducerState start = findNumbering(ordinal);
        return start == null ? 0 : Math.min(replayEnd, ordinal + endSequence - start.nextSequence());
    }

    /** Records that the record at {@code ordinal} follows {@code state}. All earlier ones are saved. */
    void storeNumbering(long ordinal, ProducerId producer, ProducerState state) throws IOException {
        if (marker == null) {
            Files.deleteIfExists(files.getLaterNumberings());
            journal = InputJournal.create(files.getJournal(), findTemplate(files.getJournal()), storedKey);
        }
        if (ordinal == getCompletedCount()) {
            String leafHash = state.lastLeafHash().toBytes().toBase64();
            writeMarker(new Marker(
                    Domain.FORMAT_VERSION,
                    origin.toString(),
                    producer,
                    ordinal,
                    state.nextSequence(),
                    leafHash,
                    sessions));
        } else {
            laterStates.put(ordinal, state.encode().toBase64());
            Json.write(files.getLaterNumberings(), new LaterNumberings(Domain.FORMAT_VERSION, laterStates));
        }
    }

    String getSessions() {
        return sessions;
    }

    void storeSessions(String text) throws IOException {
        sessions = text;
        if (marker != null) {
            writeMarker(marker.withSessions(text));
        }
    }

    /** Fails if an earlier run journaled another record at the ordinal of {@code record}. */
    void checkRecord(AppendInput.Item record, long digest) throws IOException {
        if (journal != null && (record.ordinal() >= replayEnd || journal.readDigest(record.ordinal()) != digest)) {
            throw createMismatch("its input differs from line " + record.lineNumber() + " on");
        }
    }

    /** Journals {@code records}, which are consecutive, before they are submitted. */
    void journalRecords(List<AppendInput.Item> records, long[] digests) throws IOException {
        int knownCount = Math.clamp(replayEnd - records.getFirst().ordinal(), 0, records.size());
        for (int index = 0; index < knownCount; index++) {
            checkRecord(records.get(index), digests[index]);
        }
        if (journal != null && knownCount < records.size()) {
            journal.appendDigests(Arrays.copyOfRange(digests, knownCount, digests.length));
        }
    }

    /** Fails if an input of {@code recordCount} records ends before one that an earlier run may have saved. */
    void checkInputEnd(long recordCount) {
        if (journal != null && recordCount < replayEnd) {
            throw createMismatch(
                    "its input ends after " + recordCount + " of the " + replayEnd + " entries that were submitted");
        }
    }

    /** Keeps what recognizes the input, and drops the sessions, which open the entries. Every receipt must be durable. */
    void markComplete() throws IOException {
        if (marker == null || journal == null) {
            files.deleteAll();
        } else {
            writeMarker(new Marker(
                    Domain.FORMAT_VERSION, marker.origin(), marker.producer(), journal.getRecordCount(), 0, "", ""));
            Files.deleteIfExists(files.getLaterNumberings());
        }
    }

    static FormatException createMismatch(String difference) {
        return new FormatException("--resume continues an earlier append, but " + difference
                + "; run it again unchanged, or give --new for another append");
    }

    @Override
    public void close() throws IOException {
        if (journal != null) {
            journal.close();
        }
    }

    private void writeMarker(Marker updated) throws IOException {
        AtomicFiles.writePrivate(files.getMarker(), Json.format(updated), findTemplate(files.getMarker()));
        marker = updated;
    }

    /** The lock file of a {@link PipeState} is private, and belongs to the owner of the state directory even if this is root. */
    private Path findTemplate(Path file) {
        return isInStateDirectory ? files.base() : file;
    }
}
