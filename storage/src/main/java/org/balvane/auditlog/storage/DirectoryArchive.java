package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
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
    public List<SegmentRange> list(int shard) throws IOException {
        Path directory = root.resolve(Archive.getPrefix(shard));
        return !Files.isDirectory(directory)
                ? List.of()
                : SegmentFiles.list(directory).stream()
                        .map(SegmentFile::range)
                        .filter(Objects::nonNull)
                        .toList();
    }

    @Override
    public void upload(int shard, SegmentRange range, Path source) throws IOException {
        Path target = root.resolve(Archive.getKey(shard, range));
        disk.createDirectories(Disk.getParent(target));
        Path temporary = target.resolveSibling(UUID.randomUUID() + ".tmp");
        try {
            disk.copy(source, temporary, target);
        } finally {
            disk.delete(temporary);
        }
    }

    @Override
    public void download(int shard, SegmentRange range, Path target) throws IOException {
        Path source = root.resolve(Archive.getKey(shard, range));
        // A symbolic link could lead to the very file that is about to be pruned.
        refuseDataDirectory(source);
        Files.copy(source, target);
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
