package org.balvane.auditlog.node.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.Pacer;
import org.balvane.auditlog.transport.api.Response;

/** Answers peers' history requests in turn, one per peer, at a bounded rate on a thread that exists only when needed. */
final class HistoryServer {
    private static final int BYTES_PER_SECOND = 48 * 1024 * 1024;

    /** What a request costs at least, so that small answers cannot keep the disk busy. */
    private static final int REQUEST_COST_BYTES = 64 * 1024;

    private final LogHistory history;
    private final HistoryNetwork network;
    private final Supplier<Response.HistoryStatus> status;
    private final Set<Integer> waitingPeers = ConcurrentHashMap.newKeySet();
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);

    @SuppressWarnings("ThreadPriorityCheck") // A thread would otherwise inherit the raised priority of the event loop.
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                    .name("history-server")
                    .daemon()
                    .priority(Thread.NORM_PRIORITY)
                    .factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    HistoryServer(LogHistory history, Supplier<Response.HistoryStatus> status, HistoryNetwork network) {
        this.status = status;
        this.history = history;
        this.network = network;
    }

    void onRequest(int member, HistoryMessage.Request request) {
        if (waitingPeers.add(member)) {
            executor.execute(() -> serve(member, request));
        }
    }

    void stop() {
        executor.shutdown();
        executor.getQueue().clear();
    }

    private void serve(int member, HistoryMessage.Request request) {
        waitingPeers.remove(member);
        Bytes response = HistoryMessage.CODEC.encode(answer(request));
        network.send(member, response);
        try {
            pacer.pace(Math.max(response.length(), REQUEST_COST_BYTES));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private HistoryMessage answer(HistoryMessage.Request request) {
        try {
            return switch (request) {
                case HistoryMessage.GetStart get -> readStart(get);
                case HistoryMessage.GetBlocks get -> readBlocks(get);
                case HistoryMessage.GetStatus get -> new HistoryMessage.Status(get.id(), status.get());
            };
        } catch (HistoryUnavailableException e) {
            return new HistoryMessage.Unavailable(request.id());
        }
    }

    private HistoryMessage readStart(HistoryMessage.GetStart request) {
        try {
            return new HistoryMessage.Start(
                    request.id(), history.readSegmentStart(request.height()).orElse(null));
        } catch (HistoryUnavailableException e) {
            long index = request.firstIndex() - 1;
            if (index < 0 || index >= request.endIndex() || request.endIndex() > history.getTreeSize()) {
                throw e;
            }
            return new HistoryMessage.Proof(
                    request.id(),
                    history.getSubtreeRoot(0, index),
                    MerkleProofs.buildInclusionProof(history, index, request.endIndex()));
        }
    }

    private HistoryMessage readBlocks(HistoryMessage.GetBlocks request) {
        List<Block> blocks = new ArrayList<>();
        Set<CertifiedHeader> checkpoints = new HashSet<>();
        long byteCount = 0;
        try {
            for (long height = request.firstHeight();
                    height <= request.lastHeight()
                            && blocks.size() < HistoryMessage.MAX_BLOCK_COUNT
                            && byteCount < HistoryMessage.TARGET_BATCH_BYTES;
                    height++) {
                Block block = history.readBlock(height);
                blocks.add(block);
                byteCount += block.encodedPayload().length();
                if (height == request.firstHeight()
                        || height % HistoryMessage.CHECKPOINT_SPACING_BLOCKS == 0
                        || byteCount >= HistoryMessage.TARGET_BATCH_BYTES
                        || block.header().handover() == Handover.CONFIGURATION) {
                    checkpoints.add(history.readCheckpoint(height));
                }
            }
        } catch (HistoryUnavailableException e) {
            // The requester takes the blocks before the failure and asks another peer for the rest.
            if (blocks.isEmpty()) {
                throw e;
            }
        }
        return new HistoryMessage.Blocks(request.id(), blocks, List.copyOf(checkpoints));
    }
}
