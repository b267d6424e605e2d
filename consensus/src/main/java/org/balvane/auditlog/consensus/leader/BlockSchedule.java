package org.balvane.auditlog.consensus.leader;

import java.util.function.IntSupplier;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.ledger.LedgerState;

/** Decides when the leader cuts a block, and how large it may be. */
public final class BlockSchedule {
    public static final int MAX_WINDOW_BLOCK_COUNT = 32;

    /** The window holds at least this many blocks, so that all stages of the pipeline work at once. */
    private static final int MIN_WINDOW_BLOCK_COUNT = 4;

    /** The payload bytes per millisecond from which blocks have their shortest interval. At 12,500 entries of 1 KB a second it is 1.6 times as long. */
    private static final double FULL_RATE_THROUGHPUT = 33_000;

    private static final double MAX_COLLECTION_FACTOR = 2.5;

    /** Followers take a shard for idle, and wait longer for a silent leader, if its blocks are two ticks apart. */
    private static final long MAX_COLLECTION_MILLIS = Context.TICK_MILLIS * 5 / 4;

    /** Keeps a chunk within one message of the datagram path. */
    private static final long MAX_CHUNK_BYTES = 192 * 1024;

    /** With shorter chunks, headers, parity and votes take over a fifth of a link. */
    private static final long EFFICIENT_CHUNK_BYTES = 10L * Message.PACKET_BYTES;

    private final Context context;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final BlockTree tree;
    private final Uplink uplink;
    private final BlockWindow window;
    private final IntSupplier dataChunkCount;
    private long termStartMillis = Context.NEVER;

    /** A change of leader under load leaves a backlog, and until this time a throughput that understates the load. */
    private long takeoverEndMillis = Context.NEVER;

    /** After a block with at most one bundle, the shard is idle or serves one sequential client, and a wait collects nothing. */
    private int tipBundleCount;

    public BlockSchedule(
            Context context,
            ProgressTracker progress,
            NetworkEstimator estimator,
            BlockTree tree,
            Uplink uplink,
            BlockWindow window,
            IntSupplier dataChunkCount) {
        this.context = context;
        this.progress = progress;
        this.estimator = estimator;
        this.tree = tree;
        this.uplink = uplink;
        this.window = window;
        this.dataChunkCount = dataChunkCount;
    }

    void onTermStart() {
        termStartMillis = context.getTimeMillis();
        takeoverEndMillis = window.getThroughput() > 0 ? termStartMillis + LedgerState.WINDOW_MILLIS : Context.NEVER;
    }

    void recordBlock(int bundleCount) {
        tipBundleCount = bundleCount;
    }

    /**
     * Signature checks and votes cost each node time in proportion to the member count, per block. Blocks are therefore
     * rarer under a light load, while they or other events queue, and while several peers lag, who would never catch up at the full block rate.
     * That bounds what faulty peers gain by pretending to lag. Peers that fetch history get no chunks, and count only if they lack resources.
     */
    long getIntervalMillis(BlockHeader tip, long queuedBytes) {
        int configuredMillis = context.config.tuning().blockIntervalMillis();
        long defaultMillis = context.getVoterCount() * 5L / 9;
        boolean hasStragglers = progress.getPeers(PeerState.LAGGING).size()
                        + estimator.countResourceBound(progress.getPeers(PeerState.CATCHING_UP))
                > context.getStragglerLimit();
        // A longer wait cannot enlarge a full block. The queue alone does not show one: it includes bundles behind
        // gaps.
        boolean areBlocksFull =
                queuedBytes >= getMaxBlockBytes() && tip.payload().length() >= getMaxBlockBytes() * 3 / 4;
        // A configured interval would otherwise limit the throughput, and members would complain about every leader.
        long minMillis = configuredMillis == 0 || (areBlocksFull && configuredMillis > defaultMillis)
                ? defaultMillis
                : configuredMillis;
        long batchingMillis = areBlocksFull ? 0 : window.getBatchingMillis();
        // A narrow link limits the block size, so a longer interval after a repair would leave that link idle.
        boolean isLinkBound = getLinkIntervalMillis() > 0 && queuedBytes >= getLinkBlockBytes();
        // A wait that neither the term's age nor a block's hops explain is the previous leader's, which may have been
        // faulty.
        long maxQueueMillis = Math.max(
                context.getTimeMillis() - termStartMillis, BlockWindow.BLOCK_HOP_COUNT * estimator.getHopMillis());
        // The votes of short blocks queue for saturated processors too, and the window takes that for the base time.
        long waitMillis = estimator.areMostProcessorsSaturated() ? window.getBlockMillis() : window.getQueueMillis();
        long queueMillis = isLinkBound ? 0 : Math.min(waitMillis, maxQueueMillis);
        long efficientMillis = Math.max(
                hasStragglers ? (long) (MAX_COLLECTION_FACTOR * (double) minMillis) : 0,
                Math.max(batchingMillis, queueMillis / MIN_WINDOW_BLOCK_COUNT));
        long evenMillis = Math.max(window.getBlockMillis() / MAX_WINDOW_BLOCK_COUNT, getLinkIntervalMillis());
        return Math.max(
                configuredMillis > 0
                                || areBlocksFull
                                || tipBundleCount <= 1
                                || context.getTimeMillis() < takeoverEndMillis
                        ? minMillis
                        : getCollectionMillis(minMillis),
                Math.min(Math.max(evenMillis, efficientMillis), window.getPeriodMillis() / MIN_WINDOW_BLOCK_COUNT));
    }

