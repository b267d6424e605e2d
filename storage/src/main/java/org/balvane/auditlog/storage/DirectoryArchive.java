package org.balvane.auditlog.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;

/** An archive in a local or mounted directory. */
public final class DirectoryArchive implements Archive {
    private static final String LOCKED_SUFFIX = ".locked.tmp";
    private static final Pattern TEMPORARY_NAME = Pattern.compile("[0-9a-f-]{36}(\\.locked)?\\.tmp");

    private final Disk disk;
    private final Path root;

    /** Refuses a {@code root} inside a data directory, where it would be lost with the data that it protects. */
    public DirectoryArchive(Path root) throws IOException {
        this(new Disk(), root);
    }

    public DirectoryArchive(Disk disk, Path root) throws IOException {
        this.disk = disk;
        this.root = root.toAbsolutePath().normalize();
        Path existing = this.root;
        while (!Files.exists(existing)) {
            existing = Disk.getParent(existing);
        }
        refuseDataDirectory(existing);
    }

    @Override
    public List<StoredFile> listFiles(String prefix) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        for (Path path : Disk.list(root.resolve(prefix))) {
            String key = prefix + path.getFileName();
            if (Files.isDirectory(path)) {
                if (!ChangingTreeVisitor.isReservedDirectory(path)) {
                    files.addAll(listFiles(key + "/"));
                }
            } else if (!key.endsWith(".tmp")) {
                try {
                    files.add(describeFile(key));
                } catch (NoSuchFileException _) {
                    if (Files.isSymbolicLink(path)) {
                        throw SegmentFiles.createDanglingLinkException(path);
                    }
                    // Another process has renamed or deleted it since the listing.
                }
            }
        }
        return files;
    }

    @Override
    public StoredFile describeFile(String key) throws IOException {
        // Unlike the modification time, no program can set the change time back.
        Map<String, Object> attributes = new TreeMap<>(Files.readAttributes(root.resolve(key), "unix:size,ctime"));
        return new StoredFile(key, (Long) Objects.requireNonNull(attributes.get("size")), attributes.toString());
    }

    @Override
    public boolean upload(String key, Path source) throws IOException {
        Path target = root.resolve(key);
        try (InputStream content = Files.newInputStream(source)) {
            return storeFile(target, content, temporary -> publishIfAbsent(temporary, target));
        }
    }

    @Override
    public void replaceFile(String key, Path source) throws IOException {
        try (InputStream content = Files.newInputStream(source)) {
            replaceContent(key, content);
        }
    }

    @Override
    public void writeFile(String key, byte[] content) throws IOException {
        replaceContent(key, new ByteArrayInputStream(content));
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        // A bad sector fails the caller's hash, whereas a mount that fails every read is an error.
        try (ReadableFile input = disk.openZeroFilling(root.resolve(key))) {
            return input.read(offset, length);
        }
    }

    @Override
    public <T, E extends Exception> T useFile(String key, FileUser<T, E> user) throws IOException, E {
        Path path = root.resolve(key);
        // A symbolic link could lead to a file that another node is about to prune.
        refuseDataDirectory(path);
        return user.apply(path);
    }

    @Override
    public InputStream openStream(String key) throws IOException {
        return useFile(key, path -> Files.newInputStream(path));
    }

    @Override
    public void syncFile(String key) throws IOException {
        Path path = syncContent(key);
        // Any directory on the way may be as new as the file. Those above the mount point may not support a sync.
        Object device = Files.getAttribute(path, "unix:dev");
        Set<Path> directories = new LinkedHashSet<>();
        for (Path file : List.of(path, path.toRealPath())) {
            for (Path parent = file.getParent(); parent != null; parent = parent.getParent()) {
                if (Files.isReadable(parent) && device.equals(Files.getAttribute(parent, "unix:dev"))) {
                    directories.add(parent);
                }
            }
        }
        for (Path directory : directories) {
            disk.syncDirectory(directory);
        }
    }

    @Override
    public void dropCachedContent(String key) throws IOException {
        // The kernel keeps the pages that it has not written yet.
        PageCache.dropPages(syncContent(key));
    }

    @Override
    public boolean isSameFile(String key, Path path) throws IOException {
        try {
            return Files.isSameFile(root.resolve(key), path);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    @Override
    public ReadableFile openFile(StoredFile file) throws IOException {
        return ReadableFile.open(root.resolve(file.key()));
    }

    @Override
    public void deleteFile(String key) throws IOException {
        disk.delete(root.resolve(key));
    }

    @Override
    public List<String> deleteAbandonedFiles(String prefix, boolean includeUnlocked) throws IOException {
        List<String> problems = new ArrayList<>();
        for (Path path : listTemporaryFiles(root.resolve(prefix))) {
            if (includeUnlocked || path.toString().endsWith(LOCKED_SUFFIX)) {
                // A writer takes its lock before the first byte.
                try (FileChannel channel = disk.open(path, StandardOpenOption.READ)) {
                    if (channel.size() > 0 && channel.tryLock(0, Long.MAX_VALUE, true) != null) {
                        disk.delete(path);
                    }
                } catch (NoSuchFileException _) {
                    // Its writer has finished since the listing.
                } catch (FileSystemException e) {
                    problems.add("cannot delete the unfinished upload " + path + ": " + e);
                }
            }
        }
        return problems;
    }

    @Override
    public boolean hasUnlockedUpload(String prefix) throws IOException {
        return listTemporaryFiles(root.resolve(prefix)).stream()
                .anyMatch(path -> !path.toString().endsWith(LOCKED_SUFFIX));
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return root.toString();
    }

    private void replaceContent(String key, InputStream content) throws IOException {
        Path target = root.resolve(key);
        storeFile(target, content, temporary -> {
            disk.rename(temporary, target);
            return true;
        });
    }

    /** Returns the path of {@code key}. */
    private Path syncContent(String key) throws IOException {
        Path path = root.resolve(key);
        try (FileChannel channel = disk.open(path, StandardOpenOption.READ)) {
            disk.sync(channel);
        }
        return path;
    }

    /** Writes and syncs a temporary file, and returns the result of {@code publisher}, which gives it the name {@code target}. */
    private boolean storeFile(Path target, InputStream content, FileUser<Boolean, IOException> publisher)
            throws IOException {
        disk.createDirectories(Disk.getParent(target));
        Path temporary = target.resolveSibling(UUID.randomUUID() + LOCKED_SUFFIX);
        boolean isPublished;
        try (FileChannel channel = disk.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            channel.lock();
            content.transferTo(Channels.newOutputStream(channel));
            disk.sync(channel);
            isPublished = publisher.apply(temporary);
        } finally {
            disk.delete(temporary);
        }
        disk.syncDirectory(Disk.getParent(target));
        return isPublished;
    }

    private static List<Path> listTemporaryFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : Disk.list(directory)) {
            if (Files.isDirectory(path)) {
                if (!ChangingTreeVisitor.isReservedDirectory(path)) {
                    files.addAll(listTemporaryFiles(path));
                }
            } else if (TEMPORARY_NAME
                    .matcher(String.valueOf(path.getFileName()))
                    .matches()) {
                files.add(path);
            }
        }
        return files;
    }

    private static boolean publishIfAbsent(Path temporary, Path target) throws IOException {
        try {
            try {
                Files.createLink(target, temporary);
            } catch (FileSystemException | UnsupportedOperationException _) {
                // Some file systems have no hard links. This move also refuses an existing target, but not atomically.
                Files.move(temporary, target);
            }
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }

    private static void refuseDataDirectory(Path path) throws IOException {
        for (Path ancestor = path.toRealPath(); ancestor != null; ancestor = ancestor.getParent()) {
            if (Files.isDirectory(ancestor) && SegmentFiles.isDataDirectory(ancestor)) {
                throw new FileSystemException(
                        path.toString(), null, "an archive cannot lie inside the data directory " + ancestor);
            }
        }
    }
}
