package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.balvane.auditlog.custody.BackgroundLoops;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;

/**
 * A node's index of routing keys, in runs that are merged in levels. It works beside the replica, never in it. Thread-safe. Its
 * queries block on the disk, and throw {@link HistoryUnavailableException} for a run that it lacks.
 */
public final class LookupIndex implements AutoCloseable {
    /** The merges above this level would keep the committed blocks waiting, so they have their own thread. */
    private static final int MAX_SHORT_MERGE_LEVEL = 1;

    /** An answer ends with the item that reaches this length. */
    private static final int TARGET_ANSWER_BYTES = 512 << 10;

    /** How often it looks for work while no new run is due. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    private final LogHistory history;
    private final LongSupplier nanoClock;
    private final RunStore store;

    private final RunMerger shortMerger;
    private final RunMerger longMerger;
    private final RunScrubber scrubber;
    private final LongSupplier expiredSize;
    private final BackgroundLoops loops = new BackgroundLoops();
    private final BlockFeed feed = new BlockFeed();

    private long deletionNanos;

    /** {@code expiredSize} supplies the index below which entries need no run. */
    public LookupIndex(Path dataDirectory, LogHistory history, LongSupplier expiredSize, LongSupplier nanoClock)
            throws IOException {
        this.expiredSize = expiredSize;
        this.history = history;
        this.nanoClock = nanoClock;
        deletionNanos = nanoClock.getAsLong();
        store = new RunStore(dataDirectory.resolve("lookup"), nanoClock);
        store.loadRuns(history.getTreeSize());

        shortMerger = new RunMerger(store);
        longMerger = new RunMerger(store);
        scrubber = new RunScrubber(store, nanoClock, history.getTreeSize());
    }

    /** Keeps the index up to date until it is closed, which must happen before the log is closed. */
    public void start(RunSource peers) {
        LogIndexer indexer = createIndexer(peers);
        loops.start("indexer", () -> {
            if (!runShortStep(indexer)) {
                feed.waitForWork(IDLE_INTERVAL);
            }
        });
        loops.start("index-merger", () -> {
            if (!runLongStep()) {
                var _ = scrubNextPages();
                Thread.sleep(IDLE_INTERVAL);
            }
        });
    }

    /** Takes newly committed {@code blocks}, which saves reading them from the log. It does not block. */
    public void offerBlocks(List<Block> blocks) {
        blocks.forEach(feed::offerBlock);
    }

    /** Returns the first of up to {@code maxCount} disjoint runs that overlap the indexes from {@code firstIndex} to before {@code endIndex}. */
    public List<RunHeader> listRuns(long firstIndex, long endIndex, int maxCount) {
        return collectAnswers(
                store.listOffered().stream()
                        .filter(file -> file.id().getEndIndex() > firstIndex
                                && file.id().firstIndex() < endIndex)
                        .limit(maxCount)
                        .toList(),
                file -> store.queryFile(file, RunFile::readHeader));
    }

    /** Returns the hash of each run's header, or zero if the node lacks it. It does not block. */
    public List<Hash> listHashes(List<RunId> ids) {
        return ids.stream()
                .map(store::findRun)
                .map(file -> file == null ? Hash.ZERO : file.headerHash())
                .toList();
    }

    /** Answers at least the first of {@code queries}. */
    public List<PostingProof> provePostings(List<PostingQuery> queries) {
        return collectAnswers(queries, query -> store.queryFile(getRun(query.run()), file -> file.prove(query)));
    }

    /** Returns the pages of a run from {@code firstPage} on, as many as a proof holds, if there is one. */
    public Optional<PostingProof> provePages(RunId id, long firstPage) {
        return store.queryFile(getRun(id), file -> file.provePages(firstPage));
    }

    @Override
    public void close() {
        loops.close();
    }

    LogIndexer createIndexer(RunSource peers) {
        return new LogIndexer(history, store, peers, nanoClock);
    }

    /** Returns false if there is nothing to do now. */
    boolean runShortStep(LogIndexer indexer) throws IOException, InterruptedException {
        for (Block block = feed.pollBlock(); block != null; block = feed.pollBlock()) {
            indexer.addBlock(block);
        }
        if (nanoClock.getAsLong() - deletionNanos >= IDLE_INTERVAL.toNanos()) {
            deletionNanos = nanoClock.getAsLong();
            store.deleteObsoleteRuns(expiredSize.getAsLong());
        }
        return shortMerger.mergeNextRun(1, MAX_SHORT_MERGE_LEVEL) || indexer.buildNextRun(expiredSize.getAsLong());
    }

    boolean runLongStep() throws IOException, InterruptedException {
        return longMerger.mergeNextRun(MAX_SHORT_MERGE_LEVEL + 1, RunId.MAX_LEVEL);
    }

    boolean scrubNextPages() {
        return scrubber.scrubNextPages();
    }

    private RunFile getRun(RunId id) {
        RunFile file = store.findRun(id);
        if (file == null) {
            throw new HistoryUnavailableException(HistoryUnavailableException.Reason.GAP, "this node lacks " + id);
        }
        return file;
    }

    private static <Q, A extends Encodable> List<A> collectAnswers(List<Q> queries, Function<Q, A> answerQuery) {
        List<A> answers = new ArrayList<>();
        for (int byteCount = 0; answers.size() < queries.size() && byteCount < TARGET_ANSWER_BYTES; ) {
            answers.add(answerQuery.apply(queries.get(answers.size())));
            byteCount += answers.getLast().encode().length();
        }
        return answers;
    }
}
