package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.storage.Pacer;

/** Merges 16 sibling runs into their parent. Not thread-safe. */
final class RunMerger {
    /** Over 50 times what the peak rate of a shard needs for all levels. */
    private static final int BYTES_PER_SECOND = 48 << 20;

    private static final int PACED_POSTING_COUNT = 4096;

    private final RunStore store;
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);

    RunMerger(RunStore store) {
        this.store = store;
    }

    /** Does the lowest merge from {@code minLevel} to {@code maxLevel} whose children exist, and returns false if there is none. */
    boolean mergeNextRun(int minLevel, int maxLevel) throws IOException, InterruptedException {
        List<RunFile> children = store.findSiblings(minLevel - 1, maxLevel - 1);
        if (children.isEmpty()) {
            return false;
        }
        RunId id = new RunId(
                children.getFirst().id().level() + 1, children.getFirst().id().firstIndex());
        List<RunReader> readers = new ArrayList<>();
        try {
            for (RunFile child : children) {
                readers.add(store.queryFile(child, RunReader::new));
            }
            store.addRun(id, true, path -> writeRun(path, id, readers));
        } finally {
            for (RunReader reader : readers) {
                reader.close();
            }
        }
        return true;
    }

    private Hash writeRun(Path path, RunId id, List<RunReader> readers) throws IOException, InterruptedException {
        GroupTable groups = new GroupTable();
        long postingCount = 0;
        long[] tree = new long[2 * RunId.CHILD_COUNT];
        for (int child = 0; child < RunId.CHILD_COUNT; child++) {
            RunHeader header = readers.get(child).getHeader();
            header.rows().forEach(groups::addRow);
            postingCount += header.postingCount();
            advanceChild(tree, child, readers.get(child));
        }
        try (RunWriter writer = new RunWriter(path, id, postingCount)) {
            for (long count = 1; count <= postingCount; count++) {
                int child = (int) (tree[1] % RunId.CHILD_COUNT);
                RunReader reader = readers.get(child);
                writer.addPosting(
                        tree[1] / RunId.CHILD_COUNT,
                        child * (id.getEntryCount() / RunId.CHILD_COUNT) + reader.getOffset());
                advanceChild(tree, child, reader);
                if (count % PACED_POSTING_COUNT == 0) {
                    pacer.pace((long) PACED_POSTING_COUNT * Postings.POSTING_BYTES);
                }
            }
            return writer.finish(groups.listRows());
        }
    }

    /**
     * Reads the next posting of {@code child} into a tournament {@code tree}, whose root at index 1 is the least leaf. A leaf is a
     * prefix times the child count, plus the child: of equal prefixes the first child has the lowest offset.
     */
    private void advanceChild(long[] tree, int child, RunReader reader) {
        long least = reader.advanceInBuffer() || store.queryFile(reader.getFile(), _ -> reader.readNextPages())
                ? reader.getPrefix() * RunId.CHILD_COUNT + child
                : Long.MAX_VALUE;
        for (int node = RunId.CHILD_COUNT + child; node > 0; node >>= 1) {
            tree[node] = least;
            least = Math.min(least, tree[node ^ 1]);
        }
    }
}
