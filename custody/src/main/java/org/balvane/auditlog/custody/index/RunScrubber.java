package org.balvane.auditlog.custody.index;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.PageCache;
import org.jspecify.annotations.Nullable;

/** Reads the merged runs in a cycle, so that a damaged one is built again before a lookup needs it. Not thread-safe. */
final class RunScrubber {
    /** A pass drops the runs from the page cache, so a small index is not read all the time. */
    static final Duration MIN_PASS_INTERVAL = Duration.ofHours(1);

    /** About 1 MiB. */
    private static final int STEP_PAGE_COUNT = 400;

    private final RunStore store;
    private final LongSupplier nanoClock;
    private long passStartNanos;

    /** The run that is being read, and the tree of its pages so far. */
    private @Nullable RunFile current;

    private MerkleFrontier pageTree = MerkleFrontier.EMPTY;
    private long nextIndex;

    /** The first pass starts at a random entry below {@code treeSize}, so that a node that restarts often still reaches every run. */
    RunScrubber(RunStore store, LongSupplier nanoClock, long treeSize) {
        this.store = store;
        this.nanoClock = nanoClock;
        passStartNanos = nanoClock.getAsLong();
        nextIndex = ThreadLocalRandom.current().nextLong(treeSize + 1);
    }

    /** Checks the next pages, if a pass is due. Returns whether there were any. */
    boolean scrubNextPages() {
        if (nanoClock.getAsLong() - passStartNanos < MIN_PASS_INTERVAL.toNanos()) {
            return false;
        }
        RunFile file = current == null ? startNextRun() : current;
        current = null;
        if (file == null) {
            passStartNanos = nanoClock.getAsLong();
            nextIndex = 0;
            return false;
        }
        try {
            MerkleFrontier checked = store.queryFile(file, run -> run.checkPages(pageTree, STEP_PAGE_COUNT));
            current = checked.size() > pageTree.size() ? file : null;
            pageTree = checked;
        } catch (HistoryUnavailableException _) {
            // The store has dropped the run, or a merge has replaced it.
        }
        return true;
    }

    private @Nullable RunFile startNextRun() {
        for (RunFile file : store.listOutermost()) {
            if (file.id().level() > 0 && file.id().getEndIndex() > nextIndex) {
                nextIndex = file.id().getEndIndex();
                pageTree = MerkleFrontier.EMPTY;
                PageCache.dropPages(file.path());
                return file;
            }
        }
        return null;
    }
}
