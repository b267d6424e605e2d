package org.balvane.auditlog.format.json;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/**
 * A gateway's statement that it saves records without some of their routing keys, so that a lookup may miss them. A missing key
 * may belong to any shard, so each shard gets one. It is never sealed, and holds no input.
 */
public record UnkeyedNotice(int version, String auditlogNotice) {
    private static final Bytes KEY_PREFIX = Bytes.fromUtf8("auditlog:unkeyed:");
    private static final Pattern OBJECT_START = Pattern.compile("[\\s\\[]*+\\{\\s*+\"");
    private static final int MAX_START_BYTES = 256;

    public static boolean isNoticeKey(Bytes storedKey) {
        return storedKey.startsWith(KEY_PREFIX);
    }

    /** Returns whether {@code record} starts as a JSON object or an array of them does. */
    public static boolean startsAsJsonRecord(Bytes record) {
        return OBJECT_START
                .matcher(record.slice(0, Math.min(record.length(), MAX_START_BYTES))
                        .toUtf8())
                .lookingAt();
    }

    /** Returns whether {@code record} satisfies {@link #startsAsJsonRecord}, but is not one JSON value. */
    public static boolean isMalformedRecord(Bytes record) {
        if (!startsAsJsonRecord(record)) {
            return false;
        }
        try (JsonParser parser = JsonMapper.shared().createParser(record.array(), record.offset(), record.length())) {
            parser.nextToken();
            return parser.skipChildren().nextToken() != null;
        } catch (JacksonException _) {
            return true;
        }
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
