package org.balvane.auditlog.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.SegmentRange;

/**
 * The name of the segment of one shard that was scrubbed last. Scrubbing goes from newer segments to older ones and then wraps
 * around, so a pass ends although the archive grows.
 */
public final class ScrubCursor {
    private static final int MAX_NAME_BYTES = 256;
    private static final Comparator<SegmentRange> NEWEST_FIRST = Comparator.comparingLong(SegmentRange::firstHeight)
            .thenComparingLong(SegmentRange::lastHeight)
            .reversed();

    private final Archive archive;
    private final String prefix;
    private final String key;

    public ScrubCursor(Archive archive, int shard) {
        this.archive = archive;
        prefix = Archive.getPrefix(shard) + "scrub/";
        key = prefix + "cursor";
    }

    /** Returns {@code ranges} in the order in which they are due. Without a readable cursor, the newest is first. */
    public List<SegmentRange> sortByDueTime(Collection<SegmentRange> ranges) throws IOException {
        SegmentRange last = readName().map(SegmentRange::parse).orElse(SegmentRange.EMPTY);
        return ranges.stream()
                .sorted(Comparator.comparing((SegmentRange range) -> NEWEST_FIRST.compare(range, last) <= 0)
                        .thenComparing(NEWEST_FIRST))
                .toList();
    }

    public void store(SegmentRange lastScrubbed) throws IOException {
        archive.writeFile(key, lastScrubbed.getFileName("segment").getBytes(StandardCharsets.UTF_8));
    }

    private Optional<String> readName() throws IOException {
        if (archive.listFiles(prefix).stream().noneMatch(file -> file.key().equals(key))) {
            return Optional.empty();
        }
        try (InputStream content = archive.openStream(key)) {
            return Optional.of(new String(content.readNBytes(MAX_NAME_BYTES), StandardCharsets.UTF_8));
        } catch (ColdStorageException | AccessDeniedException _) {
            return Optional.empty();
        }
    }
}
