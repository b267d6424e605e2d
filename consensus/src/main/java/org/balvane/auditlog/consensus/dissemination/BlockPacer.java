package org.balvane.auditlog.consensus.dissemination;

import java.util.function.IntUnaryOperator;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.progress.VoteLossMonitor;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/** Decides when the leader cuts a block, how large it may be, and how it is coded. */
public final class BlockPacer {
    public static final long MAX_WINDOW_BYTES = 24 * 1024 * 1024;
    public static final long IDLE_INTERVAL_MILLIS = 250;

    public static final long MIN_WINDOW_BYTES = 3 * 1024 * 1024;
    private static final int MAX_WINDOW_BLOCKS = 32;

    /** Leaves room below the payload limit for records and for the bundle that crosses this size. */
    private static final long MAX_BLOCK_BYTES = Limits.MAX_PAYLOAD_BYTES * 3L / 4;

    /**
     * A shard whose fastest block takes this long spans a wide area. There a burst or a deep queue overflows buffers,
     * and the TCP fallback is too slow to recover (journal/overload-control.md).
     */
    private static final long WIDE_AREA_BLOCK_MILLIS = 45;

    /** Makes a chunk about 56 KiB, which is one packet for segmentation offload. */
    private static final long WIDE_AREA_BLOCK_BYTES_PER_MEMBER = 36 * 1024;

    private static final long MAX_WINDOW_MILLIS = 1000;
    private static final int QUEUEING_DIVISOR = 3;

    /** More than a peer falls behind when it pulls a lost block. */
    private static final int LAGGING_BLOCKS = 15;

    /** Bounds the latency that liars can add by pretending to lag. */
    private static final int LAGGING_INTERVAL_FACTOR = 4;

    /** The code rate far above the peak load. */
    private static final int MAX_DATA_CHUNK_PERCENT = 87;

    /** The same in a wide area, where a higher rate would wait for the farthest site and for lost chunks. */
    private static final int WIDE_AREA_DATA_CHUNK_PERCENT = 73;

    /** A fifth above the peak load. Beyond it, processor time and bandwidth matter more than latency. */
    private static final double LOW_LATENCY_BYTES_PER_SECOND = 16e6;

    /** The share of the honest followers whose chunks rebuild a payload, while the others may be withholding theirs. */
    private static final int SHORTAGE_DATA_CHUNK_PERCENT = 80;

    private static final long SHORTAGE_HOLD_MILLIS = 60_000;

    private final Context context;
    private final Peers peers;
    private final BlockTable<ChunkState> chunkStates;
    private final BlockTree tree;
    private final PipelineMetrics metrics;
    private final VoteLossMonitor voteLoss;
    private final RateLimit rateLimit;
    private long shortageMillis = Context.NEVER;
    private long rateLimitedMillis;

    /** A backlog is waiting, and a longer interval cannot make blocks larger. */
    private boolean wasBlockFull;

    /** The quorum hides the slowest third of the shard, which would never catch up at the full block rate. */
    private boolean hasLaggingPeers;

    public BlockPacer(
            Context context,
            Peers peers,
            BlockTable<ChunkState> chunkStates,
            BlockTree tree,
            PipelineMetrics metrics,
            VoteLossMonitor voteLoss) {
        this.context = context;
        this.peers = peers;
        this.chunkStates = chunkStates;
        this.tree = tree;
        this.metrics = metrics;
        this.voteLoss = voteLoss;
        this.rateLimit = new RateLimit(context, peers, tree, metrics);
    }

    public void recordProposal(int payloadLength) {
        rateLimitedMillis = isWideArea() ? rateLimit.chargeBlock(payloadLength) : 0;
        wasBlockFull = payloadLength >= getMaxBlockBytes();
        hasLaggingPeers = peers.countLagging(tree.getRootHeight(), LAGGING_BLOCKS) > context.getStragglerLimit();
    }

    /** Liars can vote and relay nothing. It shows when more peers than they number need chunks of one block. */
    public void recordChunkRequest(PendingBlock block, int requester) {
        chunkStates.get(block).chunkRequesters =
                chunkStates.get(block).chunkRequesters.with(requester);
        if (chunkStates.get(block).chunkRequesters.size()
                > context.getCommittee().getFaultLimit()) {
            shortageMillis = context.getTimeMillis();
        }
    }

    /** Chunks that more followers lack than there are liars were lost on this leader's own link. */
    public void recordResupply(PendingBlock block, int follower) {
        chunkStates.get(block).resuppliedFollowers =
                chunkStates.get(block).resuppliedFollowers.with(follower);
        if (chunkStates.get(block).resuppliedFollowers.size()
                == context.getCommittee().getFaultLimit() + 1) {
            rateLimit.recordLoss();
        }
    }

