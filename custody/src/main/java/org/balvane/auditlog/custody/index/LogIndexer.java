package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.Pacer;
import org.jspecify.annotations.Nullable;

/** Builds the missing runs of level 0 from the log, the newest first, as a node also fills its gaps. Not thread-safe. */
final class LogIndexer {
    static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** Five times the peak rate of a shard. */
    private static final int BYTES_PER_SECOND = 64 << 20;

    private final LogHistory history;
    private final RunStore store;
    private final LongSupplier nanoClock;
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);

    /** When the log last refused the entries of a run. */
    private final Map<RunId, Long> failureNanosByRun = new HashMap<>();

    /** A block can span many runs. */
    private @Nullable Block lastBlock;

    LogIndexer(LogHistory history, RunStore store, LongSupplier nanoClock) {
        this.history = history;
        this.store = store;
        this.nanoClock = nanoClock;
    }

    /** Returns false if no run after {@code expiredSize} can be built now. */
    boolean buildNextRun(long expiredSize) throws IOException, InterruptedException {
        failureNanosByRun.values().removeIf(nanos -> nanoClock.getAsLong() - nanos >= RETRY_DELAY.toNanos());
        List<RunFile> files = store.listOutermost();
        long gapEnd = RunId.findEnclosing(0, history.getTreeSize()).firstIndex();
        for (int position = files.size(); position >= 0; position--) {
            RunId previous = position == 0 ? null : files.get(position - 1).id();
            long gapStart = Math.max(expiredSize, previous == null ? 0 : previous.getEndIndex());
            if (gapEnd - gapStart >= RunId.MIN_ENTRY_COUNT && tryBuildRun(RunId.findEnclosing(0, gapEnd - 1))) {
                return true;
            }
            gapEnd = previous == null ? 0 : Math.min(gapEnd, previous.firstIndex());
        }
        lastBlock = null;
        return false;
    }

    private boolean tryBuildRun(RunId id) throws IOException, InterruptedException {
        if (failureNanosByRun.containsKey(id)) {
            return false;
        }
        RunBuilder builder = new RunBuilder(id);
        try {
            while (!builder.isFull()) {
                builder.addBlock(readBlockOf(builder.getNextIndex()));
            }
        } catch (HistoryUnavailableException _) {
            failureNanosByRun.put(id, nanoClock.getAsLong());
            return false;
        }
        store.addRun(id, builder::writeRun);
        return true;
    }

    private Block readBlockOf(long index) throws InterruptedException {
        Block block = lastBlock;
        if (block == null
                || index < block.getFirstIndex()
                || index >= block.header().treeSize()) {
            block = history.readBlockOfLeaf(index);
            lastBlock = block;
            pacer.pace(block.encodedPayload().length());
        }
        return block;
    }
}
