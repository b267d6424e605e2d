package org.balvane.auditlog.consensus.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.RangeReply;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.HeaderRegistry;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** Answers peers' requests for headers, payloads and snapshots. */
public final class BlockServer {
    /** Encoding snapshots takes at most one part in this many of the replica's thread. */
    private static final int SNAPSHOT_TIME_DIVISOR = 4;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final HeaderRegistry headers;
    private final IntPredicate hasRoom;
    private final LongUnaryOperator getTransferMillis;
    private final Deque<BlockHeader> recentHeaders = new ArrayDeque<>();
    private final ReadQueue<Read> reads;
    private final long[] snapshotSentMillis;
    private MemberSet snapshotRequesters = MemberSet.EMPTY;
    private boolean isSnapshotTimerRunning;
    private boolean isReadTimerRunning;

    /** The block at {@code height}, or the range that starts there. */
    private record Read(long height, boolean isRange) {}

    /** {@code hasRoom} tells whether the send queue can take another payload or snapshot for a peer. */
    public BlockServer(
            Context context,
            Peers peers,
            BlockTree tree,
            HeaderRegistry headers,
            IntPredicate hasRoom,
            LongUnaryOperator getTransferMillis) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.headers = headers;
        this.hasRoom = hasRoom;
        this.getTransferMillis = getTransferMillis;
        reads = new ReadQueue<>(
                MemoryBudget.RANGE_BLOCKS_PER_PEER,
                MemoryBudget.getMaxBlockCount(context),
                peer -> hasRoom.test(peer) && !snapshotRequesters.contains(peer),
                this::serveRead);
        snapshotSentMillis = new long[Limits.MAX_MEMBER_COUNT];
    }

    public void onCheckpoint(List<Block> blocks) {
        if (blocks.isEmpty()) {
            recentHeaders.clear();
        }
        blocks.forEach(block -> recentHeaders.add(block.header()));
        while (recentHeaders.size() > HeaderReply.MAX_HEADER_COUNT) {
            recentHeaders.removeFirst();
        }
    }

    /** Returns the headers from {@code firstHeight} to the root if memory holds them all and they share an epoch. */
    @Nullable
    CertifiedRange findRecentRange(long firstHeight) {
        List<BlockHeader> range = recentHeaders.stream()
                .filter(header -> header.height() >= firstHeight)
                .toList();
        CertifiedHeader last = tree.getRootCheckpoint();
        if (last == null
                || range.isEmpty()
                || range.getFirst().height() != firstHeight
                || range.getFirst().epoch() != last.header().epoch()
                || MemoryBudget.estimateHeapBytes(range) > DeliveryWindow.MAX_BYTES) {
            return null;
        }
        return new CertifiedRange(range.subList(0, range.size() - 1), last);
    }

    public void onHeaderRequest(int sender, HeaderRequest request) {
        List<SignedHeader> chain = new ArrayList<>();
        SignedHeader header = findHeader(new BlockKey(request.height(), request.hash()));
        while (header != null
                && header.header().height() > request.knownHeight()
                && chain.size() < HeaderReply.MAX_HEADER_COUNT) {
            chain.add(header);
            header = findHeader(BlockKey.ofParent(header.header()));
        }
        if (!chain.isEmpty() && peers.tryServe(sender, (long) chain.size() * HeaderReply.HEADER_BYTES)) {
            context.send(sender, new HeaderReply(chain));
        }
    }

    public void onRangeRequest(int sender, RangeRequest request) {
        if (!isCommitted(request.firstHeight())
                || !peers.tryServe(
                        sender, (long) MemoryBudget.getRangeBlockCount(context) * HeaderReply.HEADER_BYTES)) {
            return;
        }
        CertifiedRange recent = findRecentRange(request.firstHeight());
        if (recent != null) {
            context.send(sender, new RangeReply(recent));
        } else {
            queueRead(sender, new Read(request.firstHeight(), true));
        }
    }

    public void onPayloadRequest(int sender, PayloadRequest request) {
        PendingBlock pending = tree.find(new BlockKey(request.height(), request.hash()));
        Block block = pending == null ? null : pending.findBlock();
        if (block != null) {
            context.send(sender, createReply(block));
        } else if (isCommitted(request.height())) {
            queueRead(sender, new Read(request.height(), false));
        }
    }

    public void onSnapshotRequest(int sender, SnapshotRequest request) {
        if (tree.getRootHeight() > request.knownHeight()) {
            snapshotRequesters = snapshotRequesters.with(sender);
            sendNextSnapshot();
        }
    }

    /**
     * Serves the requester that was served least recently. A snapshot is too long to be paced as one message, so a pause
     * follows it that grows with the time that it takes of the thread and of the link.
     */
    private void sendNextSnapshot() {
        CertifiedHeader checkpoint = tree.getRootCheckpoint();
        if (isSnapshotTimerRunning || snapshotRequesters.isEmpty() || checkpoint == null) {
            return;
        }
        long pauseMillis = Arrays.stream(snapshotRequesters.toArray())
                .filter(hasRoom)
                .boxed()
                .min(Comparator.comparingLong(peer -> snapshotSentMillis[peer]))
                .map(requester -> sendSnapshot(requester, checkpoint))
                .orElse(0L);
        isSnapshotTimerRunning = true;
        context.schedule(Math.max(Context.TICK_MILLIS, pauseMillis), () -> {
            isSnapshotTimerRunning = false;
            sendNextSnapshot();
        });
    }

    /** Returns the pause before the next snapshot. */
    private long sendSnapshot(int requester, CertifiedHeader checkpoint) {
        long startMillis = context.getTimeMillis();
        snapshotRequesters = snapshotRequesters.without(requester);
        snapshotSentMillis[requester] = startMillis;
        Snapshot snapshot = tree.getRoot().toSnapshot(checkpoint.signatures());
        context.send(requester, new SnapshotReply(snapshot));
        return Math.max(
                SNAPSHOT_TIME_DIVISOR * (context.getTimeMillis() - startMillis),
                getTransferMillis.applyAsLong(snapshot.state().length()));
    }

    private void queueRead(int peer, Read read) {
        reads.add(peer, read);
        scheduleReads();
    }

    /** The send queue gives no notice when it has room again. */
    private void scheduleReads() {
        if (!reads.isEmpty() && !isReadTimerRunning) {
            isReadTimerRunning = true;
            context.schedule(Uplink.BURST_MILLIS, () -> {
                isReadTimerRunning = false;
                reads.startReads();
                scheduleReads();
            });
        }
    }

    private void serveRead(int peer, Read read, Runnable onDone) {
        if (read.isRange()) {
            context.store.readHeaders(read.height(), MemoryBudget.getRangeBlockCount(context), range -> {
                context.send(peer, range == null ? new HistoryMissing(read.height()) : new RangeReply(range));
                onDone.run();
            });
        } else {
            // The block is sent even if the request names another hash, so that the link bounds every peer's reads.
            context.store.readBlock(read.height(), block -> {
                context.send(peer, block == null ? new HistoryMissing(read.height()) : createReply(block));
                onDone.run();
            });
        }
    }

    private boolean isCommitted(long height) {
        return height >= 1 && height <= tree.getRootHeight();
    }

    private @Nullable SignedHeader findHeader(BlockKey key) {
        PendingBlock block = tree.find(key);
        return block != null && block.findSignedHeader() != null ? block.findSignedHeader() : headers.find(key);
    }

    private static PayloadReply createReply(Block block) {
        return new PayloadReply(block.signedHeader(), block.encodedPayload());
    }
}
