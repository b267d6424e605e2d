package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A segment file for a {@link SegmentReader}.
 *
 * @param range the content that the file name claims, or null if the segment is open
 * @param syncedLength an invalid record before this offset is damage, and one after it is a torn write
 */
public record SegmentFile(
        Path path, long firstHeight, @Nullable SegmentRange range, long syncedLength) {
    public static SegmentFile ofSealed(Path path, SegmentRange range) throws IOException {
        return new SegmentFile(path, range.firstHeight(), range, Files.size(path));
    }
}
