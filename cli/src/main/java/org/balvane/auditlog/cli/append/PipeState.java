package org.balvane.auditlog.cli.append;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/**
 * A locked file in the client's state directory. It gives {@link ResumeFiles} to an append whose receipts go to a pipe or device,
 * and its name is that append's id. Files are locked and deleted under a lock of the directory, so no process takes another's
 * probe for a running append.
 */
record PipeState(Path file, FileChannel lock) implements Closeable {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}");
    private static final String NAMED_SUFFIX = ".named";

    /** Such a file has a generated id. Once it is not empty, only {@code --id} selects its append. */
    private static final String UNNAMED_SUFFIX = ".append";

    static void checkId(String id) {
        if (!ID.matcher(id).matches()) {
            throw new FormatException("--id is '" + id + "'; expected a match of " + ID);
        }
    }

    /** Locks the append with {@code id}. */
    static PipeState acquireNamed(Path clientDirectory, String id, StartMode mode) throws IOException {
        checkId(id);
        Path directory = createDirectory(clientDirectory);
        try (FileChannel _ = lockDirectory(directory)) {
            Path unnamed = directory.resolve(id + UNNAMED_SUFFIX);
            Path file = Files.exists(unnamed) ? unnamed : directory.resolve(id + NAMED_SUFFIX);
            FileChannel lock = tryLock(file);
            if (lock == null) {
                throw new FormatException("another append with --id " + id + " is running");
            }
            ResumeFiles files = new ResumeFiles(file);
            if (mode == StartMode.UNSTATED && Files.exists(files.getMarker())) {
                lock.close();
                throw new FormatException("an earlier append has --id " + id + "; nothing was appended. Give --resume"
                        + " to continue it with the same input, or --new or another --id for another append");
            }
            if (mode == StartMode.NEW) {
                files.deleteAll();
            }
            requireId(lock);
            return new PipeState(file, lock);
        }
    }

    /** Locks a new append, or for {@link StartMode#RESUME} the only interrupted one with {@code key} and no id. */
    static PipeState acquireUnnamed(Path clientDirectory, Bytes key, Bytes storedKey, StartMode mode)
            throws IOException {
        Path directory = createDirectory(clientDirectory);
        String prefix = "%016x-".formatted(InputJournal.computeDigest(key, Bytes.EMPTY));
        try (FileChannel _ = lockDirectory(directory)) {
            List<Path> interrupted = findInterrupted(directory, prefix, storedKey);
            if (mode != StartMode.NEW && interrupted.size() != (mode == StartMode.RESUME ? 1 : 0)) {
                throw new FormatException(describeAmbiguity(interrupted));
            }
            if (mode == StartMode.NEW) {
                for (Path other : interrupted) {
                    try (FileChannel channel = openShared(other)) {
                        requireId(channel);
                    }
                }
            }
            Path file = mode == StartMode.RESUME
                    ? interrupted.getFirst()
                    : directory.resolve(prefix + UUID.randomUUID() + UNNAMED_SUFFIX);
            return new PipeState(file, Objects.requireNonNull(tryLock(file)));
        }
    }

    @Override
    public void close() throws IOException {
        try (FileChannel _ = lockDirectory(file.resolveSibling("."));
                lock) {
            if (Files.notExists(new ResumeFiles(file).getMarker())) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static void requireId(FileChannel channel) throws IOException {
        channel.write(ByteBuffer.wrap(new byte[] {'\n'}), 0);
    }

    private static String describeAmbiguity(List<Path> interrupted) throws IOException {
        if (interrupted.isEmpty()) {
            return "--resume finds no interrupted append with this key; nothing was appended. Without --id, an append"
                    + " whose receipts go to a pipe is forgotten once it completes. If the earlier one sent nothing, give --new";
        }
        List<String> descriptions = new ArrayList<>();
        for (Path file : interrupted) {
            descriptions.add("--id " + String.valueOf(file.getFileName()).replace(UNNAMED_SUFFIX, "")
                    + ", last active at " + Files.getLastModifiedTime(new ResumeFiles(file).getMarker()));
        }
        return "an append with this key was interrupted (" + String.join("; ", descriptions)
                + "); nothing was appended. Give --resume" + (interrupted.size() > 1 ? " and its --id" : "")
                + " to continue it with the same input, or --new for another append";
    }

    private static List<Path> findInterrupted(Path directory, String prefix, Bytes storedKey) throws IOException {
        List<Path> interrupted = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + UNNAMED_SUFFIX)) {
            for (Path file : files) {
                // An earlier release that ran as root has left files that this user cannot open.
                try (FileChannel probe = Files.isWritable(file) && Files.size(file) == 0 ? tryLock(file) : null) {
                    if (probe != null && hasKey(file, prefix, storedKey) && new ResumeFiles(file).isUnfinished()) {
                        interrupted.add(file);
                    }
                }
            }
        }
        return interrupted;
    }

    /** The ids of earlier releases lack the prefix. */
    private static boolean hasKey(Path file, String prefix, Bytes storedKey) throws IOException {
        if (String.valueOf(file.getFileName()).startsWith(prefix)) {
            return true;
        }
        Path journalFile = new ResumeFiles(file).getJournal();
        try (InputJournal journal = Files.isWritable(journalFile) ? InputJournal.open(journalFile) : null) {
            return journal != null && journal.hasStoredKey(storedKey);
        }
    }

    private static Path createDirectory(Path clientDirectory) throws IOException {
        // A file name confirms a guess of the key.
        return Files.setPosixFilePermissions(
                AtomicFiles.createSharedDirectories(clientDirectory.resolve("appends")),
                PosixFilePermissions.fromString("rwx------"));
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        FileChannel channel = openShared(directory.resolve("directory.lock"));
        channel.lock();
        return channel;
    }

    /** Returns null if another process holds {@code file}. */
    private static @Nullable FileChannel tryLock(Path file) throws IOException {
        FileChannel channel = openShared(file);
        if (channel.tryLock() == null) {
            channel.close();
            return null;
        }
        return channel;
    }

    /** A file that root creates stays usable for the owner of its directory. */
    private static FileChannel openShared(Path file) throws IOException {
        FileChannel channel = FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        AtomicFiles.copyOwner(file.resolveSibling("."), file);
        return channel;
    }
}
