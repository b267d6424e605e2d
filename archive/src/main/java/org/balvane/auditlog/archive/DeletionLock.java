package org.balvane.auditlog.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.SegmentRange;

/**
 * An empty file in an archive, which says that a process may be deleting a shard's segments up to a height.
 *
 * <p>An expiry acquires the lock and then lists the archive's members. A prune registers its member and then looks for locks. So the
 * expiry sees the member or the prune sees the lock, however long either is paused. For that reason a lock has no timeout.
 */
public final class DeletionLock implements Closeable {
    private static final Pattern KEY = Pattern.compile(".*/([0-9]{1,18})\\.[0-9a-f-]{36}\\.lock");

    private final Archive archive;
    private final String key;

    private DeletionLock(Archive archive, String key) {
        this.archive = archive;
        this.key = key;
    }

    public static DeletionLock acquire(Archive archive, int shard, long lastHeight) throws IOException {
        String key = getPrefix(shard) + lastHeight + "." + UUID.randomUUID() + ".lock";
        archive.writeFile(key, new byte[0]);
        return new DeletionLock(archive, key);
    }

    /** Returns the key of a lock that is held on the segment of {@code range}. */
    public static Optional<String> findHeld(Archive archive, int shard, SegmentRange range) throws IOException {
        return archive.listFiles(getPrefix(shard)).stream()
                .filter(file -> {
                    Matcher name = KEY.matcher(file.key());
                    return file.size() == 0 && name.matches() && Long.parseLong(name.group(1)) >= range.lastHeight();
                })
                .map(Archive.StoredFile::key)
                .findFirst();
    }

    /** Releases the lock by filling its file, since a bucket's retention period may forbid deleting a new object. */
    @Override
    public void close() throws IOException {
        archive.writeFile(key, "released\n".getBytes(StandardCharsets.UTF_8));
    }

    private static String getPrefix(int shard) {
        return Archive.getPrefix(shard) + "deletions/";
    }
}
