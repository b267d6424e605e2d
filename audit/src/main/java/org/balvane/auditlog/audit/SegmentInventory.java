package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.balvane.auditlog.custody.CodedDirectory;
import org.balvane.auditlog.storage.ChangingTreeVisitor;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;

/** The segment files, prune markers and expiry records below some paths: any mix of data directories, archives and single segments. */
public final class SegmentInventory {
    private final List<Path> roots;
    private final List<SegmentFile> files = new ArrayList<>();
    private final List<Path> dataDirectories = new ArrayList<>();
    private final List<Path> storeDirectories = new ArrayList<>();
    private final Map<Path, Long> prunedHeightsByDirectory = new HashMap<>();
    private final Map<Path, Long> claimedHeightsByDirectory = new HashMap<>();
    private final List<Path> expiryRecords = new ArrayList<>();
    private long byteCount;

    private SegmentInventory(List<Path> roots) {
        this.roots = roots;
    }

    /** Throws {@link FileSystemException} if one of {@code paths} holds neither a segment nor a fragment store. */
    public static SegmentInventory scan(List<Path> paths) throws IOException {
        SegmentInventory inventory = new SegmentInventory(paths);
        for (Path path : paths) {
            int previousCount = inventory.files.size() + inventory.storeDirectories.size();
            inventory.addTree(path);
            if (inventory.files.size() + inventory.storeDirectories.size() == previousCount) {
                throw new FileSystemException(
                        path.toString(), null, "no segment found; expected a data directory or an archive");
            }
        }
        return inventory;
    }

    SegmentInventory scanAgain() throws IOException {
        return scan(roots);
    }

    public List<SegmentFile> getFiles() {
        return files;
    }

    List<Path> getExpiryRecords() {
        return expiryRecords;
    }

    public long getByteCount() {
        return byteCount;
    }

    List<Path> getDataDirectories() {
        return dataDirectories;
    }

    /** Returns the data directories, and the nodes' directories in fragment stores. */
    public List<Path> listFragmentDirectories() {
        return Stream.concat(dataDirectories.stream(), storeDirectories.stream())
                .toList();
    }

    /** Returns where the coded ranges of {@code directory} ended before its segments were listed. A running node adds later ones. */
    long getClaimedCodedHeight(Path directory) {
        return claimedHeightsByDirectory.getOrDefault(directory, 0L);
    }

    /** Returns the greatest height that a prune marker names in the data directory of {@code file}. Markers are not signed. */
    long getPrunedHeight(SegmentFile file) {
        return prunedHeightsByDirectory.entrySet().stream()
                .filter(entry -> file.path().startsWith(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
    }

    private void addTree(Path root) throws IOException {
        if (Files.notExists(root)) {
            throw new NoSuchFileException(root.toString());
        }
        Set<Path> nodeDirectories = new HashSet<>();
        new ChangingTreeVisitor() {
            @Override
            protected boolean enterDirectory(Path directory) throws IOException {
                if (nodeDirectories.contains(directory)) {
                    return false;
                }
                CodedDirectory coded = new CodedDirectory(directory);
                boolean isDataDirectory = SegmentFiles.isDataDirectory(directory);
                if (!isDataDirectory && !coded.isOfStore()) {
                    return true;
                }
                claimedHeightsByDirectory.put(directory, coded.exists() ? coded.findClaimedHeight() : 0);
                if (!isDataDirectory) {
                    storeDirectories.add(directory);
                    return true;
                }
                dataDirectories.add(directory);
                addFiles(directory);
                expiryRecords.addAll(SegmentFiles.listExpiryRecords(directory));
                SegmentFiles.listPruned(directory)
                        .forEach(range -> prunedHeightsByDirectory.merge(directory, range.lastHeight(), Math::max));
                // One file's name makes a directory a data directory, so that must not hide the segments in the rest of
                // it.
                nodeDirectories.addAll(SegmentFiles.listNodeDirectories(directory));
                return true;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                addFiles(file);
                if (Expiry.isRecord(file.toString())) {
                    expiryRecords.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        }.walkTree(root);
    }

    private void addFiles(Path path) throws IOException {
        for (SegmentFile file : SegmentFiles.list(path)) {
            files.add(file);
            byteCount += file.syncedLength();
        }
    }
}
