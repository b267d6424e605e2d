package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;

/**
 * A file that holds its own birth time. A copy of it has another one, whereas a reboot, a remount, a rename and a change of owner
 * keep it. A running node replaces the file regularly, so that a backup that is written over it in place does not match either.
 * The vote file holds its own birth time too, after its slots, because a restore may omit the marker.
 */
public final class CopyMarker {
    private static final int LENGTH = Long.BYTES + Integer.BYTES;

    /** A new directory is copied to its machine. A later copy may instead replace a machine that has voted. */
    private static final Duration INSTALLATION_PERIOD = Duration.ofDays(1);

    private final Disk disk = new Disk();
    private final DataLayout layout;

    public CopyMarker(Path dataDirectory) {
        layout = new DataLayout(dataDirectory);
    }

    /** Throws {@link FormatException} if the directory is a copy. One without a readable marker, as of an earlier release, passes. */
    public void checkOriginal() throws IOException {
        if (isLateCopyOfNewDirectory()) {
            throw new FormatException(layout.directory()
                    + " is a copy of a directory that --new-cluster created over a day ago, so it lacks any votes that this node has cast."
                    + " Run 'auditlog data moved --config NODE_TOML' if this node has never run on any machine,"
                    + " or else 'auditlog data restored --config NODE_TOML'");
        }
        if (isCopy(layout.getCopyMarker(), 0) || isCopy(layout.getVoteFile(), VoteFile.LENGTH)) {
            throw new FormatException(
                    layout.directory() + " is a copy, so it may lack votes that this node has cast. Run"
                            + " 'auditlog data moved --config NODE_TOML' if the node was stopped before the copy and has not run since,"
                            + " or 'auditlog data restored --config NODE_TOML' for a backup or if you are not sure");
        }
    }

    /** Records the creation of a directory that has never been used. */
    public void markCreation() throws IOException {
        var _ = writeMarker(layout.getCreationMarker());
    }

    /** Replaces the marker by a new file, unless it shows a copy. The caller holds the directory's lock. */
    public void renew() throws IOException {
        checkOriginal();
        write();
    }

    /** Accepts a copy from which no vote is missing. Throws if a node runs on it. */
    public void confirmMove() throws IOException {
        try (DirectoryLock _ = DirectoryLock.acquireForOperator(layout)) {
            write();
        }
    }

    /** Makes the next start treat the directory as a lost disk, but keep its blocks. Throws if a node runs on it. */
    public void confirmRestore() throws IOException {
        try (DirectoryLock _ = DirectoryLock.acquireForOperator(layout)) {
            AtomicFiles.write(layout.getRestoreRecord(), "");
            for (Path order : layout.listOperatorOrders()) {
                disk.delete(order);
            }
            write();
        }
    }

    private boolean isLateCopyOfNewDirectory() throws IOException {
        Path marker = layout.getCreationMarker();
        if (Disk.exists(layout.getCopyMarker()) || !isCopy(marker, 0)) {
            return false;
        }
        Instant createdAt =
                Instant.EPOCH.plusNanos(readRecord(marker, 0).asByteBuffer().getLong());
        return Instant.now().isAfter(createdAt.plus(INSTALLATION_PERIOD));
    }

    private void write() throws IOException {
        boolean hasBirthTimes = writeMarker(layout.getCopyMarker());
        if (Disk.exists(layout.getVoteFile())) {
            markVoteFile(hasBirthTimes);
        }
        disk.delete(layout.getCreationMarker());
    }

    /** Returns whether the file system has birth times. */
    private boolean writeMarker(Path marker) throws IOException {
        Path temporary = layout.getTemporaryDirectory().resolve(marker.getFileName());
        disk.delete(temporary);
        boolean hasBirthTimes;
        try (FileChannel channel = disk.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            FileTime birthTime = readBirthTime(temporary);
            disk.write(channel, encodeTime(birthTime.to(TimeUnit.NANOSECONDS)).asByteBuffer(), 0);
            // On a file system without birth times, the JDK reports the modification time instead.
            Files.setLastModifiedTime(temporary, FileTime.fromMillis(0));
            hasBirthTimes = birthTime.equals(readBirthTime(temporary));
            Files.setLastModifiedTime(temporary, birthTime);
            AtomicFiles.copyOwner(layout.directory(), temporary);
            channel.force(true);
        }
        disk.publish(temporary, marker);
        return hasBirthTimes;
    }

    /** Each start creates a vote file without a birth time. Without {@code hasBirthTimes}, this only removes that of its original. */
    private void markVoteFile(boolean hasBirthTimes) throws IOException {
        Path file = layout.getVoteFile();
        Bytes expected = hasBirthTimes ? encodeTime(readBirthTime(file).to(TimeUnit.NANOSECONDS)) : Bytes.EMPTY;
        if (!readRecord(file, VoteFile.LENGTH).equals(expected)) {
            try (FileChannel channel = disk.open(file, StandardOpenOption.WRITE)) {
                disk.truncate(channel, VoteFile.LENGTH);
                disk.write(channel, expected.asByteBuffer(), VoteFile.LENGTH);
                disk.sync(channel);
            }
        }
    }

    /** Returns whether {@code file} has an intact record of another birth time than its own at {@code offset}. */
    private boolean isCopy(Path file, long offset) throws IOException {
        if (!Disk.exists(file)) {
            return false;
        }
        FileTime birthTime = readBirthTime(file);
        Bytes record = readRecord(file, offset);
        // The birth time is read again because a running node may have replaced the file meanwhile.
        return record.length() == LENGTH
                && record.equals(encodeTime(record.asByteBuffer().getLong()))
                && !record.equals(encodeTime(birthTime.to(TimeUnit.NANOSECONDS)))
                && birthTime.equals(readBirthTime(file));
    }

    private Bytes readRecord(Path file, long offset) throws IOException {
        try (ReadableFile input = disk.openZeroFilling(file)) {
            return input.getSize() < offset + LENGTH ? Bytes.EMPTY : input.read(offset, LENGTH);
        }
    }

    private static FileTime readBirthTime(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }

    static Bytes encodeTime(long timeNanos) {
        Bytes time = new Encoder().writeI64(timeNanos).toBytes();
        return Bytes.wrap(ByteBuffer.allocate(LENGTH)
                .put(time.asByteBuffer())
                .putInt(DiskRecord.computeChecksum(List.of(time)))
                .array());
    }
}
