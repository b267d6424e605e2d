package org.balvane.auditlog.format.json;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;

/**
 * A gateway's statement that it saves records without some of their routing keys, so that a lookup may miss them. A missing key
 * may belong to any shard, so each shard gets one. It is never sealed, and holds no input.
 */
public record UnkeyedNotice(int version, String auditlogNotice) {
    private static final Bytes KEY_PREFIX = Bytes.fromUtf8("auditlog:unkeyed:");

    public static boolean isNoticeKey(Bytes storedKey) {
        return storedKey.startsWith(KEY_PREFIX);
    }

    /** Returns one entry for each shard. */
    public static List<Entry> createEntries(int shardCount) {
        Bytes data = Bytes.wrap(Json.formatLine(new UnkeyedNotice(Domain.FORMAT_VERSION, "unkeyed")));
        Map<Integer, Entry> entriesByShard = new TreeMap<>();
        for (int number = 0; entriesByShard.size() < shardCount; number++) {
            Bytes key = Bytes.fromUtf8(KEY_PREFIX.toUtf8() + number);
            entriesByShard.putIfAbsent(Entry.computeShard(key, shardCount), new Entry(key, data));
        }
        return List.copyOf(entriesByShard.values());
    }
}
