package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Fails the operation with a given number and all later ones, and can then produce what a power loss would leave: any
 * mix of old and new sectors of unsynced writes, and any prefix of the unsynced directory changes.
 */
public final class CrashingDisk extends CachedDisk implements Closeable {
    private static final int SECTOR_BYTES = 512;

    private final Path root;
    private final Random random;
    private final Map<Path, FileModel> files = new HashMap<>();
    private final Map<FileChannel, FileModel> filesByChannel = new HashMap<>();
    private final Map<Path, FileModel> durableFiles = new HashMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private final List<FileChannel> readers = new ArrayList<>();
    private final AtomicInteger remainingCount;

    private record DirectoryChange(Path directory, Runnable apply) {}

    private final class FileModel {
        final FileChannel reader;
        byte[] synced;

        FileModel(Path path) throws IOException {
            reader = FileChannel.open(path);
            readers.add(reader);
            synced = readCurrent();
        }

        byte[] readCurrent() throws IOException {
            return read(reader, 0, (int) reader.size()).array();
        }
    }

    public CrashingDisk(Path root, int successCount) throws IOException {
        this(root, new AtomicInteger(successCount), successCount);
    }

    /** Disks that share {@code remainingCount} lose their power together. The caller may change it until it is negative. */
    public CrashingDisk(Path root, AtomicInteger remainingCount, long seed) throws IOException {
        this.root = root;
        this.remainingCount = remainingCount;
        random = new Random(seed);
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                files.put(path, new FileModel(path));
            }
        }
        durableFiles.putAll(files);
    }

    public synchronized boolean hasFailed() {
        return remainingCount.get() < 0;
    }

    public synchronized void writePowerLossImage(Path target) throws IOException {
        unsyncedChanges
                .subList(0, random.nextInt(unsyncedChanges.size() + 1))
                .forEach(change -> change.apply().run());
        for (Map.Entry<Path, FileModel> file : durableFiles.entrySet()) {
            byte[] synced = file.getValue().synced;
            byte[] current = file.getValue().readCurrent();
            byte[] image = Arrays.copyOf(synced, random.nextBoolean() ? synced.length : current.length);
            for (int offset = 0; offset < Math.min(image.length, current.length); offset += SECTOR_BYTES) {
                if (random.nextInt(4) > 0) {
                    int length = Math.min(SECTOR_BYTES, Math.min(image.length, current.length) - offset);
                    System.arraycopy(current, offset, image, offset, length);
                }
            }
            Path path = target.resolve(root.relativize(file.getKey()));
            Files.createDirectories(path.getParent());
            Files.write(path, image);
        }
    }

    @Override
    public synchronized FileChannel open(Path path, OpenOption... options) throws IOException {
        countOperation();
        FileChannel channel = super.open(path, options);
        if (!files.containsKey(path)) {
            FileModel file = new FileModel(path);
            files.put(path, file);
            unsyncedChanges.add(new DirectoryChange(path.getParent(), () -> durableFiles.put(path, file)));
        }
        filesByChannel.put(channel, files.get(path));
        return channel;
    }

    @Override
    public synchronized void write(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
        if (remainingCount.get() == 0) {
            super.write(
                    channel, buffer.slice(0, random.nextInt(buffer.remaining() / PAGE_BYTES + 1) * PAGE_BYTES), offset);
        }
        countOperation();
        super.write(channel, buffer, offset);
    }

    @Override
    public synchronized void sync(FileChannel channel) throws IOException {
        countOperation();
        FileModel file = filesByChannel.get(channel);
        file.synced = file.readCurrent();
    }

    @Override
    public synchronized void truncate(FileChannel channel, long length) throws IOException {
        countOperation();
        super.truncate(channel, length);
    }

    @Override
    public synchronized void syncDirectory(Path directory) throws IOException {
        countOperation();
        while (unsyncedChanges.stream().anyMatch(change -> change.directory().equals(directory))) {
            unsyncedChanges.removeFirst().apply().run();
        }
    }

    @Override
    synchronized void rename(Path source, Path target) throws IOException {
        countOperation();
        super.rename(source, target);
        files.put(target, files.remove(source));
        unsyncedChanges.add(
                new DirectoryChange(target.getParent(), () -> durableFiles.put(target, durableFiles.remove(source))));
    }

    @Override
    synchronized void link(Path existing, Path link) throws IOException {
        countOperation();
        super.link(existing, link);
        FileModel file = files.get(existing);
        files.put(link, file);
        unsyncedChanges.add(new DirectoryChange(link.getParent(), () -> durableFiles.put(link, file)));
    }

    @Override
    public synchronized void delete(Path path) throws IOException {
        countOperation();
        super.delete(path);
        files.remove(path);
        unsyncedChanges.add(new DirectoryChange(path.getParent(), () -> durableFiles.remove(path)));
    }

    private void countOperation() throws IOException {
        if (remainingCount.decrementAndGet() < 0) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel reader : readers) {
            reader.close();
        }
    }
}
