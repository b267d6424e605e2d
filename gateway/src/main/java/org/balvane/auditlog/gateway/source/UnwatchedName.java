package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;

/**
 * A name in a directory that inotify cannot watch, because it is unreadable. Change times need no read permission, and a rename sets
 * both that of the directory and that of the renamed inode.
 */
record UnwatchedName(FileTime parentChangeTime, FileTime changeTime) {
    /** Returns nothing if the name is missing or inaccessible, which the scan reports. */
    static Optional<UnwatchedName> readTimes(Path parent, Path name) {
        try {
            return Optional.of(new UnwatchedName((FileTime) Files.getAttribute(parent, "unix:ctime"), (FileTime)
                    Files.getAttribute(parent.resolve(name), "unix:ctime", LinkOption.NOFOLLOW_LINKS)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    boolean mayBeRenamedSince(UnwatchedName earlier) {
        return !parentChangeTime.equals(earlier.parentChangeTime) && !changeTime.equals(earlier.changeTime);
    }
}
