package org.balvane.auditlog.custody.index;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunHeader.Row;

/** Sums the rows of one run, in log order. A member's groups beyond the limits lose their key, and then all but their kind. */
final class GroupTable {
    /** Stated keys are usually too many to list. */
    private static final int MAX_STATED_KEY_COUNT = 3;

    private static final int MAX_SOURCE_KEY_COUNT = 32;

    /** Leaves a row for each kind. */
    private static final int MAX_DETAILED_ROW_COUNT = RunHeader.MAX_ROWS_PER_MEMBER - 16;

    private final Map<EntryGroup, Tally> tallies = new LinkedHashMap<>();
    private final int[] rowCountsByMember = new int[Limits.MAX_MEMBER_COUNT];

    /** The entries of the groups that differ only in their key. */
    final class Tally {
        private final EntryGroup group;
        private final int maxKeyCount;

        /** The first is that of any other key. */
        private final List<Counter> counters = new ArrayList<>(List.of(new Counter(EntryGroup.ANY_KEY)));

        private Tally(EntryGroup group) {
            this.group = group;
            EntryClass entryClass = group.kind().entryClass();
            maxKeyCount = entryClass == EntryClass.SOURCE_RECORD
                    ? MAX_SOURCE_KEY_COUNT
                    : entryClass == EntryClass.KEYED_RECORD ? MAX_STATED_KEY_COUNT : 0;
        }

        void addEntries(long keyPrefix, long entryCount, long firstIndex, long lastIndex) {
            Counter counter = selectCounter(keyPrefix);
            counter.entryCount += entryCount;
            counter.firstIndex = Math.min(counter.firstIndex, firstIndex);
            counter.lastIndex = Math.max(counter.lastIndex, lastIndex);
        }

        private Counter selectCounter(long keyPrefix) {
            for (int position = 0; position < counters.size(); position++) {
                if (counters.get(position).keyPrefix == keyPrefix) {
                    return counters.get(position);
                }
            }
            if (counters.size() > maxKeyCount || !tryReserveRow(group)) {
                return counters.getFirst();
            }
            counters.add(new Counter(keyPrefix));
            return counters.getLast();
        }
    }

    private static final class Counter {
        final long keyPrefix;
        long entryCount;
        long firstIndex = Long.MAX_VALUE;
        long lastIndex;

        Counter(long keyPrefix) {
            this.keyPrefix = keyPrefix;
        }
    }

    /** {@code group} has no key. */
    Tally getTally(EntryGroup group) {
        Tally tally = tallies.get(group);
        return tally != null
                ? tally
                : tallies.computeIfAbsent(
                        tryReserveRow(group) ? group : EntryGroup.createUnknown(group.kind()), Tally::new);
    }

    void addRow(Row row) {
        getTally(row.group().withKey(EntryGroup.ANY_KEY))
                .addEntries(row.group().keyPrefix(), row.entryCount(), row.firstIndex(), row.lastIndex());
    }

    List<Row> listRows() {
        List<Row> rows = new ArrayList<>();
        for (Tally tally : tallies.values()) {
            for (Counter counter : tally.counters) {
                if (counter.entryCount > 0) {
                    rows.add(new Row(
                            tally.group.withKey(counter.keyPrefix),
                            counter.entryCount,
                            counter.firstIndex,
                            counter.lastIndex));
                }
            }
        }
        return rows;
    }

    private boolean tryReserveRow(EntryGroup group) {
        int member = group.kind().member();
        boolean isFree = rowCountsByMember[member] < MAX_DETAILED_ROW_COUNT;
        rowCountsByMember[member] += isFree ? 1 : 0;
        return isFree;
    }
}
