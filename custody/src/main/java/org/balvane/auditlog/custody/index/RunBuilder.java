package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.IndexTerms;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunId;

/** Builds one run of level 0 from its entries, in log order. Not thread-safe. */
final class RunBuilder {
    private final RunId id;
    private final GroupTable groups = new GroupTable();
    private final Map<EntryGroup.Kind, KindState> kinds = new HashMap<>();

    /** Each is its prefix times the run's entry count, plus its offset. */
    private final long[] postings = new long[2 * RunId.MIN_ENTRY_COUNT];

    private int postingCount;
    private int entryCount;

    private record GroupState(GroupTable.Tally tally, KindState kind) {}

    private static final class KindState {
        final long prefix;
        int lastSlice = -1;

        KindState(EntryGroup.Kind kind) {
            prefix = kind.computePrefix();
        }
    }

    RunBuilder(RunId id) {
        this.id = id;
    }

    RunId getId() {
        return id;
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
            int entryIndex = (int)
                    Math.min(getNextIndex() - firstIndex, bundle.getEntries().size());
            if (!isFull() && entryIndex < bundle.getEntries().size()) {
                addBundle(bundle, entryIndex);
            }
            firstIndex += bundle.getEntries().size();
        }
    }

    private void addBundle(Bundle bundle, int firstEntryIndex) {
        int member = bundle.getProducer().member();
        IndexTerms terms = bundle.getIndexTerms();
        GroupState state = null;
        EntryClass previousClass = null;
        for (int index = firstEntryIndex; index < bundle.getEntries().size() && !isFull(); index++) {
            EntryClass plaintextClass = terms.findPlaintextClass(index);
            if (state == null
                    || (plaintextClass == null ? !terms.repeatsSeal(index) : plaintextClass != previousClass)) {
                EntryGroup group = plaintextClass == null
                        ? EntryGroup.classifyEntry(member, bundle.getEntries().get(index))
                        : EntryGroup.createUnknown(new EntryGroup.Kind(member, false, plaintextClass));
                state = new GroupState(groups.getTally(group), kinds.computeIfAbsent(group.kind(), KindState::new));
            }
            previousClass = plaintextClass;
            addEntry(Postings.toPrefix(terms.getKeyHash(index)), state);
        }
    }

    private void addEntry(long prefix, GroupState state) {
        state.tally().addEntries(prefix, 1, getNextIndex(), getNextIndex());
        addPosting(prefix);
        KindState kind = state.kind();
        if (kind.lastSlice != entryCount / Postings.SLICE_ENTRY_COUNT) {
            kind.lastSlice = entryCount / Postings.SLICE_ENTRY_COUNT;
            addPosting(kind.prefix);
        }
        entryCount++;
    }

    Hash writeRun(Path path) throws IOException {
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
