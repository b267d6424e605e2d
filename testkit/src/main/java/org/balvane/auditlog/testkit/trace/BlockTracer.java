package org.balvane.auditlog.testkit.trace;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ProducerId;

/** Derives the {@link Stage}s of sampled blocks from one node's messages. It trusts them, so it suits only runs without liars. */
final class BlockTracer {
    static final int SAMPLING_INTERVAL_BLOCKS = 8;

    private final int member;
    private final int quorum;
    private final LongSupplier clockMicros;
    private final Consumer<TraceEvent> output;
    private final NavigableMap<Long, SampledBlock> blocksByHeight = new TreeMap<>();

    /** The bundles that are not checkpointed, by end sequence. */
    private final Map<ProducerId, NavigableMap<Long, PendingBundle>> bundlesByProducer = new HashMap<>();

    private long checkpointedHeight;

    private record PendingBundle(long micros, String kind, int entryCount) {}

    private static final class SampledBlock {
        final Set<Stage> reachedStages = EnumSet.noneOf(Stage.class);

        /** The voters or chunk indexes that count toward each stage. */
        final Map<Stage, BitSet> contributors = new EnumMap<>(Stage.class);

        int dataChunkCount = Integer.MAX_VALUE;
    }

    BlockTracer(int member, int quorum, LongSupplier clockMicros, Consumer<TraceEvent> output) {
        this.member = member;
        this.quorum = quorum;
        this.clockMicros = clockMicros;
        this.output = output;
    }

    /** Takes each message that this node receives, and each that it sends with itself as the {@code sender}. */
    void observeMessage(int sender, Message message) {
        switch (message) {
            case Forward forward -> addBundle(sender, forward.bundle());
            case Proposal proposal -> {
                addHeader(sender, proposal.header().header());
                addContributor(proposal.header().header().height(), Stage.PAYLOAD_RECEIVED, 0, 1);
            }
            case Chunk chunk -> {
                addHeader(sender, chunk.header().header());
                addChunk(chunk.header().header().height(), chunk.index());
            }
            case ChunkReply reply -> addChunk(reply.height(), reply.index());
            case Prepare vote -> addContributor(vote.block().height(), Stage.PREPARE_QUORUM, sender, quorum);
            case EarlyPrepare vote -> addContributor(vote.block().height(), Stage.PREPARE_QUORUM, sender, quorum);
            case CommitVote vote -> {
                // A commit vote also counts for the block's ancestors.
                for (long height :
                        blocksByHeight.headMap(vote.block().height(), true).keySet()) {
                    if (sender == member) {
                        recordStage(height, Stage.COMMIT_SENT);
                    }
                    addContributor(height, Stage.COMMIT_QUORUM, sender, quorum);
                }
            }
            default -> {}
        }
    }

    void observeCheckpoint(Block block) {
        long height = block.header().height();
        recordStage(height, Stage.CHECKPOINTED);
        for (Bundle bundle : block.payload().bundles()) {
            NavigableMap<Long, PendingBundle> pending = bundlesByProducer.get(bundle.getProducer());
            if (pending != null) {
                // The leader may have concatenated several bundles.
                Map<Long, PendingBundle> saved = pending.headMap(bundle.getEndSequence(), true);
                if (isSampled(height)) {
                    saved.forEach((endSequence, part) -> output.accept(new TraceEvent(
                            part.micros(),
                            part.kind(),
                            List.of(height, bundle.getProducer().toLong(), endSequence, (long) part.entryCount()))));
                }
                saved.clear();
            }
        }
        checkpointedHeight = height;
        blocksByHeight.headMap(height, true).clear();
    }

    private void addBundle(int sender, Bundle bundle) {
        bundlesByProducer
                .computeIfAbsent(bundle.getProducer(), _ -> new TreeMap<>())
                .putIfAbsent(
                        bundle.getEndSequence(),
                        new PendingBundle(
                                clockMicros.getAsLong(),
                                sender == member ? TraceEvent.FORWARD_SENT : TraceEvent.FORWARD_RECEIVED,
                                bundle.getEntries().size()));
    }

    private void addHeader(int sender, BlockHeader header) {
        if (isSampled(header.height())) {
            getBlock(header.height()).dataChunkCount = header.payload().dataChunkCount();
            boolean isOwn = sender == member && header.leader() == member;
            recordStage(header.height(), isOwn ? Stage.PROPOSED : Stage.HEADER_RECEIVED);
        }
    }

    private void addChunk(long height, int index) {
        if (isSampled(height)) {
            addContributor(height, Stage.PAYLOAD_RECEIVED, index, getBlock(height).dataChunkCount);
        }
    }

    private void addContributor(long height, Stage stage, int contributor, int requiredCount) {
        if (isSampled(height)) {
            BitSet contributors = getBlock(height).contributors.computeIfAbsent(stage, _ -> new BitSet());
            contributors.set(contributor);
            if (contributors.cardinality() >= requiredCount) {
                recordStage(height, stage);
            }
        }
    }

    private void recordStage(long height, Stage stage) {
        if (isSampled(height) && getBlock(height).reachedStages.add(stage)) {
            output.accept(new TraceEvent(clockMicros.getAsLong(), stage.name(), List.of(height)));
        }
    }

    private SampledBlock getBlock(long height) {
        return blocksByHeight.computeIfAbsent(height, _ -> new SampledBlock());
    }

    private boolean isSampled(long height) {
        return height > checkpointedHeight && height % SAMPLING_INTERVAL_BLOCKS == 0;
    }
}
