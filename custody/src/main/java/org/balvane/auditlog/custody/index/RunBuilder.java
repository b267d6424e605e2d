package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;

/** Builds one run of level 0 from its entries, in log order. Not thread-safe. */
final class RunBuilder {
    private final RunId id;
    private final GroupTable groups = new GroupTable();
    private final Set<EntryGroup.Kind> sliceKinds = new HashSet<>();
    private final Map<EntryGroup.Kind, Long> prefixesByKind = new HashMap<>();

    /** Each is its prefix times the run's entry count, plus its offset. */
    private final long[] postings = new long[2 * RunId.MIN_ENTRY_COUNT];

    private int postingCount;
    private int entryCount;

    RunBuilder(RunId id) {
        this.id = id;
    }

    long getNextIndex() {
        return id.firstIndex() + entryCount;
    }

    boolean isFull() {
        return entryCount == RunId.MIN_ENTRY_COUNT;
    }

    /** Adds the entries of {@code block} from {@link #getNextIndex} to the end of the run. */
    void addBlock(Block block) {
        long firstIndex = block.getFirstIndex();
        for (Bundle bundle : block.payload().bundles()) {
            long endIndex = firstIndex + bundle.getEntries().size();
            while (!isFull() && getNextIndex() < endIndex) {
                addEntry(bundle.getProducer().member(), bundle.getEntries().get((int) (getNextIndex() - firstIndex)));
            }
            firstIndex = endIndex;
        }
    }

    void addEntry(int member, Entry entry) {
        EntryGroup group = EntryGroup.classifyEntry(member, entry);
        groups.addRow(new RunHeader.Row(group, 1, getNextIndex(), getNextIndex()));
        addPosting(group.keyPrefix() == EntryGroup.ANY_KEY ? Postings.computePrefix(entry.key()) : group.keyPrefix());
        if (entryCount % Postings.SLICE_ENTRY_COUNT == 0) {
            sliceKinds.clear();
        }
        if (sliceKinds.add(group.kind())) {
            addPosting(prefixesByKind.computeIfAbsent(group.kind(), EntryGroup.Kind::computePrefix));
        }
        entryCount++;
    }

    RunHeader writeRun(Path path) throws IOException {
        Arrays.sort(postings, 0, postingCount);
        try (RunWriter writer = new RunWriter(path, id, postingCount)) {
            for (int position = 0; position < postingCount; position++) {
                writer.addPosting(
                        postings[position] / RunId.MIN_ENTRY_COUNT, (int) (postings[position] % RunId.MIN_ENTRY_COUNT));
            }
            return writer.finish(groups.listRows());
        }
    }

    private void addPosting(long prefix) {
        postings[postingCount++] = prefix * RunId.MIN_ENTRY_COUNT + entryCount;
    }
}
