package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.Pacer;
import org.jspecify.annotations.Nullable;

/**
 * Builds runs from the blocks that the node commits. It adds the missing ones newest first, as a node also fills its gaps: from its
 * log, or else from other nodes. Not thread-safe.
 */
final class LogIndexer {
    static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** Five times the peak rate of a shard. */
    private static final int BYTES_PER_SECOND = 64 << 20;

    private final LogHistory history;
    private final RunStore store;
    private final RunSource peers;
    private final LongSupplier nanoClock;
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);

    /** When a run was last unavailable. */
    private final Map<RunId, Long> failureNanosByRun = new HashMap<>();

    /** A block can span many runs. */
    private @Nullable Block lastBlock;

    /** The run that the last committed block ended in. */
    private @Nullable RunBuilder head;

    LogIndexer(LogHistory history, RunStore store, RunSource peers, LongSupplier nanoClock) {
        this.peers = peers;
        this.history = history;
        this.store = store;
        this.nanoClock = nanoClock;
    }

    /** Adds the runs that a committed {@code block} completes, except one whose earlier entries were not passed here. */
    void addBlock(Block block) throws IOException, InterruptedException {
        long firstIndex = block.getFirstIndex();
        RunBuilder builder = head != null && head.getNextIndex() == firstIndex
                ? head
                : new RunBuilder(RunId.findEnclosing(0, firstIndex + RunId.MIN_ENTRY_COUNT - 1));
        head = null;
        for (builder.addBlock(block); builder.isFull(); builder.addBlock(block)) {
            if (store.findRun(builder.getId()) == null) {
                store.addRun(builder.getId(), true, builder::writeRun);
            }
            builder = new RunBuilder(new RunId(0, builder.getNextIndex()));
        }
        head = builder;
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
        // Reading coded entries downloads a hundred times as much as their run.
        boolean isAdded = tryReadLog(id, false) || tryFetchRun(id) || tryReadLog(id, true);
        if (!isAdded) {
            failureNanosByRun.put(id, nanoClock.getAsLong());
        }
        return isAdded;
    }

    private boolean tryReadLog(RunId id, boolean mayReadCoded) throws IOException, InterruptedException {
        RunBuilder builder = new RunBuilder(id);
        try {
            if (!mayReadCoded && history.isOnlyCoded(history.findHeightOfLeaf(id.firstIndex()))) {
                return false;
            }
            while (!builder.isFull()) {
                builder.addBlock(readBlockOf(builder.getNextIndex()));
            }
        } catch (HistoryUnavailableException _) {
            return false;
        }
        store.addRun(id, true, builder::writeRun);
        return true;
    }

    /** Fetches a run that contains {@code missing}. */
    private boolean tryFetchRun(RunId missing) throws IOException, InterruptedException {
        try {
            RunHeader header = peers.fetchHeader(missing.firstIndex());
            if (header.id().getEndIndex() > history.getTreeSize()) {
                return false;
            }
            store.addRun(header.id(), false, path -> copyRun(header, path));
            return true;
        } catch (HistoryUnavailableException _) {
            return false;
        }
    }

    private Hash copyRun(RunHeader header, Path path) throws IOException, InterruptedException {
        try (RunWriter writer = new RunWriter(path, header.id(), header.postingCount())) {
            for (long page = 0; page < header.getPageCount(); ) {
                Postings postings = new Postings(peers.fetchPages(header, page));
                for (int position = 0; position < postings.getCount(); position++) {
                    writer.addPosting(postings.getPrefix(position), postings.getOffset(position));
                }
                page += Postings.getPageCount(postings.getCount());
            }
            return writer.finish(header.rows());
        }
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
