package org.balvane.auditlog.cli.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** An empty, locked file in the client's state directory. It gives {@link ResumeFiles} to an append whose receipts go to a pipe or device. */
record PipeState(Path file, PipeStateLock lock) implements Closeable {
    private static final String SUFFIX = ".append";

    /** A producer may wait for a receipt before it writes its next line. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

    private record Candidate(Path file, long recordCount) {}

    /** Locks the state of the longest interrupted append that {@code input} repeats as far as it is known, or else a new one. */
    static PipeState acquire(Path clientDirectory, EntrySource input) throws IOException {
        Path directory = AtomicFiles.createSharedDirectories(clientDirectory.resolve("appends"));
        // A file name confirms a guess of the first record.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        Bytes first;
        try (InputPreview preview = input.openBlockingPreview(null)) {
            first = Objects.requireNonNullElse(preview.lines().readLine(), Bytes.EMPTY);
        }
        String prefix = "%016x-".formatted(InputJournal.computeDigest(input.computeStoredKey(), first));
        long contestedCount = -1;
        for (Candidate candidate : findCandidates(directory, prefix, input.computeDigest(first), input)) {
            if (candidate.recordCount() < contestedCount) {
                break;
            }
            PipeStateLock lock = PipeStateLock.tryAcquire(candidate.file());
            if (lock != null) {
                PipeState state = new PipeState(candidate.file(), lock);
                if (isUnfinished(candidate.file())) {
                    return state;
                }
                state.close();
            } else if (!PipeStateLock.hasConfirmedHolder(candidate.file())) {
                contestedCount = candidate.recordCount();
            }
        }
        if (contestedCount >= 0) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "this input repeats an interrupted append, which another process is comparing with its own input; nothing was appended. Run the same command again");
        }
        Path file = Files.createTempFile(directory, prefix, SUFFIX);
        AtomicFiles.copyOwner(directory, file);
        PipeStateLock lock = Objects.requireNonNull(PipeStateLock.tryAcquire(file));
        lock.confirm();
        return new PipeState(file, lock);
    }

    /** Returns the interrupted appends that {@code input} repeats, longest first. It may wait for the input, so it holds no lock. */
    private static List<Candidate> findCandidates(Path directory, String prefix, long firstDigest, EntrySource input)
            throws IOException {
        List<Candidate> candidates = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            for (Path file : files) {
                try {
                    if (isUnfinished(file)
                            && hasFirstRecord(file, prefix, firstDigest)
                            && !PipeStateLock.hasConfirmedHolder(file)
                            && isRepeatedBy(file, input)) {
                        candidates.add(new Candidate(file, countRecords(file)));
                    }
                } catch (NoSuchFileException e) {
                    if (isUnfinished(file)) {
                        throw e;
                    }
                }
            }
        }
        candidates.sort(Comparator.comparingLong(Candidate::recordCount).reversed());
        return candidates;
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            if (!isUnfinished(file)) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static boolean isUnfinished(Path file) {
        return Files.exists(new ResumeFiles(file).getMarker());
    }

    /** The file name covers the stored key, so only the journal identifies a run with another tag secret or {@code --plaintext}. */
    private static boolean hasFirstRecord(Path file, String prefix, long firstDigest) throws IOException {
        if (String.valueOf(file.getFileName()).startsWith(prefix)) {
            return true;
        }
        Path journalFile = new ResumeFiles(file).getJournal();
        // An earlier release that ran as root has left files that this user cannot open.
        if (!Files.isWritable(journalFile)) {
            return false;
        }
        try (InputJournal journal = InputJournal.open(journalFile)) {
            return journal.getRecordCount() > 0 && journal.readDigest(0) == firstDigest;
        }
    }

    private static long countRecords(Path file) throws IOException {
        try (InputJournal journal = InputJournal.open(new ResumeFiles(file).getJournal())) {
            return journal.getRecordCount();
        }
    }

    private static boolean isRepeatedBy(Path file, EntrySource input) throws IOException {
        try (InputJournal journal = InputJournal.open(new ResumeFiles(file).getJournal());
                InputPreview preview = input.openBlockingPreview(IDLE_TIMEOUT)) {
            for (long ordinal = 0; ordinal < journal.getRecordCount(); ordinal++) {
                Bytes data = preview.readRecordOrFragment();
                if (data == null) {
                    return !preview.isWholeInput();
                }
                if (preview.isFragment()) {
                    Bytes submitted = findSubmitted(new ResumeFiles(file), input, ordinal, journal.readDigest(ordinal));
                    // The fragment may end between the CR and the LF, also those of an empty line.
                    return submitted == null
                            || data.equals(Bytes.fromUtf8("\r"))
                            || new Encoder()
                                    .writeRaw(submitted)
                                    .writeU8('\r')
                                    .toBytes()
                                    .startsWith(data);
                }
                if (input.computeDigest(data) != journal.readDigest(ordinal)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** Returns the submitted record with {@code digest}, or null if the sample has no intact copy of it. */
    private static @Nullable Bytes findSubmitted(ResumeFiles files, EntrySource input, long ordinal, long digest)
            throws IOException {
        try {
            Bytes stored = files.getSample().findData(ordinal);
            if (stored == null) {
                return null;
            }
            String sessions =
                    Json.read(files.getMarker(), ReceiptFile.Marker.class).sealingSession();
            Bytes data = input.openRecord(sessions, ordinal, stored);
            return input.computeDigest(data) == digest ? data : null;
        } catch (FormatException | VerificationException _) {
            return null;
        }
    }
}
