package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.Pacer;
import org.jspecify.annotations.Nullable;

/** Writes this node's file of a range, from its own copy of the log or from other members' fragments. Not thread-safe. */
final class RangeCoder {
    /** For repairs and backlogs: over twice the peak rate of a shard. */
    private static final int BYTES_PER_SECOND = 32 << 20;

    /** For a range that is coded on time. All members code it at once, so a burst would delay a quorum. */
    private static final int MIN_BYTES_PER_SECOND = 8 << 20;

    /** A range is coded in this share of the time in which it was written, which leaves the rest for its certificate. */
    private static final double CODING_SHARE = 0.8;

    private final LogHistory history;
    private final RangeStore store;
    private final PeerSource peers;
    private final AssistedRepair assistedRepair;
    private Pacer pacer = new Pacer(BYTES_PER_SECOND);
    private long workStartNanos;

    /** The state after the last range that was coded from the log. */
    private @Nullable LedgerState replayed;

    /** Holds the last block that was read from the log. */
    private byte[] blockBuffer = new byte[0];

    RangeCoder(LogHistory history, RangeStore store, PeerSource peers) {
        this.history = history.createUncachedView();
        this.store = store;
        this.peers = peers;
        assistedRepair = new AssistedRepair(store, peers);
    }

    /** Codes this node's blocks into the temporary file, which is then synced and read back. */
    Custody codeOwnCopy(RangeWriter.Target target, long firstHeight, long lastHeight, LedgerState newest)
            throws IOException, VerificationException, InterruptedException {
        setRate(BYTES_PER_SECOND);
        LedgerState state = replayUpTo(firstHeight - 1, newest);
        List<CertifiedRange> runs = new ArrayList<>();
        for (long height = firstHeight;
                height <= lastHeight;
                height = runs.getLast().last().header().height() + 1) {
            runs.add(history.readHeaders(
                    height, (int) Math.min(LogHistory.TARGET_RANGE_BLOCK_COUNT, lastHeight - height + 1)));
        }
        List<BlockHeader> headers = runs.stream()
                .flatMap(run -> run.getHeaders().stream())
                .limit(lastHeight - firstHeight + 1)
                .toList();
        setRate(chooseRate(state.getHeader(), headers, newest));
        RangeStart start = RangeStart.of(state);
        // The next range starts with the state after this one, so only the blocks of the last segment need a replay.
        state = skipToSegmentStart(state, lastHeight, newest);
        try (RangeWriter writer = createWriter(target, start, headers.getLast().treeSize())) {
            for (long height = firstHeight; height <= lastHeight; height++) {
                Block block = readOwnBlock(height);
                writer.appendBlock(block);
                if (height > state.getHeader().height()) {
                    state = state.apply(block, Validation.TRUSTED);
                }
            }
            Custody custody = readBack(writer.finish(runs));
            replayed = state;
            return custody;
        }
    }

    /** Writes the temporary file for the certified {@code custody}. */
    void restoreFragment(Custody custody, LedgerState newest)
            throws IOException, VerificationException, InterruptedException {
        RangeDescriptor range = custody.range();
        RangeWriter.Target target = new RangeWriter.Target(
                range.number(),
                custody.epoch(),
                custody.code(),
                store.getFragments().getIndexes(custody.code()));
        Custody restored;
        try {
            restored = codeOwnCopy(target, range.firstHeight(), range.lastHeight(), newest);
        } catch (HistoryUnavailableException | VerificationException _) {
            restored = restoreFromPeers(target, custody, newest);
        }
        if (!restored.equals(custody)) {
            throw new VerificationException("coding " + range + " gives " + restored + "; expected " + custody);
        }
    }

    /** Returns the lowest rate that finishes a range before the next one is due, up to the rate of a backlog. */
    static long chooseRate(long byteCount, long durationMillis, long lateMillis) {
        long codingMillis = (long) (durationMillis * CODING_SHARE);
        return Math.clamp(
                byteCount * 1000 / Math.max(1, codingMillis - lateMillis),
                lateMillis < codingMillis ? MIN_BYTES_PER_SECOND : BYTES_PER_SECOND,
                Math.max(BYTES_PER_SECOND, byteCount * 1000 / codingMillis));
    }

