package org.balvane.auditlog.custody.index;

import java.util.HashMap;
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
    private static final int MAX_STATED_KEY_COUNT = 8;

    private static final int MAX_SOURCE_KEY_COUNT = 32;

    /** Leaves a row for each kind. */
    private static final int MAX_DETAILED_ROW_COUNT = RunHeader.MAX_ROWS_PER_MEMBER - 16;

    private final Map<EntryGroup, Row> rows = new LinkedHashMap<>();
    private final Map<EntryGroup.Kind, Integer> keyCounts = new HashMap<>();
    private final int[] rowCountsByMember = new int[Limits.MAX_MEMBER_COUNT];

    void addRow(Row row) {
        EntryGroup group = selectGroup(row.group());
        rows.merge(group, new Row(group, row.entryCount(), row.firstIndex(), row.lastIndex()), Row::add);
    }

    List<Row> listRows() {
        return List.copyOf(rows.values());
    }

    private EntryGroup selectGroup(EntryGroup group) {
        if (rows.containsKey(group)) {
            return group;
        }
        EntryGroup.Kind kind = group.kind();
        if (group.keyPrefix() != EntryGroup.ANY_KEY) {
            int maxKeyCount =
                    kind.entryClass() == EntryClass.SOURCE_RECORD ? MAX_SOURCE_KEY_COUNT : MAX_STATED_KEY_COUNT;
            if (keyCounts.getOrDefault(kind, 0) == maxKeyCount) {
                return selectGroup(group.withoutKey());
            }
            keyCounts.merge(kind, 1, Integer::sum);
        }
        if (rowCountsByMember[kind.member()] == MAX_DETAILED_ROW_COUNT) {
            return EntryGroup.createUnknown(kind);
        }
        rowCountsByMember[kind.member()]++;
        return group;
    }
}