    /**
     * Returns when the quorum's links are free of the {@code previous} block, which was cut at {@code cutMillis}. Peers that
     * lag or are congested get a third of the time, or less in a large shard, which nearly always has one. Repairs get
     * up to half, which bounds what faulty peers can take from limited links.
     */
    long getSendableMillis(long cutMillis, PayloadDescriptor previous) {
        // Each follower receives a chunk from every other node.
        long sendMillis = countFollowers()
                * (previous.length() / Math.max(1, previous.dataChunkCount()) + (long) Message.PACKET_BYTES)
                / uplink.getQuorumRate();
        long pacedMillis = cutMillis + previous.length() / window.getPacingRate();
        long now = context.getTimeMillis();
        boolean hasStraggler = sendMillis > 0 && (isAnyPeerBehind() || uplink.isAnyPathCongested());
        long liveMillis = now + uplink.getBacklogMillis(Priority.LIVE);
        long freeMillis = Math.clamp(
                liveMillis + uplink.getBacklogMillis(Priority.REPAIR),
                cutMillis + sendMillis + (hasStraggler ? sendMillis / (2 + context.getStragglerLimit()) : 0),
                cutMillis + 2 * sendMillis);
        // Followers would take a longer gap for a failure.
        return Math.max(
                liveMillis, Math.min(Math.max(freeMillis, pacedMillis), cutMillis + Timeouts.IDLE_INTERVAL_MILLIS));
    }

    /** Returns the bundle bytes that the block after {@code tip} may carry, or 0 if the window is full. */
    long getByteLimit(LedgerState tip, long termStartHeight) {
        boolean isFull = hasOverdueBlock(tip.getHeader())
                || tip.getHeader().height() - Math.max(tree.getRootHeight(), termStartHeight) >= MAX_WINDOW_BLOCK_COUNT
                || tree.sumPayloadBytes(PendingBlock::isProposed) >= window.getLimitBytes()
                || tree.getBlocks().stream()
                                .filter(PendingBlock::isProposed)
                                .mapToLong(PendingBlock::getRetainedBytes)
                                .sum()
                        >= DeliveryWindow.MAX_BYTES;
        return isFull
                ? 0
                : Math.min(getMaxBlockBytes(), window.getPacingRate() * getIntervalMillis(tip.getHeader(), 0));
    }

    long getMaxBlockBytes() {
        return Math.min(
                Math.min(
                        window.getLimitBytes() / (MIN_WINDOW_BLOCK_COUNT - 1),
                        DeliveryWindow.MAX_BYTES / MIN_WINDOW_BLOCK_COUNT),
                getLinkBlockBytes());
    }

    /** Returns the largest payload for the quorum's links. */
    private long getLinkBlockBytes() {
        int followerCount = countFollowers();
        long rate = uplink.getQuorumRate();
        // Chunks from many peers meet in one buffer, so each should take a millisecond, and at most a burst.
        long chunkBytes = Math.max(
                Math.max(rate, Math.min(rate * Uplink.BURST_MILLIS, EFFICIENT_CHUNK_BYTES)),
                rate * uplink.getMinBlockMillis() / followerCount);
        return dataChunkCount.getAsInt()
                * Math.clamp(
                        chunkBytes, Message.PACKET_BYTES, Math.min(MAX_CHUNK_BYTES, uplink.getMaxRepairableBytes()));
    }

    /** Returns the time between blocks below which their fixed costs would saturate limited links. */
    private long getLinkIntervalMillis() {
        int followerCount = countFollowers();
        long rate = uplink.getQuorumRate();
        return Math.max(
                Math.min(uplink.getMinBlockMillis(), followerCount * MAX_CHUNK_BYTES / rate),
                Math.min(followerCount * Uplink.BURST_MILLIS, followerCount * EFFICIENT_CHUNK_BYTES / rate));
    }

    /**
     * Returns the interval at which a block's fixed cost and its entries' waits have the least sum. It falls with the square
     * root of the load (journal/block-rate.md).
     */
    private long getCollectionMillis(long minMillis) {
        double factor = Math.min(MAX_COLLECTION_FACTOR, Math.sqrt(FULL_RATE_THROUGHPUT / window.getThroughput()));
        return Math.max(minMillis, Math.min(MAX_COLLECTION_MILLIS, Math.round(factor * (double) minMillis)));
    }

    /** Returns the peers with which each node exchanges chunks. Those that fetch blocks instead count as one. */
    private int countFollowers() {
        MemberSet excluded = progress.getPeers(PeerState.LAGGING)
                .filter(uplink::isPathCongested)
                .union(progress.getPeers(PeerState.CATCHING_UP))
                .union(progress.getPeers(PeerState.UNREACHABLE));
        int stragglerCount =
                Math.min(1, excluded.intersect(progress.getReachable()).size());
        return Math.max(
                context.getQuorum() - 1,
                context.getOtherVoters().subtract(excluded).size() + stragglerCount);
    }

    /** A peer that is a tick behind on a saturated link would otherwise lag before it got any time. */
    private boolean isAnyPeerBehind() {
        return !progress.getReachable()
                .filter(member -> progress.getLagMillis(member) > Context.TICK_MILLIS)
                .isEmpty();
    }

    /** No later block can commit before it, so new ones would only delay its repair. */
    private boolean hasOverdueBlock(BlockHeader tip) {
        long overdueMillis = context.getTimeMillis() - window.getPeriodMillis();
        return tree.getBlocks().stream()
                .anyMatch(block -> block.isProposed()
                        && block.isInTerm(tip.epoch(), tip.term())
                        && !block.isCommitted()
                        && block.getFirstSeenMillis() < overdueMillis);
    }
}
