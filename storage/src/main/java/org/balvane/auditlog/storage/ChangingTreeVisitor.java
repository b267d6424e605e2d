package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.util.Set;

/** Visits a tree of segments while other processes rename and delete its files. */
public abstract class ChangingTreeVisitor extends SimpleFileVisitor<Path> {
    /** Follows symbolic links. A missing {@code root} is empty. */
    public final void walkTree(Path root) throws IOException {
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, this);
    }

    @Override
    public final FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
        // Only root can read the lost+found directory of a volume.
        if (failure instanceof NoSuchFileException
                || (failure instanceof AccessDeniedException && file.endsWith("lost+found"))) {
            return FileVisitResult.CONTINUE;
        }
        throw failure;
    }
}
