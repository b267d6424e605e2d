package org.balvane.auditlog.cli.append;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.cli.client.LineReader;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.jspecify.annotations.Nullable;

/** The receipts of one append, in input order. A regular file is locked, and identifies its append. */
final class ReceiptOutput implements Closeable {
    private static final int BUFFER_BYTES = 256 * 1024;

    private final Path file;
    private final Supplier<ConfigurationChain> configurations;
    private final ReceiptJson json = new ReceiptJson();
    private final boolean isRegular;
    private FileChannel channel;
    private @Nullable LineReader earlierLines;
    private long validLength;

    ReceiptOutput(Path file, Supplier<ConfigurationChain> configurations) throws IOException {
        this.file = file;
        this.configurations = configurations;
        FileChannel inherited = InheritedOutput.openChannel(file);
        this.isRegular =
                inherited == null && (!Files.exists(file) || (Files.isRegularFile(file) && !file.startsWith("/proc")));
        this.channel = inherited == null ? openChannel() : inherited;
    }

    /** Returns false for a pipe, device or inherited descriptor, which cannot be read again. */
    boolean isRegular() {
        return isRegular;
    }

    /**
     * Returns the resume files of this regular file. They hold an earlier append only for {@link StartMode#RESUME}, and only if that had
     * the same {@code id}.
     */
    ResumeFiles selectResumeFiles(StartMode mode, @Nullable String id, PrintWriter errors) throws IOException {
        ResumeFiles files = new ResumeFiles(file);
        String earlierId = files.readId();
        boolean isOtherAppend = mode == StartMode.RESUME && !Objects.equals(id, earlierId);
        if (isOtherAppend && id == null && Files.exists(files.getMarker())) {
            throw ResumeState.createMismatch("it had --id " + earlierId);
        }
        Path backup = isOtherAppend && id != null ? findBackup(id) : null;
        prepareFiles(files, isOtherAppend ? StartMode.NEW : mode, errors);
        if (backup != null) {
            restoreBackup(backup, files);
        }
        if (id != null && Files.notExists(files.getMarker())) {
            files.writeId(id);
        }
        return files;
    }

    /** Returns the backup of the newest append with {@code id}, or null. An interrupted move leaves its id there, and is refused. */
    private @Nullable Path findBackup(String id) throws IOException {
        Path target = file.toRealPath();
        Pattern idName = Pattern.compile("(" + Pattern.quote(String.valueOf(target.getFileName())) + "\\.~[0-9]+~)"
                + Pattern.quote(ResumeFiles.ID_SUFFIX));
        NavigableMap<FileTime, Path> backupsByTime = new TreeMap<>();
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(target.resolveSibling("."))) {
            for (Path sibling : siblings) {
                Matcher name = idName.matcher(String.valueOf(sibling.getFileName()));
                if (name.matches() && id.equals(new ResumeFiles(target.resolveSibling(name.group(1))).readId())) {
                    backupsByTime.put(Files.getLastModifiedTime(sibling), target.resolveSibling(name.group(1)));
                }
            }
        }
        if (backupsByTime.isEmpty()) {
            return null;
        }
        Path backup = backupsByTime.lastEntry().getValue();
        if (!Files.exists(backup) || !Files.exists(new ResumeFiles(backup).getMarker())) {
            throw ResumeState.createMismatch("some of its files " + backup + "* are missing");
        }
        return backup;
    }

    /** Replaces this empty file by {@code backup}. The id moves last, so that {@link #findBackup} sees an interruption. */
    private void restoreBackup(Path backup, ResumeFiles files) throws IOException {
        FileChannel restored = openLocked(backup);
        try (FileChannel _ = channel) {
            channel = restored;
            ResumeFiles backupFiles = new ResumeFiles(backup);
            backupFiles.moveTo(files);
            Path target = file.toRealPath();
            Files.move(backup, target, StandardCopyOption.ATOMIC_MOVE);
            AtomicFiles.syncDirectory(target.resolveSibling("."));
            backupFiles.moveIdTo(files);
        }
    }

    private void prepareFiles(ResumeFiles files, StartMode mode, PrintWriter errors) throws IOException {
        if (mode == StartMode.RESUME) {
            if (channel.size() > 0 && Files.notExists(files.getMarker())) {
                throw ResumeState.createMismatch(files.getMarker() + " is missing, so its input cannot be compared");
            }
        } else if (channel.size() == 0 && !files.isUnfinished()) {
            files.deleteAll();
        } else if (mode == StartMode.NEW) {
            errors.println("moved the earlier append in " + file + " to " + moveToBackup(files));
        } else {
            throw new FormatException(file + " belongs to " + (files.isUnfinished() ? "an interrupted" : "an earlier")
                    + " append; nothing was appended. Give --resume to continue it with the same input, or --new or"
                    + " another --receipts file for another append");
        }
    }

    /** Returns the next earlier receipt, or null at the end or at a torn line. A replay obtains the rest again. */
    @Nullable
    Receipt readEarlierReceipt() throws IOException {
        if (earlierLines == null) {
            earlierLines = new LineReader(Channels.newInputStream(channel), file.toString());
        }
        try {
            Bytes line = earlierLines.readLine();
            if (line == null || !earlierLines.isTerminated()) {
                return null;
            }
            Receipt receipt = json.parse(line, configurations.get());
            validLength = earlierLines.getPosition();
            return receipt;
        } catch (FormatException | VerificationException _) {
            return null;
        }
    }

    /** Continues the file after the last result of {@link #readEarlierReceipt}. */
    void truncateUnread() throws IOException {
        channel.truncate(validLength).position(validLength);
    }

    void write(List<SavedEntry> entries, Consumer<Receipt> onReceipt) throws IOException {
        OutputStream output =
                new BufferedOutputStream(Channels.newOutputStream(new BlockingChannel(channel)), BUFFER_BYTES);
        for (SavedEntry entry : entries) {
            Receipt receipt = entry.getReceipt();
            json.write(receipt, configurations.get(), output);
            onReceipt.accept(receipt);
        }
        output.flush();
    }

    void sync() throws IOException {
        if (isRegular || Files.isRegularFile(file)) {
            channel.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private FileChannel openChannel() throws IOException {
        if (!isRegular) {
            return FileChannel.open(file, StandardOpenOption.APPEND);
        }
        return openLocked(file);
    }

    private static FileChannel openLocked(Path file) throws IOException {
        FileChannel opened =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        if (opened.tryLock() == null) {
            opened.close();
            throw new FormatException(file + ": another append is writing these receipts");
        }
        return opened;
    }

    /** The resume files move along, so that the earlier append can still be resumed under the name of the backup. */
    private Path moveToBackup(ResumeFiles files) throws IOException {
        Path target = file.toRealPath();
        Path backup = Stream.iterate(1, number -> number + 1)
                .map(number -> target.resolveSibling(target.getFileName() + ".~" + number + "~"))
                .filter(Files::notExists)
                .findFirst()
                .orElseThrow();
        files.moveIdTo(new ResumeFiles(backup));
        files.moveTo(new ResumeFiles(backup));
        Files.move(target, backup);
        AtomicFiles.syncDirectory(target.resolveSibling("."));
        channel.close();
        channel = openChannel();
        return backup;
    }
}
