package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.util.function.Supplier;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.BlockSink;
import org.balvane.auditlog.storage.CodedHistory;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentImport;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches segments from peers, trusting none of them: a segment becomes readable only once its blocks form the hash
 * chain that ends at a checkpoint which this node already holds. It keeps one batch of blocks in memory.
 */
final class SegmentFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFetcher.class);

    /** A peer's segment start is replayed for at most this many blocks, the length of the longest fetched segment. */
    private static final int MAX_REPLAYED_BLOCK_COUNT = 64 * 1024;

    private final LogStore store;
    private final int shard;
    private final Supplier<ConfigurationChain> configurations;
    private final HistoryClient client;
    private final PeerScheduler scheduler;

    SegmentFetcher(
            LogStore store,
            int shard,
            Supplier<ConfigurationChain> configurations,
            HistoryClient client,
            PeerScheduler scheduler) {
        this.store = store;
        this.shard = shard;
        this.configurations = configurations;
        this.client = client;
        this.scheduler = scheduler;
    }

    /** Replaces the segment between {@code bounds}; returns false if no source supplied it. */
    boolean repair(HistoryMaintenance.Bounds bounds) throws IOException, InterruptedException {
        scheduler.startSegment(client.listPeers());
        try {
            return importSegment(bounds);
        } catch (VerificationException e) {
            LOG.warn(
                    "Cannot replace the segment that ends at height {}: {}",
                    bounds.last().header().height(),
                    e.getMessage());
            return false;
        }
    }

    /** Fills the end of {@code gap}, back to the start of a local file or a peer's segment; returns false if no source supplied it. */
    boolean shrinkGap(HistoryMaintenance.Gap gap) throws IOException, InterruptedException {
        HistoryMaintenance maintenance = store.getMaintenance();
        long uncodedEnd = maintenance.findUncodedEnd(gap);
        if (uncodedEnd > 0) {
            // Only a coded range supplies the trusted checkpoint at which a segment of the earlier heights can end.
            HistoryMaintenance.Gap prefix = maintenance.findCodedPrefix(gap);
            if (prefix != null && fillGapEnd(prefix, uncodedEnd)) {
                return true;
            }
            if (!maintenance.keepsFullCopies()) {
                return false;
            }
        }
        return fillGapEnd(gap, gap.last().header().height()) || fillCodedPrefix(gap);
    }

    /** Fills {@code gap} from the start of a file or segment that holds {@code height}. */
    private boolean fillGapEnd(HistoryMaintenance.Gap gap, long height) throws IOException, InterruptedException {
        scheduler.startSegment(client.listPeers());
        for (HistoryMaintenance.Bounds bounds :
                store.getMaintenance().findLocalBlocks(height, gap.last()).listBounds()) {
            if (isBefore(bounds.start(), height) && fillGapFrom("this node", bounds.start(), gap)) {
                return true;
            }
        }
        SegmentRange previous = store.getMaintenance().findSealed(gap.firstHeight() - 1);
        long firstIndex = previous != null && previous.lastHeight() < gap.firstHeight() ? previous.endIndex() : 0;
        for (MemberSet askedPeers = MemberSet.EMPTY; ; ) {
            Integer peer = scheduler.selectPeer(askedPeers).orElse(null);
            if (peer == null) {
                return false;
            }
            askedPeers = askedPeers.with(peer);
            long requestNanos = scheduler.getTimeNanos();
            HistoryMessage response = client.request(
                    peer,
                    id -> new HistoryMessage.GetStart(
                            id, height, firstIndex, gap.last().header().treeSize()));
            scheduler.chargePeer(peer, requestNanos);
            if (response instanceof HistoryMessage.Start start) {
                long transferNanos = scheduler.getTimeNanos();
                if (isBefore(start.snapshot(), height) && fillGapFrom("member " + peer, start.snapshot(), gap)) {

                    return true;
                }
                // The peer claimed to hold all of these blocks.
                scheduler.chargePeer(peer, transferNanos);
            } else if (response instanceof HistoryMessage.Proof proof) {
                try {
                    store.getHistory()
                            .addGapProof(
                                    firstIndex - 1,
                                    proof.leafHash(),
                                    proof.proof(),
                                    gap.last().header());
                } catch (VerificationException e) {
                    LOG.warn("Rejected a proof from member {}: {}", peer, e.getMessage());
                }
            }
        }
    }

    private static boolean isBefore(@Nullable Snapshot start, long height) {
        return start == null || start.header().height() < height;
    }

    /**
     * Peers serve coded blocks, but no snapshot between them, so such a gap is filled forwards: from this node's previous segment, or else
     * from the first checkpoint after an expiry or a loss.
     */
    private boolean fillCodedPrefix(HistoryMaintenance.Gap gap) throws IOException, InterruptedException {
        HistoryMaintenance.Gap prefix = store.getMaintenance().findCodedPrefix(gap);
        if (prefix == null) {
            return false;
        }
        scheduler.startSegment(client.listPeers());
        long codedHeight = store.getMaintenance().getCodedHistory().findCeilingHeight(gap.firstHeight());
        if (codedHeight == 1) {
            return fillGapFrom("this node", null, prefix);
        }
        SegmentRange previous = store.getMaintenance().findSealed(codedHeight - 1);
        if (codedHeight == gap.firstHeight() && previous != null && previous.firstHeight() < codedHeight) {
            return fillGapFrom(
                    "this node",
                    store.getHistory().readSegmentStart(codedHeight - 1).orElse(null),
                    prefix);
        }
        return fillFromRangeStart(codedHeight, gap);
    }

    /** Fills the blocks of {@code gap} that follow the first checkpoint of the range that starts at {@code firstHeight}. */
    private boolean fillFromRangeStart(long firstHeight, HistoryMaintenance.Gap gap)
            throws IOException, InterruptedException {
        CertifiedHeader checkpoint = store.getMaintenance().readCodedCheckpoint(firstHeight);
        HistoryMaintenance.Gap prefix = store.getMaintenance()
                .findCodedPrefix(new HistoryMaintenance.Gap(checkpoint.header().height() + 1, gap.last()));
        if (prefix == null) {
            return false;
        }
        CodedHistory.LedgerStart start =
                store.getMaintenance().getCodedHistory().readLedgerStart(firstHeight);
        try {
            Snapshot snapshot = replay(
                    LedgerState.resume(configurations.get(), start.parent(), start.frontier(), start.contents()),
                    checkpoint);
            return snapshot != null && importSegment(new HistoryMaintenance.Bounds(snapshot, prefix.last()));
        } catch (VerificationException e) {
            LOG.warn("Cannot rebuild a segment from the coded height {}: {}", firstHeight, e.getMessage());
            return false;
        }
    }

    /** Fills {@code gap} from the unverified {@code start}, which is null for genesis and may lie before the gap. */
    private boolean fillGapFrom(String sourceName, @Nullable Snapshot start, HistoryMaintenance.Gap gap)
            throws IOException, InterruptedException {
        try {
            LedgerState state = start == null
                    ? LedgerState.createGenesis(configurations.get(), shard)
                    : LedgerState.restore(configurations.get(), shard, start);
            if (state.getHeader().height() >= gap.firstHeight() - 1) {
                // A peer's encoding of the configurations may be padded.
                Snapshot canonical = start == null
                        ? null
                        : state.toSnapshot(start.certified().signatures());
                return importSegment(new HistoryMaintenance.Bounds(canonical, gap.last()));
            }
            Snapshot gapStart = replay(state, readCheckpointBefore(gap));
            return gapStart != null && importSegment(new HistoryMaintenance.Bounds(gapStart, gap.last()));
        } catch (VerificationException e) {
            LOG.warn("Rejected history from {}: {}", sourceName, e.getMessage());
            return false;
        }
    }

    private CertifiedHeader readCheckpointBefore(HistoryMaintenance.Gap gap) throws IOException {
        CertifiedHeader expired = store.getMaintenance().findExpiryCheckpoint(gap.firstHeight() - 1);
        return expired != null ? expired : store.getHistory().readCheckpoint(gap.firstHeight() - 1);
    }

    /** Derives the snapshot at this node's {@code target}, so that nothing before the gap is stored again. Returns null if a block is unavailable. */
    private @Nullable Snapshot replay(LedgerState start, CertifiedHeader target)
            throws IOException, InterruptedException, VerificationException {
        long firstHeight = start.getHeader().height() + 1;
        if (target.header().height() - firstHeight > MAX_REPLAYED_BLOCK_COUNT) {
            throw new VerificationException("a segment from height " + firstHeight + " would be too long");
        }
        LedgerReplay replay = new LedgerReplay(start);
        return transferBlocks(firstHeight, target, replay)
                ? replay.getCertifiedState().toSnapshot(target.signatures())
                : null;
    }

    private boolean importSegment(HistoryMaintenance.Bounds bounds)
            throws IOException, InterruptedException, VerificationException {
        try (SegmentImport segment = store.getMaintenance().startImport(bounds)) {
            long firstHeight = segment.getNextHeight();
            if (!transferBlocks(firstHeight, bounds.last(), segment)) {
                return false;
            }
            segment.finish();
            LOG.info(
                    "Fetched heights {} to {}",
                    firstHeight,
                    bounds.last().header().height());
            return true;
        }
    }

    private boolean transferBlocks(long firstHeight, CertifiedHeader last, BlockSink sink)
            throws IOException, InterruptedException {
        return new BlockTransfer(
                        client,
                        scheduler,
                        configurations.get(),
                        store.getMaintenance().findLocalBlocks(firstHeight, last),
                        last,
                        sink)
                .transferFrom(firstHeight);
    }
}
