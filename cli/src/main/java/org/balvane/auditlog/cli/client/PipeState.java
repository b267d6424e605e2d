package org.balvane.auditlog.cli.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** An empty, locked file in the client's state directory. It gives {@link ResumeFiles} to an append whose receipts go to a pipe or device. */
record PipeState(Path file, FileChannel lock) implements Closeable {
    private static final String SUFFIX = ".append";

    /** A producer may wait for a receipt before it writes its next line. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

    /** Locks the state of the longest interrupted append that {@code input} repeats as far as it is known, or else a new one. */
    static PipeState acquire(Path clientDirectory, EntrySource input) throws IOException {
        // It is private, because a file name confirms a guess of the first record.
        Path directory = Files.createDirectories(clientDirectory).resolve("appends");
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Bytes first;
        try (InputPreview preview = input.openBlockingPreview(null)) {
            first = Objects.requireNonNullElse(preview.lines().readLine(), Bytes.EMPTY);
        }
        String prefix = "%016x-".formatted(InputJournal.computeDigest(input.computeStoredKey(), first));
        PipeState longest = null;
        long longestCount = -1;
        try (DirectoryStream<Path> candidates = Files.newDirectoryStream(directory, prefix + "*" + SUFFIX)) {
            for (Path candidate : candidates) {
                PipeState state = isUnfinished(candidate) ? tryLock(candidate) : null;
                if (state != null) {
                    long recordCount = isUnfinished(candidate) ? countRecords(candidate) : -1;
                    PipeState unused = state;
                    if (recordCount > longestCount && isRepeatedBy(candidate, input)) {
                        unused = longest;
                        longest = state;
                        longestCount = recordCount;
                    }
                    if (unused != null) {
                        unused.close();
                    }
                }
            }
        }
        return longest != null
                ? longest
                : Objects.requireNonNull(tryLock(Files.createTempFile(directory, prefix, SUFFIX)));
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

    private static @Nullable PipeState tryLock(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            return null;
        }
        return new PipeState(file, channel);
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
