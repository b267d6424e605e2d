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

    /** A range is coded this much faster than it was written, which leaves time for its certificate. */
    private static final double MIN_SPEEDUP = 1.25;

    private final LogHistory history;
    private final RangeStore store;
    private final PeerSource peers;
    private final AssistedRepair assistedRepair;
    private Pacer pacer = new Pacer(BYTES_PER_SECOND);

    /** The state after the last range that was coded from the log. */
    private @Nullable LedgerState replayed;

    /** Holds the last block that was read from the log. */
    private byte[] blockBuffer = new byte[0];

    RangeCoder(LogHistory history, RangeStore store, PeerSource peers) {
        this.history = history;
        this.store = store;
        this.peers = peers;
        assistedRepair = new AssistedRepair(store, peers);
    }

    /** Replays and codes this node's blocks into the temporary file, which is then synced and read back. */
    Custody codeOwnCopy(RangeWriter.Target target, long firstHeight, long lastHeight, LedgerState newest)
            throws IOException, VerificationException, InterruptedException {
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
        pacer = new Pacer(chooseRate(state.getHeader(), headers, newest));
        try (RangeWriter writer = createWriter(target, RangeStart.of(state))) {
            for (long height = firstHeight; height <= lastHeight; height++) {
                Block block = readOwnBlock(height);
                writer.appendBlock(block);
                state = state.apply(block, Validation.TRUSTED);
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

    private static long chooseRate(BlockHeader parent, List<BlockHeader> headers, LedgerState newest) {
        HistoryPolicy policy = HistoryPolicy.find(newest.getConfigurations().getNewest());
        long endMillis = headers.getLast().summary().timeMillis();
        long durationMillis =
                Math.max(LedgerState.WINDOW_MILLIS, endMillis - parent.summary().timeMillis());
        // The first range has the log time 0 before it.
        boolean isOnTime = policy != null
                && parent.summary().timeMillis() > 0
                && !policy.isDue(
                        endMillis + durationMillis, newest.getHeader().summary().timeMillis());
        long byteCount = headers.stream().mapToLong(RangeBlocks::getCodedLength).sum();
        return Math.max(isOnTime ? MIN_BYTES_PER_SECOND : BYTES_PER_SECOND, (long)
                (MIN_SPEEDUP * byteCount * 1000 / durationMillis));
    }

    private Custody restoreFromPeers(RangeWriter.Target target, Custody custody, LedgerState newest)
            throws IOException, VerificationException, InterruptedException {
        pacer = new Pacer(BYTES_PER_SECOND);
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
        try (RangeWriter writer = createWriter(target, start)) {
            for (long height = custody.range().firstHeight();
                    height <= custody.range().lastHeight();
                    height++) {
                writer.appendBlock(pace(blocks.readBlock(custody, height, content)));
            }
            return readBack(writer.finish(headers.runs()));
        }
    }

    private LedgerState replayUpTo(long height, LedgerState newest) throws VerificationException, InterruptedException {
        LedgerState state = replayed;
        if (state == null || state.getHeader().height() != height) {
            int shard = newest.getHeader().origin().shard();
            Snapshot snapshot = history.readSegmentStart(height + 1).orElse(null);
            state = snapshot == null
                    ? LedgerState.createGenesis(newest.getConfigurations(), shard)
                    : LedgerState.restore(newest.getConfigurations(), shard, snapshot);
        }
        while (state.getHeader().height() < height) {
            state = state.apply(readOwnBlock(state.getHeader().height() + 1), Validation.TRUSTED);
        }
        return state;
    }

    private RangeWriter createWriter(RangeWriter.Target target, RangeStart start) throws IOException {
        return new RangeWriter(store.getDisk(), store.prepareTemporaryFile(), target, start);
    }

    private Custody readBack(Custody written) throws IOException, InterruptedException {
        if (!RangeFile.readBack(new RangeLocation.Local(store.getLayout().getTemporaryFile()), pacer::pace)
                .getCustody()
                .equals(written)) {
            throw new IOException("the fragment of " + written.range() + " reads back as another");
        }
        return written;
    }

    private Block readOwnBlock(long height) throws InterruptedException {
        return pace(history.readBlock(height, this::reserveBlockBuffer));
    }

    private byte[] reserveBlockBuffer(int length) {
        if (blockBuffer.length < length) {
            blockBuffer = new byte[length + length / 4];
        }
        return blockBuffer;
    }

    private Block pace(Block block) throws InterruptedException {
        pacer.pace(RangeBlocks.getCodedLength(block.header()));
        return block;
    }
}
