package org.balvane.auditlog.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.json.Json;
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

    private static final String MEMBERS_SUFFIX = ".members";

    private final Archive archive;
    private final String key;

    record Members(Map<String, Long> heightsByMember) {}

    private DeletionLock(Archive archive, String key) {
        this.archive = archive;
        this.key = key;
    }

    /**
     * Locks the segments up to {@code lastHeight}.
     *
     * @param heightsByMember for the members that the caller has listed, the height up to which it may delete their copies. The lock does
     *     not block their later segments, so a killed process blocks only a member that registers afterwards
     */
    public static DeletionLock acquire(Archive archive, int shard, long lastHeight, Map<String, Long> heightsByMember)
            throws IOException {
        String key = getPrefix(shard) + lastHeight + "." + UUID.randomUUID() + ".lock";
        archive.writeFile(
                key + MEMBERS_SUFFIX, Json.format(new Members(heightsByMember)).getBytes(StandardCharsets.UTF_8));
        archive.writeFile(key, new byte[0]);
        return new DeletionLock(archive, key);
    }

    /** Returns the key of a lock that is held on the copy that {@code memberName} has of the segment of {@code range}. */
    public static Optional<String> findHeld(Archive archive, int shard, SegmentRange range, String memberName)
            throws IOException {
        List<Archive.StoredFile> files = archive.listFiles(getPrefix(shard));
        for (Archive.StoredFile file : files) {
            Matcher name = KEY.matcher(file.key());
            if (file.size() == 0 && name.matches() && Long.parseLong(name.group(1)) >= range.lastHeight()) {
                String membersKey = file.key() + MEMBERS_SUFFIX;
                Members members = files.stream().anyMatch(other -> other.key().equals(membersKey))
                        ? archive.useFile(membersKey, path -> Json.read(path, Members.class))
                        : new Members(Map.of());
                if (members.heightsByMember().getOrDefault(memberName, Long.MAX_VALUE) >= range.lastHeight()) {
                    return Optional.of(file.key());
                }
            }
        }
        return Optional.empty();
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
