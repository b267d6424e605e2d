package org.balvane.auditlog.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.Json;

/** The gap entries of verified blocks, in bounded memory. Merging is order-independent and idempotent. */
final class GapEntries {
    /** Per member and cause, so that many gaps of one kind displace no gap of another. */
    static final int MAX_LISTED_COUNT = 1000;

    private record Group(int member, String cause) {}

    /** The newest descriptions by index, with one more than is listed, to show that there are earlier ones. */
    private final Map<Group, NavigableMap<Long, String>> groups = new LinkedHashMap<>();

    void addBlock(Block block) {
        long index = block.getFirstIndex();
        for (Bundle bundle : block.payload().bundles()) {
            for (Entry entry : bundle.getEntries()) {
                if (entry.key().equals(GapNotice.KEY)) {
                    addEntry(bundle.getProducer(), index, entry);
                }
                index++;
            }
        }
    }

    void merge(GapEntries other) {
        other.groups.forEach((group, gaps) -> gaps.forEach((index, text) -> addDescription(group, index, text)));
    }

    /** Returns one line per gap entry, by index. */
    List<String> describeGaps(int shard) {
        NavigableMap<Long, String> descriptions = new TreeMap<>();
        groups.forEach((group, gaps) -> {
            descriptions.putAll(gaps);
            if (gaps.size() > MAX_LISTED_COUNT) {
                descriptions.put(
                        gaps.firstKey(),
                        "member " + group.member() + ": " + group.cause()
                                + ": this and any earlier gaps of this member and cause are not listed");
            }
        });
        List<String> lines = new ArrayList<>();
        descriptions.forEach((index, text) -> lines.add("shard " + shard + ", index " + index + ": gap of " + text));
        return lines;
    }

    private void addEntry(ProducerId producer, long index, Entry entry) {
        String prefix = "member " + producer.member() + ", producer " + producer;
        try {
            GapNotice notice = Json.parse(entry.data(), GapNotice.class);
            addDescription(new Group(producer.member(), notice.cause().getLabel()), index, prefix + ", " + notice);
        } catch (FormatException _) {
            addDescription(new Group(producer.member(), "unknown"), index, prefix + ": the content is unreadable");
        }
    }

    private void addDescription(Group group, long index, String description) {
        NavigableMap<Long, String> gaps = groups.computeIfAbsent(group, _ -> new TreeMap<>());
        gaps.put(index, description);
        if (gaps.size() > MAX_LISTED_COUNT + 1) {
            gaps.pollFirstEntry();
        }
    }
}
