package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.format.index.SealHeader;
import org.jspecify.annotations.Nullable;

/** Builds one run of level 0 from its entries, in log order. Not thread-safe. */
final class RunBuilder {
    private final RunId id;
    private final GroupTable groups = new GroupTable();
    private final Map<EntryGroup.Kind, KindState> kinds = new HashMap<>();

    /** The group of each member's last entry, which its next one usually has too. */
    private final @Nullable GroupState[] lastStates = new GroupState[Limits.MAX_MEMBER_COUNT];

    /** Each is its prefix times the run's entry count, plus its offset. */
    private final long[] postings = new long[2 * RunId.MIN_ENTRY_COUNT];

    private int postingCount;
    private int entryCount;

    /** {@code sealStart} is the {@link SealHeader#sliceStart} of a sealed entry of the group, and null for plaintext. */
    private record GroupState(
            EntryClass entryClass, @Nullable Bytes sealStart, GroupTable.Tally tally, KindState kind) {
        boolean includes(Entry entry) {
            return sealStart != null
                    ? sealStart.length() > 0 && entry.data().startsWith(sealStart)
                    : !Entry.isSealed(entry.data()) && EntryClass.classifyRecord(entry) == entryClass;
        }
    }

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
            long endIndex = firstIndex + bundle.getEntries().size();
            while (!isFull() && getNextIndex() < endIndex) {
                addEntry(bundle.getProducer().member(), bundle.getEntries().get((int) (getNextIndex() - firstIndex)));
            }
            firstIndex = endIndex;
        }
    }

    private void addEntry(int member, Entry entry) {
        GroupState state = lastStates[member];
        if (state == null || !state.includes(entry)) {
            state = createState(member, entry);
            lastStates[member] = state;
        }
        long prefix = Postings.computePrefix(entry.key());
        state.tally().addEntries(prefix, 1, getNextIndex(), getNextIndex());
        addPosting(prefix);
        KindState kind = state.kind();
        if (kind.lastSlice != entryCount / Postings.SLICE_ENTRY_COUNT) {
            kind.lastSlice = entryCount / Postings.SLICE_ENTRY_COUNT;
            addPosting(kind.prefix);
        }
        entryCount++;
    }

    private GroupState createState(int member, Entry entry) {
        EntryGroup group = EntryGroup.classifyEntry(member, entry);
        return new GroupState(
                group.kind().entryClass(),
                group.kind().isSealed() ? SealHeader.sliceStart(entry.data()) : null,
                groups.getTally(group),
                kinds.computeIfAbsent(group.kind(), KindState::new));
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
