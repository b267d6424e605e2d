package org.balvane.auditlog.cli.client;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one {@code append}, in input order. Until the append is complete, a marker file beside them records
 * how the entries are numbered and sealed, and an {@link InputJournal} which were submitted, so that running the command
 * again continues it without duplicates. For a pipe or device, those files lie beside a {@link PipeState}.
 */
final class ReceiptFile implements Closeable {
    private static final int BUFFER_BYTES = 256 * 1024;

    /** The entry after the first {@code receiptCount} was submitted as sequence {@code nextSequence} of {@code producer}. */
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

        Marker withSealingSession(String session) {
            return new Marker(version, origin, producer, receiptCount, nextSequence, lastLeafHash, session);
        }

        ProducerState parseState() {
            return new ProducerState(nextSequence, Hash.fromBytes(Bytes.fromBase64(lastLeafHash)));
        }
    }

    /**
     * Where an interrupted append continues.
     *
     * @param state precedes its first entry without a receipt, or is null if there is none
     * @param laterNumberings null if {@code state} is, or if the append has no journal
     */
    record Continuation(
            ProducerId producer,
            @Nullable ProducerState state,
            @Nullable LaterNumberings laterNumberings) {}

    private final Path file;
    private final Origin origin;
    private final Supplier<ConfigurationChain> configurations;
    private final ReceiptJson json = new ReceiptJson();

    /** False for a pipe, device or inherited descriptor, which cannot be read again. */
    private final boolean regular;

    private FileChannel channel;
    private ResumeFiles resumeFiles;
    private @Nullable PipeState pipeState;

    /** The records of an interrupted append that this one has replaced, and so must not repeat. */
    private @Nullable DigestSet abandonedRecords;

    private long receiptCount;
    private @Nullable Marker marker;
    private String sealingSession = "";

    /** Whether the marker holds other sessions than this run's input, which must then not replace them. */
    private boolean isReverted;

    private Bytes storedKey = Bytes.EMPTY;

    /** Null until there is a marker, and for a marker that was found without a journal. */
    private volatile @Nullable InputJournal journal;

    ReceiptFile(Path file, Origin origin, Supplier<ConfigurationChain> configurations) throws IOException {
        this.file = file;
        this.resumeFiles = new ResumeFiles(file);
        this.origin = origin;
        this.configurations = configurations;
        FileChannel inherited = InheritedOutput.openChannel(file);
        this.regular =
                inherited == null && (!Files.exists(file) || (Files.isRegularFile(file) && !file.startsWith("/proc")));
        this.channel = inherited == null ? openChannel() : inherited;
    }

    long getReceiptCount() {
        return receiptCount;
    }

    /**
     * Consumes the entries of {@code input} that an interrupted append has receipts for, and returns where it continues.
     * Returns null if this is a new append; earlier receipts then move to a numbered backup file.
     */
    @Nullable
    Continuation recover(EntrySource input, ClientId client, Path clientDirectory, PrintWriter errors)
            throws IOException {
        if (!regular) {
            pipeState = PipeState.acquire(clientDirectory, input);
            resumeFiles = new ResumeFiles(pipeState.file());
        }
        sealingSession = input.formatSessions();
        storedKey = input.computeStoredKey();
        Continuation continuation = null;
        if (Files.exists(resumeFiles.getMarker())) {
            journal = Files.exists(resumeFiles.getJournal()) ? InputJournal.open(resumeFiles.getJournal()) : null;
            marker = Json.read(resumeFiles.getMarker(), Marker.class);
            continuation = findContinuation(marker, input, client);
            if (continuation == null) {
                errors.println(
                        "abandoning the interrupted append of another input; its entries without receipts may or may not be saved");
                abandonAppend();
            }
        }
        if (Files.exists(resumeFiles.getAbandonedJournal())) {
            abandonedRecords = new DigestSet(resumeFiles.getAbandonedJournal());
        }
        if (continuation != null) {
            errors.println("continuing the interrupted append after " + receiptCount + " receipts in " + file);
        } else if (regular && channel.size() > 0) {
            Path backup = moveToBackup();
            errors.println("moved the earlier receipts in " + file + " to " + backup);
        }
        return continuation;
    }

    /** Adds the interrupted append's records to those of earlier abandoned ones, and only then deletes its marker. */
    private void abandonAppend() throws IOException {
        if (journal != null) {
            Path target = resumeFiles.getAbandonedJournal();
            try (InputJournal abandoned = Files.exists(target) && Files.size(target) > 0
                    ? InputJournal.open(target)
                    : InputJournal.create(target, storedKey)) {
                abandoned.appendJournal(journal);
            }
        }
        closeJournal();
        resumeFiles.deleteMarker();
        marker = null;
    }

    /** Records, before any is submitted, that the entries without a receipt follow {@code state}. */
    synchronized void markNumbering(ProducerId producer, ProducerState state, EntrySource input) throws IOException {
        // Nothing that was signed under an earlier numbering can still be saved.
        input.restartSessions(receiptCount);
        sealingSession = input.formatSessions();
        sync();
        if (!Files.exists(resumeFiles.getMarker())) {
            Files.deleteIfExists(resumeFiles.getLaterNumberings());
            if (pipeState != null) {
                // The lock file is private, and belongs to the owner of the state directory even if this is root.
                for (Path created : List.of(
                        resumeFiles.getJournal(), resumeFiles.getSample().file())) {
                    AtomicFiles.writePrivate(created, "", pipeState.file());
                }
            }
            journal = InputJournal.create(resumeFiles.getJournal(), storedKey);
        }
        writeMarker(new Marker(
                Domain.FORMAT_VERSION,
                origin.toString(),
                producer,
                receiptCount,
                state.nextSequence(),
                state.lastLeafHash().toBytes().toBase64(),
                sealingSession));
    }

    /**
     * Gives the records that are not journaled yet a session for the current recipients. The others may be in the log as they are.
     * Without a journal a node may hold any record, so those from {@code firstUnsavedOrdinal} on are resealed revertibly.
     */
    synchronized void updateSealingSession(EntrySource input, long firstUnsavedOrdinal) throws IOException {
        if (isReverted) {
            return;
        }
        if (journal == null) {
            if (input.canReseal(firstUnsavedOrdinal)) {
                input.resealRecords(firstUnsavedOrdinal);
                writeSessions(input.formatSessions());
            }
        } else if (input.updateSession(journal.getRecordCount())) {
            writeSessions(input.formatSessions());
        }
    }

    /** Returns whether journaled records have other recipients than the current ones, beyond the first {@code savedCount} without a receipt. */
    boolean canReseal(EntrySource input, long savedCount) throws IOException {
        long ordinal = receiptCount + savedCount;
        return journal != null && ordinal < journal.getRecordCount() && input.canReseal(ordinal);
    }

    /** Gives the records of {@link #canReseal} a session for the current recipients. */
    synchronized void resealRecords(EntrySource input, long savedCount) throws IOException {
        input.resealRecords(receiptCount + savedCount);
        writeSessions(input.formatSessions());
    }

    /** Forgets the replaced sessions once the first resealed record has a receipt. */
    synchronized void settleResealing(EntrySource input) throws IOException {
        if (input.settleResealing(receiptCount)) {
            writeSessions(input.formatSessions());
        }
    }

    /** Returns true if a conflict at the first record without a receipt may be with its earlier sealing, which the next run then submits. */
    synchronized boolean revertResealing(EntrySource input) throws IOException {
        String replacedSessions = input.findReplacedSessions(receiptCount);
        if (replacedSessions == null) {
            return false;
        }
        isReverted = true;
        writeSessions(replacedSessions);
        return true;
    }

    private void writeSessions(String text) throws IOException {
        sealingSession = text;
        writeMarker(Objects.requireNonNull(marker).withSealingSession(text));
    }

    private void writeMarker(Marker updated) throws IOException {
        // The sealing session opens the entries of this append.
        AtomicFiles.writePrivate(
                resumeFiles.getMarker(),
                Json.format(updated),
                pipeState == null ? resumeFiles.getMarker() : pipeState.file());
        marker = updated;
    }

    /** Journals consecutive records before they are submitted. Those that an earlier run journaled must be unchanged. */
    void recordSubmission(List<EntryPrefetcher.Prefetched> batch) throws IOException {
        if (journal == null) {
            return;
        }
        int knownCount = Math.clamp(journal.getRecordCount() - batch.getFirst().ordinal(), 0, batch.size());
        for (EntryPrefetcher.Prefetched known : batch.subList(0, knownCount)) {
            if (journal.readDigest(known.ordinal()) != known.digest()) {
                throw createMismatch("its input differs from line " + known.lineNumber() + " on");
            }
        }
        for (EntryPrefetcher.Prefetched next : batch.subList(knownCount, batch.size())) {
            if (abandonedRecords != null && abandonedRecords.contains(next.digest())) {
                throw new FormatException("line " + next.lineNumber()
                        + " repeats an entry that the abandoned append submitted. Remove such lines, or delete "
                        + resumeFiles.getAbandonedJournal() + " to store them again, and repeat the command");
            }
        }
        journal.appendDigests(batch.stream()
                .skip(knownCount)
                .mapToLong(EntryPrefetcher.Prefetched::digest)
                .toArray());
        if (pipeState != null) {
            if (batch.getLast().ordinal() + 1 == journal.getRecordCount()) {
                pipeState.lock().confirm();
            }
            resumeFiles.getSample().appendEntries(batch.subList(knownCount, batch.size()));
        }
    }

    /** Fails if the input has ended before a record that an earlier run may have saved. */
    void checkInputComplete() throws IOException {
        if (journal != null && journal.getRecordCount() > receiptCount) {
            throw createMismatch("its input ends after " + receiptCount + " of the " + journal.getRecordCount()
                    + " entries that were submitted");
        }
    }

    /** Fails unless the journal shows that a conflict at {@code lineNumber} is with another client's entry. */
    void checkRenumbering(long lineNumber) throws IOException {
        if (journal == null) {
            throw createMismatch("the log holds another entry for line " + lineNumber + ", so its input may differ");
        }
    }

    void write(List<SavedEntry> entries) throws IOException {
        OutputStream output =
                new BufferedOutputStream(Channels.newOutputStream(new BlockingChannel(channel)), BUFFER_BYTES);
        for (SavedEntry entry : entries) {
            json.write(entry.getReceipt(), configurations.get(), output);
        }
        output.flush();
        receiptCount += entries.size();
    }

    /** Ends the append, after {@link #sync}. An empty input has no marker, and replaces no abandoned append. */
    void finish() throws IOException {
        closeJournal();
        if (marker != null) {
            resumeFiles.deleteAll();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
        closeJournal();
        if (pipeState != null) {
            pipeState.close();
        }
    }

    private void closeJournal() throws IOException {
        if (journal != null) {
            journal.close();
            journal = null;
        }
    }

    void sync() throws IOException {
        if (regular || Files.isRegularFile(file)) {
            channel.force(true);
        }
    }

    private FileChannel openChannel() throws IOException {
        if (!regular) {
            return FileChannel.open(file, StandardOpenOption.APPEND);
        }
        FileChannel opened =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        if (opened.tryLock() == null) {
            opened.close();
            throw new FormatException(file + ": another append is writing these receipts");
        }
        return opened;
    }

    private Path moveToBackup() throws IOException {
        Path target = file.toRealPath();
        Path backup = Stream.iterate(1, number -> number + 1)
                .map(number -> target.resolveSibling(target.getFileName() + ".~" + number + "~"))
                .filter(Files::notExists)
                .findFirst()
                .orElseThrow();
        Files.move(target, backup);
        channel.close();
        channel = openChannel();
        return backup;
    }

    /** Returns null if {@code marker} belongs to another append. */
    private @Nullable Continuation findContinuation(Marker marker, EntrySource input, ClientId client)
            throws IOException {
        if (!marker.origin().equals(origin.toString()) || (journal != null && !isSameInput(journal, input))) {
            return null;
        }
        if (!marker.producer().getClientId().equals(client)) {
            throw createMismatch("it used the credential of producer " + marker.producer());
        }
        String earlierSession = marker.sealingSession();
        if (earlierSession.isEmpty() != sealingSession.isEmpty()) {
            throw createMismatch("only one of the two has --plaintext");
        }
        if (journal != null && !journal.hasStoredKey(storedKey)) {
            throw createMismatch("it used another tag.secret");
        }
        input.restoreSessions(earlierSession);
        Continuation continuation = regular ? skipReceiptedEntries(marker, input) : skipToNumbering(marker, input);
        if (continuation != null) {
            sealingSession = earlierSession;
        }
        input.restoreSessions(sealingSession);
        return continuation;
    }

    /** Compares the first records, and fails for an input that is empty or has another first record but shares one with {@code submitted}. */
    private boolean isSameInput(InputJournal submitted, EntrySource input) throws IOException {
        if (submitted.getRecordCount() == 0) {
            return true;
        }
        EntrySource.Item first = input.peek();
        if (first == null) {
            throw createMismatch("its input is now empty");
        }
        if (submitted.readDigest(0) == input.computeDigest(first.data())) {
            return true;
        }
        abandonedRecords = new DigestSet(resumeFiles.getJournal());
        try (InputPreview preview = input.openPreview()) {
            for (Bytes data = preview.readRecord(); data != null; data = preview.readRecord()) {
                if (abandonedRecords.contains(input.computeDigest(data))) {
                    throw createMismatch("its input differs from line " + first.lineNumber() + " on, and line "
                            + preview.lines().getLineNumber() + " repeats a submitted entry");
                }
            }
        }
        return false;
    }

    /** A pipe's receipts cannot be read back, so every entry of the last numbering is resubmitted, and gets its receipt again. */
    private Continuation skipToNumbering(Marker marker, EntrySource input) throws IOException {
        for (; receiptCount < marker.receiptCount(); receiptCount++) {
            EntrySource.Item item = input.peek();
            if (item == null
                    || input.computeDigest(item.data())
                            != Objects.requireNonNull(journal).readDigest(receiptCount)) {
                throw createMismatch("its input differs after " + receiptCount + " entries");
            }
            input.advance();
        }
        return createContinuation(marker, marker.parseState());
    }

    private Continuation createContinuation(Marker marker, ProducerState state) throws IOException {
        if (journal == null) {
            return new Continuation(marker.producer(), state, null);
        }
        // Another client or a copy of these files may use the stream, and a new record must not get the receipt of its
        // identical entry.
        return journal.getRecordCount() == receiptCount
                ? new Continuation(marker.producer(), null, null)
                : new Continuation(
                        marker.producer(),
                        state,
                        new LaterNumberings(
                                resumeFiles.getLaterNumberings(), marker.receiptCount(), journal.getRecordCount()));
    }

    /** Returns null if there is no journal and the first entry differs from the first receipt, which makes this another append. */
    private @Nullable Continuation skipReceiptedEntries(Marker marker, EntrySource input) throws IOException {
        ProducerState state = marker.parseState();
        LineReader lines = new LineReader(Channels.newInputStream(channel), file.toString());
        long validLength = 0;
        for (Leaf leaf = readLeaf(lines); leaf != null; leaf = readLeaf(lines)) {
            EntrySource.Item item = input.peek();
            Entry entry = item == null ? null : input.createEntry(item);
            if (entry == null
                    || !entry.key().equals(leaf.key())
                    || !Hash.compute(entry.data()).equals(leaf.entryHash())) {
                if (receiptCount == 0 && journal == null) {
                    return null;
                }
                throw createMismatch(
                        entry == null
                                ? "its input ends after " + receiptCount + " entries"
                                : "its input differs from line " + input.getLineNumber() + " on");
            }
            input.advance();
            validLength = lines.getPosition();
            if (++receiptCount > marker.receiptCount()) {
                state = new ProducerState(leaf.sequence() + 1, leaf.computeHash());
            }
        }
        if (receiptCount < marker.receiptCount()) {
            throw createMismatch("only " + receiptCount + " of its " + marker.receiptCount() + " receipts remain");
        }
        channel.truncate(validLength).position(validLength);
        return createContinuation(marker, state);
    }

    /** Returns null at the end or at a torn line. Resubmitting the entries after it obtains their receipts again. */
    private @Nullable Leaf readLeaf(LineReader lines) throws IOException {
        try {
            Bytes line = lines.readLine();
            return line == null || !lines.isTerminated()
                    ? null
                    : json.parse(line, configurations.get()).leaf();
        } catch (FormatException | VerificationException _) {
            return null;
        }
    }

    private FormatException createMismatch(String difference) {
        return new FormatException(
                (regular ? file + " belongs to" : "this run continued") + " an interrupted append, but " + difference
                        + "; run it again unchanged to finish it. For a new append, "
                        + (regular ? "choose another --receipts file or " : "") + "delete "
                        + resumeFiles.getMarker());
    }
}
