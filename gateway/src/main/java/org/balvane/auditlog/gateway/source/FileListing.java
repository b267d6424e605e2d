package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;

/**
 * A regular file as its directory showed it.
 *
 * @param birthNanos 0 if the file system keeps no creation times
 * @param changeNanos the time of the inode's last change, which a writer cannot set
 * @param isSelected whether the name alone makes it a file of the source
 */
record FileListing(
        Path path,
        Identity identity,
        long birthNanos,
        long changeNanos,
        FileTime modifiedTime,
        long size,
        boolean isSelected) {
    static final Comparator<FileListing> OLDEST_FIRST = Comparator.comparing(FileListing::modifiedTime)
            .thenComparingLong(FileListing::birthNanos)
            .thenComparing(FileListing::path);

    /** Unique among existing and open files. A device number can change at a reboot, so it is never stored. */
    record Identity(long device, long inode) {
        static Identity read(Path path) throws IOException {
            return fromAttributes(Files.readAttributes(path, "unix:dev,ino"));
        }

        static Identity fromAttributes(Map<String, Object> attributes) {
            return new Identity((Long) Objects.requireNonNull(attributes.get("dev")), (Long)
                    Objects.requireNonNull(attributes.get("ino")));
        }
    }

    String getName() {
        return String.valueOf(path.getFileName());
    }
}
