package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.BlockSink;
import org.balvane.auditlog.storage.LocalBlockSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the blocks up to a trusted checkpoint, from this node's own files and from peers. One source supplies each run
 * of blocks up to a verified checkpoint, so a false block discredits its source and costs only that run.
 */
final class BlockTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(BlockTransfer.class);

    private interface Source {
        /** Returns at least the block at {@code height}, or null. */
        HistoryMessage.@Nullable Blocks readBatch(long height) throws InterruptedException;
    }

    private final HistoryClient client;
    private final PeerScheduler scheduler;
    private final ConfigurationChain configurations;
    private final LocalBlockSource localBlocks;
    private final CertifiedHeader last;
    private final BlockSink sink;
    private long certifiedHeight;

    BlockTransfer(
            HistoryClient client,
            PeerScheduler scheduler,
            ConfigurationChain configurations,
            LocalBlockSource localBlocks,
            CertifiedHeader last,
            BlockSink sink) {
        this.client = client;
        this.scheduler = scheduler;
        this.configurations = configurations;
        this.localBlocks = localBlocks;
        this.last = last;
        this.sink = sink;
    }

    /** Returns false if no source supplied one of the blocks. */
    boolean transferFrom(long firstHeight) throws IOException, InterruptedException {
        certifiedHeight = firstHeight - 1;
        MemberSet failedPeers = MemberSet.EMPTY;
        long retriedHeight = certifiedHeight;
        while (certifiedHeight < last.header().height()) {
            if (localBlocks.reachesCheckpoint(certifiedHeight + 1) && transferRun("this node", this::readLocalBatch)) {
                continue;
            }
            Integer peer = scheduler.selectPeer(failedPeers).orElse(null);
            if (peer != null) {
                failedPeers = transferRunFromPeer(peer) ? failedPeers : failedPeers.with(peer);
            } else if (retriedHeight < certifiedHeight) {
                // A peer that lacked an earlier block may hold the next one.
                failedPeers = MemberSet.EMPTY;
                retriedHeight = certifiedHeight;
            } else {
                return false;
            }
        }
        return true;
    }

    private boolean transferRunFromPeer(int peer) throws IOException, InterruptedException {
        long startNanos = scheduler.getTimeNanos();
        try {
            return transferRun("member " + peer, height -> {
                if (!scheduler.hasBudget(peer, startNanos)) {
                    return null;
                }
                return switch (client.request(
                        peer,
                        id -> new HistoryMessage.GetBlocks(
                                id, height, last.header().height()))) {
                    case HistoryMessage.Blocks batch when !batch.blocks().isEmpty() -> batch;
                    // The peer may have pruned the blocks between this node's last checkpoint and its damaged one.
                    case HistoryMessage.Unavailable _ -> readLocalBatch(height);
                    case null, default -> null;
                };
            });
        } finally {
            scheduler.chargePeer(peer, startNanos);
        }
    }

    /** Returns whether {@code source} supplied valid batches up to a checkpoint. */
    private boolean transferRun(String sourceName, Source source) throws IOException, InterruptedException {
        long startHeight = certifiedHeight;
        try {
            for (long height = startHeight + 1; ; ) {
                HistoryMessage.Blocks batch = source.readBatch(height);
                if (batch == null) {
                    break;
                }
                appendBatch(height, batch);
                if (certifiedHeight > startHeight) {
                    return true;
                }
                height += batch.blocks().size();
            }
        } catch (VerificationException | RuntimeException e) {
            // Whatever a false block causes must end only its source's run.
            LOG.warn("Rejected history from {}: {}", sourceName, e.getMessage());
        }
        sink.discardUncertifiedBlocks();
        return false;
    }

    /** Appends the blocks up to the last one that has a checkpoint, or all if none has. */
    private void appendBatch(long firstHeight, HistoryMessage.Blocks batch) throws IOException, VerificationException {
        NavigableMap<Long, CertifiedHeader> checkpoints = new TreeMap<>();
        // A checkpoint beyond a recovery point may be of a lost branch, so only a later one ends the run.
        batch.checkpoints().stream()
                .filter(certified -> configurations.isRetained(certified.header()))
                .forEach(certified -> checkpoints.put(certified.header().height(), certified));
        checkpoints.put(last.header().height(), last);
        long batchEndHeight =
                Math.min(firstHeight + batch.blocks().size() - 1, last.header().height());
        Long checkpointHeight = checkpoints.tailMap(firstHeight, true).floorKey(batchEndHeight);
        long endHeight = checkpointHeight == null ? batchEndHeight : checkpointHeight;
        for (long height = firstHeight; height <= endHeight; height++) {
            Block block = batch.blocks().get((int) (height - firstHeight));
            Committee committee = configurations.findCommittee(
                    last.header().origin(), block.header().epoch());
            // The hash chain does not cover this signature.
            if (!block.signedHeader().isAuthentic(committee)) {
                throw new VerificationException("the header at height " + height + " has a wrong signature");
            }
            sink.appendBlock(block);
            CertifiedHeader certified = checkpoints.get(height);
            if (certified != null
                    && (height == endHeight
                            || height >= certifiedHeight + HistoryMessage.CHECKPOINT_SPACING_BLOCKS
                            || block.header().handover() == Handover.CONFIGURATION)) {
                certified.verify(committee);
                sink.appendCheckpoint(certified);
                certifiedHeight = height;
            }
        }
    }

    private HistoryMessage.@Nullable Blocks readLocalBatch(long firstHeight) {
        HistoryMessage.Blocks batch = new HistoryMessage.Blocks(0, new ArrayList<>(), new ArrayList<>());
        for (long height = firstHeight; !batch.isFull(); height++) {
            Block block = localBlocks.readBlock(height);
            if (block == null) {
                break;
            }
            batch.blocks().add(block);
            Optional.ofNullable(localBlocks.readCheckpoint(height)).ifPresent(batch.checkpoints()::add);
        }
        return batch.blocks().isEmpty() ? null : batch;
    }
}