    /**
     * Signature checks and votes cost each node time in proportion to the member count, per block. When the shard is
     * short of processor time or far above its peak load, the interval grows and that cost falls.
     */
    public long getIntervalMillis() {
        int configuredMillis = context.config.tuning().blockIntervalMillis();
        long minimumMillis =
                configuredMillis > 0 ? configuredMillis : context.getCommittee().getMemberCount() * 5 / 9;
        long loadMillis =
                (long) (minimumMillis * Math.pow(metrics.getBytesPerSecond() / LOW_LATENCY_BYTES_PER_SECOND, 4));
        long fullBlockMillis =
                wasBlockFull ? 0 : 1000 * getMaxBlockBytes() * 3 / 4 / Math.max(1, metrics.getBytesPerSecond());

        long efficientMillis = Math.max(
                Math.max(loadMillis, hasLaggingPeers ? LAGGING_INTERVAL_FACTOR * minimumMillis : 0),
                metrics.getQueueingMillis() / QUEUEING_DIVISOR);
        return Math.max(
                Math.max(minimumMillis, rateLimitedMillis),
                Math.min(efficientMillis, Math.min(fullBlockMillis, IDLE_INTERVAL_MILLIS)));
    }

    /**
     * Returns the bundle bytes that the block after {@code tip} may carry, or 0 if the window is full. The window holds
     * a second of the present throughput, or in a wide area two of the fastest block times, so overload queues at the
     * home nodes and not in the network.
     */
    public long getByteLimit(LedgerState tip, long termStartHeight) {
        if (tip.getHeader().height() - Math.max(tree.getRootHeight(), termStartHeight) >= MAX_WINDOW_BLOCKS) {
            return 0;
        }
        // On a saturated link, a second's queue comes too near the progress timeout.
        long windowMillis = Math.min(
                metrics.isCongested() ? MAX_WINDOW_MILLIS / 2 : MAX_WINDOW_MILLIS,
                isWideArea() ? 2 * metrics.getFastestBlockMillis() : MAX_WINDOW_MILLIS);
        long windowBytes =
                Math.min(MAX_WINDOW_BYTES, MIN_WINDOW_BYTES + metrics.getSecondBytes() * windowMillis / 1000);
        return Math.clamp(
                windowBytes - tree.sumPayloadBytes(block -> block.isProposed()),
                0,
                Math.min(windowBytes * 2 / 5, getMaxBlockBytes()));
    }

    /**
     * Returns the number of chunks that rebuild the payload of the block after {@code parent}, as a function of its
     * length; 0 means uncoded. A term's second block has a deadline, so it does not rely on peers that only seem live.
     */
    public IntUnaryOperator getCodeRule(LedgerState parent) {
        Tuning tuning = context.config.tuning();
        int followerCount = context.others.size();
        double excessLoad = Math.clamp(metrics.getBytesPerSecond() / LOW_LATENCY_BYTES_PER_SECOND - 1, 0, 0.5);
        int maxPercent = isWideArea() ? WIDE_AREA_DATA_CHUNK_PERCENT : MAX_DATA_CHUNK_PERCENT;
        int percent = Math.max(
                tuning.dataChunkPercent(), Math.min(maxPercent, tuning.dataChunkPercent() + (int) (50 * excessLoad)));
        int liveCount = peers.getHeard(getIdleIntervalMillis() + IDLE_INTERVAL_MILLIS)
                .intersect(peers.getVoting(tree.getRootHeight()))
                .size();
        int honestCount = context.getQuorum() - 1;
        boolean isShortOfChunks = parent.getHeader().isTermStart()
                || voteLoss.isLosingVotes()
                || context.getTimeMillis() - shortageMillis < SHORTAGE_HOLD_MILLIS;
        // Without a wide area's loss, missing chunks mean a shortage of processor time, which more bytes would worsen.
        int maxCount =
                isShortOfChunks && isWideArea() ? honestCount * SHORTAGE_DATA_CHUNK_PERCENT / 100 : followerCount;
        int dataChunkCount = Math.max(
                context.getCommittee().getFaultLimit() + 1,
                Math.min(maxCount, Math.max(liveCount, honestCount) * percent / 100));
        return length -> tuning.sendWholeBlocks() || (long) length * followerCount <= tuning.maxUncodedFanOutBytes()
                ? 0
                : dataChunkCount;
    }

    public long getIdleIntervalMillis() {
        return metrics.getIdleIntervalMillis();
    }

    private boolean isWideArea() {
        return metrics.getFastestBlockMillis() >= WIDE_AREA_BLOCK_MILLIS;
    }

    private long getMaxBlockBytes() {
        return isWideArea()
                ? WIDE_AREA_BLOCK_BYTES_PER_MEMBER * context.getCommittee().getMemberCount()
                : MAX_BLOCK_BYTES;
    }
}
