package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/**
 * A file that logrotate's {@code renamecopy} has renamed from NAME to NAME.tmp, to copy and then delete it. Only an open descriptor shows
 * that: afterwards, the directory is the same as after two rotations by renaming, whose equal records are different ones.
 *
 * @param changeMillis the time of the inode's last change, which is not before its deletion
 */
record RenamedOriginal(boolean isDeleted, long changeMillis) {
    private static final String TEMPORARY_SUFFIX = ".tmp";
    /** Linux appends this to the target of a descriptor's link. */
    private static final String DELETED_SUFFIX = " (deleted)";

    /** Returns null unless {@code original} was renamed so, and {@code copy} is younger and has a rotated form of NAME. */
    static @Nullable RenamedOriginal findRename(FollowedFile original, FileCursor copy) throws IOException {
        FileCursor cursor = original.getCursor();
        boolean hasTemporaryName = cursor.name.endsWith(TEMPORARY_SUFFIX);
        String name = hasTemporaryName
                ? cursor.name.substring(0, cursor.name.length() - TEMPORARY_SUFFIX.length())
                : cursor.name;
        if (!original.isOpen()
                || (original.isListed() && !hasTemporaryName)
                || cursor.inode == copy.inode
                || cursor.birthNanos > copy.birthNanos
                || !SourceDirectory.isDerivedName(copy.name, name)) {
            return null;
        }
        Path descriptor = original.openContent().findDescriptor();
        Path target = Files.readSymbolicLink(descriptor);
        boolean isDeleted = target.endsWith(name + TEMPORARY_SUFFIX + DELETED_SUFFIX);
        return isDeleted || target.endsWith(name + TEMPORARY_SUFFIX)
                ? new RenamedOriginal(isDeleted, ((FileTime) Files.getAttribute(descriptor, "unix:ctime")).toMillis())
                : null;
    }
}
