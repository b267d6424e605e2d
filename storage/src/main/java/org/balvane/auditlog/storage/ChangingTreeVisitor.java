package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Visits a tree of segments while other processes rename and delete its files. */
public abstract class ChangingTreeVisitor extends SimpleFileVisitor<Path> {
    private @Nullable Path root;
    /**
     * Returns whether a directory holds files that are no part of the log: those of a lost branch, or the deleted ones that file servers show
     * under names like .snapshot, ~snapshot and #recycle.
     */
    static boolean isReservedDirectory(Path directory) {
        String name = String.valueOf(directory.getFileName());
        return ".~#@$".indexOf(name.charAt(0)) >= 0 || name.equals(LostBranchFiles.DIRECTORY_NAME);
    }

    /** Follows symbolic links, and skips the reserved directories below {@code root}. A missing {@code root} is empty. */
    public final void walkTree(Path root) throws IOException {
        this.root = root;
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, this);
    }

    /** Returns whether to visit the content of {@code directory}. */
    protected boolean enterDirectory(Path directory) throws IOException {
        return true;
    }

    @Override
    public final FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) throws IOException {
        return (directory.equals(root) || !isReservedDirectory(directory)) && enterDirectory(directory)
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
    }

    @Override
    public final FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
        // Only root can read the lost+found directory of a volume.
        if (failure instanceof NoSuchFileException
                || (failure instanceof AccessDeniedException
                        && (file.endsWith("lost+found") || (!file.equals(root) && isReservedDirectory(file))))) {
            return FileVisitResult.CONTINUE;
        }
        throw failure;
    }
}