    private static long chooseRate(BlockHeader parent, List<BlockHeader> headers, LedgerState newest) {
        HistoryPolicy policy = HistoryPolicy.find(newest.getConfigurations().getNewest());
        long startMillis = parent.summary().timeMillis();
        long endMillis = headers.getLast().summary().timeMillis();
        long durationMillis = Math.max(LedgerState.WINDOW_MILLIS, endMillis - startMillis);
        // The first range has the log time 0 before it.
        long lateMillis = policy == null || startMillis == 0
                ? durationMillis
                : Math.max(0, newest.getHeader().summary().timeMillis() - endMillis - policy.fullCopyMillis());
        return chooseRate(
                headers.stream().mapToLong(RangeBlocks::getCodedLength).sum(), durationMillis, lateMillis);
    }

    private Custody restoreFromPeers(RangeWriter.Target target, Custody custody, LedgerState newest)
            throws IOException, VerificationException, InterruptedException {
        setRate(BYTES_PER_SECOND);
        RangeHeaders headers = peers.fetchHeaders(custody.range(), newest);
        if (assistedRepair.tryWriteFile(
                custody,
                store.getFragments().getIndexes(custody.code()),
                headers,
                newest.getConfigurations().getNewest())) {
            return readBack(custody);
        }
        Custody restored = codeFragments(target, custody, headers);
        if (restored.equals(custody)) {
            assistedRepair.excludeLiars(
                    RangeFile.open(store.getLayout().getTemporaryFile()).summary());
        }
        return restored;
    }

    private Custody codeFragments(RangeWriter.Target target, Custody custody, RangeHeaders headers)
            throws IOException, VerificationException, InterruptedException {
        // A cache of its own keeps a repair from evicting what clients read.
        ContentReader content = new ContentReader(peers, Thread::startVirtualThread);
        RangeStart start = content.readStart(custody);
        RangeBlocks blocks = new RangeBlocks(custody, headers, start);
        try (RangeWriter writer = createWriter(target, start, custody.range().endIndex())) {
            for (long height = custody.range().firstHeight();
                    height <= custody.range().lastHeight();
                    height++) {
                writer.appendBlock(blocks.readBlock(custody, height, content));
            }
            return readBack(writer.finish(headers.runs()));
        }
    }

    private LedgerState replayUpTo(long height, LedgerState newest) throws VerificationException, InterruptedException {
        LedgerState state = replayed;
        if (state == null || state.getHeader().height() != height) {
            state = skipToSegmentStart(
                    LedgerState.createGenesis(newest.getConfigurations(), getShard(newest)), height + 1, newest);
        }
        while (state.getHeader().height() < height) {
            Block block = readOwnBlock(state.getHeader().height() + 1);
            state = state.apply(block, Validation.TRUSTED);
            pace(RangeBlocks.getCodedLength(block.header()));
        }
        return state;
    }

    /** Returns the verified state before the segment that holds {@code height}, unless {@code state} is as new. */
    private LedgerState skipToSegmentStart(LedgerState state, long height, LedgerState newest)
            throws VerificationException {
        Snapshot snapshot = history.readSegmentStart(height).orElse(null);
        return snapshot == null
                        || snapshot.header().height() <= state.getHeader().height()
                ? state
                : LedgerState.restore(newest.getConfigurations(), getShard(newest), snapshot);
    }

    private static int getShard(LedgerState state) {
        return state.getHeader().origin().shard();
    }

    private RangeWriter createWriter(RangeWriter.Target target, RangeStart start, long endIndex)
            throws IOException, InterruptedException {
        int entryCount = Math.toIntExact(endIndex - start.frontier().size());
        return new RangeWriter(store.getDisk(), store.prepareTemporaryFile(), target, start, entryCount, this::pace);
    }

    private Custody readBack(Custody written) throws IOException, InterruptedException {
        if (!RangeFile.readBack(new RangeLocation.Local(store.getLayout().getTemporaryFile()), this::pace)
                .getCustody()
                .equals(written)) {
            throw new IOException("the fragment of " + written.range() + " reads back as another");
        }
        return written;
    }

    private Block readOwnBlock(long height) {
        return history.readBlock(height, this::reserveBlockBuffer);
    }

    private byte[] reserveBlockBuffer(int length) {
        if (blockBuffer.length < length) {
            blockBuffer = new byte[length + length / 4];
        }
        return blockBuffer;
    }

    private void setRate(long bytesPerSecond) {
        pacer = new Pacer(bytesPerSecond);
        workStartNanos = System.nanoTime();
    }

    /** The work since the last call counts as part of the delay, so a slow processor or disk does not lower the rate. */
    private void pace(int byteCount) throws InterruptedException {
        pacer.pace(byteCount, workStartNanos);
        workStartNanos = System.nanoTime();
    }
}
