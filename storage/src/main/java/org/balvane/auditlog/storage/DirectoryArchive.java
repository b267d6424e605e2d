package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** An archive in a local or mounted directory. */
public final class DirectoryArchive implements Archive {
    private final Disk disk = new Disk();
    private final Path root;

    /** Refuses a {@code root} inside a data directory, where it would be lost with the data that it protects. */
    public DirectoryArchive(Path root) throws IOException {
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
                files.addAll(listFiles(key + "/"));
            } else if (!key.endsWith(".tmp")) {
                files.add(describeFile(key));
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
    public void upload(String key, Path source) throws IOException {
        Path target = root.resolve(key);
        disk.createDirectories(Disk.getParent(target));
        Path temporary = target.resolveSibling(UUID.randomUUID() + ".tmp");
        try {
            disk.copy(source, temporary, target);
        } finally {
            disk.delete(temporary);
        }
    }

    @Override
    public void download(String key, Path target) throws IOException {
        Path source = root.resolve(key);
        // A symbolic link could lead to the very file that is about to be pruned.
        refuseDataDirectory(source);
        Files.copy(source, target);
    }

    @Override
    public Path fetchFile(String key, Path target) {
        return root.resolve(key);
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
    public void close() {}

    @Override
    public String toString() {
        return root.toString();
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
