package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentImport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches segments from peers, trusting none of them: a segment becomes readable only once its blocks form the hash
 * chain that ends at a checkpoint which this node already holds. It keeps one batch of blocks in memory.
 */
final class SegmentFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFetcher.class);

    /** A peer's segment start is replayed for at most this many blocks, twice the length of a segment. */
    private static final int MAX_REPLAYED_BLOCK_COUNT = 32 * 1024;

    private final LogStore store;
    private final int shard;
    private final Supplier<ConfigurationChain> configurations;
    private final HistoryClient client;

    /** No remaining peer holds the next block. */
    private static final class UnavailableException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private interface Attempt {
        void run(Deque<Integer> peers)
                throws IOException, InterruptedException, VerificationException, UnavailableException;
    }

    private interface BlockSink {
        void accept(Block block, @Nullable CertifiedHeader certified) throws IOException, VerificationException;
    }

    SegmentFetcher(LogStore store, int shard, Supplier<ConfigurationChain> configurations, HistoryClient client) {
        this.store = store;
        this.shard = shard;
        this.configurations = configurations;
        this.client = client;
    }

    /** Replaces the segment between {@code bounds}; returns false if no peer supplied it. */
    boolean repair(HistoryMaintenance.Bounds bounds) throws IOException, InterruptedException {
        return tryPeers(peers -> importSegment(bounds, peers));
    }

    /** Fills the end of {@code gap}, back to the start of a peer's segment; returns false if no peer supplied it. */
    boolean shrinkGap(HistoryMaintenance.Gap gap) throws IOException, InterruptedException {
        return tryPeers(
                peers -> importSegment(new HistoryMaintenance.Bounds(fetchStart(gap, peers), gap.last()), peers));
    }

    /** Repeats {@code attempt}, which asks the first of the peers until it fails to answer, with each peer first. */
    private boolean tryPeers(Attempt attempt) throws IOException, InterruptedException {
        Deque<Integer> order = client.listPeers();
        for (int i = 0; i < order.size(); i++) {
            Deque<Integer> peers = new ArrayDeque<>(order);
            try {
                attempt.run(peers);
                return true;
            } catch (VerificationException e) {
                LOG.warn("Rejected history, last from member {}: {}", peers.peekFirst(), e.getMessage());
            } catch (UnavailableException e) {
                // The next round starts with other peers, in case the first one named a start that nobody holds.
                return false;
            }
            order.addLast(order.removeFirst());
        }
        return false;
    }

    /** Returns a verified snapshot in the gap or just before it, or null for genesis. */
    private @Nullable Snapshot fetchStart(HistoryMaintenance.Gap gap, Deque<Integer> peers)
            throws IOException, InterruptedException, VerificationException, UnavailableException {
        long lastHeight = gap.last().header().height();
        for (; !peers.isEmpty(); peers.removeFirst()) {
            if (client.request(peers.getFirst(), id -> new HistoryMessage.GetStart(id, lastHeight))
                    instanceof HistoryMessage.Start start) {
                LedgerState state = start.snapshot() == null
                        ? LedgerState.createGenesis(configurations.get(), shard)
                        : LedgerState.restore(configurations.get(), shard, start.snapshot());
                return state.getHeader().height() >= gap.firstHeight() - 1
                        ? start.snapshot()
                        : replay(state, store.getHistory().readCheckpoint(gap.firstHeight() - 1), peers);
            }
        }
        throw new UnavailableException();
    }

    /** Derives the snapshot at this node's {@code target}, so that nothing before the gap is stored again. */
    private Snapshot replay(LedgerState start, CertifiedHeader target, Deque<Integer> peers)
            throws IOException, InterruptedException, VerificationException, UnavailableException {
        long firstHeight = start.getHeader().height() + 1;
        if (target.header().height() - firstHeight > MAX_REPLAYED_BLOCK_COUNT) {
            throw new VerificationException("a segment from height " + firstHeight + " would be too long");
        }
        LedgerState[] state = {start};
        fetchBlocks(firstHeight, target.header().height(), peers, (block, certified) -> {
            if (!block.isPayloadIntact()) {
                throw new VerificationException(
                        "the payload at height " + block.header().height() + " is altered");
            }
            state[0] = state[0].apply(block, Validation.TRUSTED);
        });
        if (!state[0].getHeader().equals(target.header())) {
            throw new VerificationException(
                    "the blocks do not lead to height " + target.header().height());
        }
        return state[0].toSnapshot(target.signatures());
    }

    private void importSegment(HistoryMaintenance.Bounds bounds, Deque<Integer> peers)
            throws IOException, InterruptedException, VerificationException, UnavailableException {
        BlockHeader last = bounds.last().header();
        try (SegmentImport segment = store.getMaintenance().startImport(bounds)) {
            long firstHeight = segment.getNextHeight();
            fetchBlocks(firstHeight, last.height(), peers, (block, certified) -> {
                BlockHeader header = block.header();
                Committee committee = configurations.get().findCommittee(last.origin(), header.epoch());
                // The hash chain does not cover this signature.
                if (!block.signedHeader().isAuthentic(committee)) {
                    throw new VerificationException(
                            "the header at height " + header.height() + " has a wrong signature");
                }
                segment.appendBlock(block);
                if (certified != null && segment.needsCheckpoint(header)) {
                    certified.verify(committee);
                    segment.appendCheckpoint(certified);
                }
            });
            segment.finish();
            LOG.info("Fetched heights {} to {} from peers", firstHeight, last.height());
        }
    }

    private void fetchBlocks(long firstHeight, long lastHeight, Deque<Integer> peers, BlockSink sink)
            throws IOException, InterruptedException, VerificationException, UnavailableException {
        // A peer whose own copy is damaged at one height may hold the later ones, but it gets few chances.
        int remainingSwitchCount = 2 * peers.size();
        for (long height = firstHeight; height <= lastHeight; ) {
            long requestedHeight = height;
            HistoryMessage response = client.request(
                    peers.getFirst(), id -> new HistoryMessage.GetBlocks(id, requestedHeight, lastHeight));
            boolean complete = false;
            if (response instanceof HistoryMessage.Blocks batch) {
                Map<Long, CertifiedHeader> checkpoints = new HashMap<>();
                batch.checkpoints()
                        .forEach(certified -> checkpoints.put(certified.header().height(), certified));
                for (Block block : batch.blocks()) {
                    if (height > lastHeight) {
                        throw new VerificationException("the response has blocks after height " + lastHeight);
                    }
                    sink.accept(block, checkpoints.get(height++));
                }
                complete = height > lastHeight || batch.isFull();
            }
            if (!complete) {
                if (--remainingSwitchCount == 0) {
                    throw new UnavailableException();
                }
                peers.addLast(peers.removeFirst());
            }
        }
    }
}
