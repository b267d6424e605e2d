package org.balvane.auditlog.consensus.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** Answers peers' requests for headers, payloads and snapshots, within each peer's token bucket. */
public final class BlockServer {
    static final int HEADER_BYTES = 400;

    private static final int RANGE_BYTES = 256 * 1024;
    private static final int SNAPSHOT_BYTES = 8 * 1024 * 1024;
    private static final int RECENT_HEADER_COUNT = 64;
    private static final int MAX_READS_PER_PEER = 8;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final HeaderRegistry headers;
    private final Deque<BlockHeader> recentHeaders = new ArrayDeque<>();
    private final int[] readCounts;

    public BlockServer(Context context, Peers peers, BlockTree tree, HeaderRegistry headers) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.headers = headers;
        this.readCounts = new int[context.getCommittee().getMemberCount()];
    }

    public void onCheckpoint(List<Block> blocks) {
        if (blocks.isEmpty()) {
            recentHeaders.clear();
        }
        blocks.forEach(block -> recentHeaders.add(block.header()));
        while (recentHeaders.size() > RECENT_HEADER_COUNT) {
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
                || range.stream().mapToLong(header -> header.payload().length()).sum() > Lookahead.MAX_BYTES) {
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
        if (!chain.isEmpty() && peers.tryServe(sender, (long) chain.size() * HEADER_BYTES)) {
            context.send(sender, new HeaderReply(chain));
        }
    }

    public void onRangeRequest(int sender, RangeRequest request) {
        if (request.firstHeight() < 1
                || request.firstHeight() > tree.getRootHeight()
                || !peers.tryServeBulk(sender, RANGE_BYTES)) {
            return;
        }
        CertifiedRange recent = findRecentRange(request.firstHeight());
        if (recent != null) {
            context.send(sender, new RangeReply(recent));
        } else if (tryStartRead(sender)) {
            context.store.readHeaders(request.firstHeight(), Lookahead.getRangeBlockCount(context), range -> {
                readCounts[sender]--;
                context.send(sender, range == null ? new HistoryMissing(request.firstHeight()) : new RangeReply(range));
            });
        }
    }

    public void onPayloadRequest(int sender, PayloadRequest request) {
        PendingBlock pending = tree.find(new BlockKey(request.height(), request.hash()));
        if (pending != null && pending.findBlock() != null) {
            sendPayload(sender, pending.findBlock());

        } else if (request.height() >= 1
                && request.height() <= tree.getRootHeight()
                && peers.tryServeBulk(sender, 0)
                && tryStartRead(sender)) {
            context.store.readBlock(request.height(), block -> {
                readCounts[sender]--;
                if (block == null) {
                    context.send(sender, new HistoryMissing(request.height()));
                } else if (block.header().computeHash().equals(request.hash())) {
                    sendPayload(sender, block);
                } else {
                    peers.tryServeBulk(sender, block.encodedPayload().length());
                }
            });
        }
    }

    public void onSnapshotRequest(int sender, SnapshotRequest request) {
        CertifiedHeader checkpoint = tree.getRootCheckpoint();
        if (checkpoint != null
                && tree.getRootHeight() > request.knownHeight()
                && peers.tryServeBulk(sender, SNAPSHOT_BYTES)) {
            context.send(sender, new SnapshotReply(tree.getRoot().toSnapshot(checkpoint.signatures())));
        }
    }

    private boolean tryStartRead(int sender) {
        if (readCounts[sender] >= Math.max(MAX_READS_PER_PEER, 256 / readCounts.length)) {
            return false;
        }
        readCounts[sender]++;
        return true;
    }

    private @Nullable SignedHeader findHeader(BlockKey key) {
        PendingBlock block = tree.find(key);
        return block != null && block.findSignedHeader() != null ? block.findSignedHeader() : headers.find(key);
    }

    private void sendPayload(int recipient, Block block) {
        if (peers.tryServeBulk(recipient, block.encodedPayload().length())) {
            context.send(recipient, new PayloadReply(block.signedHeader(), block.encodedPayload()));
        }
    }
}
