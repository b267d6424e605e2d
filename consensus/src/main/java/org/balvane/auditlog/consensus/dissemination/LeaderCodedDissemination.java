package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.congestion.CongestionController;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.ChunkRequest;
import org.balvane.auditlog.consensus.message.DisseminationMessage;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RelayReport;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** The leader codes a payload into one chunk per follower, and each follower relays its chunk to the others. */
public final class LeaderCodedDissemination implements Dissemination {
    /** Keeps a chunk within one message of the datagram path. */
    private static final long MAX_CHUNK_BYTES = 192 * 1024;

    /** With shorter chunks, headers, parity and votes take over a fifth of a link. */
    private static final long EFFICIENT_CHUNK_BYTES = 10L * Message.PACKET_BYTES;

    private final class CodedPayload implements Encoding {
        private final int dataChunkCount;
        private final List<Bytes> pieces;
        private final MemoryTree chunkTree;

        CodedPayload(Bytes payload, int dataChunkCount) {
            this.dataChunkCount = dataChunkCount;
            this.pieces = dataChunkCount == 0
                    ? List.of()
                    : ReedSolomon.encode(
                            payload, dataChunkCount, context.getOtherVoters().size());
            this.chunkTree =
                    new MemoryTree(pieces.stream().map(MerkleHashes::hashLeaf).toList());
        }

        @Override
        public int dataChunkCount() {
            return dataChunkCount;
        }

        @Override
        public Hash chunkRoot() {
            return pieces.isEmpty() ? Hash.ZERO : MerkleProofs.computeRoot(chunkTree, pieces.size());
        }

        @Override
        public void send(Block block, @Nullable PendingBlock pending) {
            if (pieces.isEmpty()) {
                context.broadcast(new Proposal(block.signedHeader(), block.encodedPayload()));
                return;
            }
            List<Chunk> chunks = IntStream.range(0, pieces.size())
                    .mapToObj(index -> new Chunk(
                            block.signedHeader(),
                            index,
                            MerkleProofs.buildInclusionProof(chunkTree, index, pieces.size()),
                            pieces.get(index)))
                    .toList();
            for (int follower : receiver.getRecipients()) {
                context.send(follower, chunks.get(context.getCommittee().getChunkIndex(follower, context.self)));
            }
            if (pending != null) {
                chunkStates.get(pending).sentChunks = chunks;
            }
        }
    }

    private final Context context;
    private final Uplink uplink;
    private final CodeRatePolicy codeRate;
    private final BlockTable<ChunkState> chunkStates;
    private final BlockReceiver receiver;
    private final ChunkRepairer repairer;
    private final EarlyBlocks earlyBlocks;
    private long repairedOverflowMillis = Context.NEVER;

    public LeaderCodedDissemination(
            Context context,
            Uplink uplink,
            CodeRatePolicy codeRate,
            BlockTable<ChunkState> chunkStates,
            BlockReceiver receiver,
            ChunkRepairer repairer,
            EarlyBlocks earlyBlocks) {
        this.context = context;
        this.uplink = uplink;
        this.codeRate = codeRate;
        this.chunkStates = chunkStates;
        this.receiver = receiver;
        this.repairer = repairer;
        this.earlyBlocks = earlyBlocks;
    }

    @Override
    public Function<Bytes, Encoding> createEncoder(LedgerState parent, Leadership leadership) {
        Tuning tuning = context.config.tuning();
        boolean isWhole = tuning.sendWholeBlocks() || parent.getHeader().height() < leadership.startHeight();
        // The block after a term start has a deadline, so it does not rely on peers that only seem current.
        int dataChunkCount = parent.getHeader().isTermStart() ? codeRate.getMinCount() : codeRate.getDataChunkCount();
        // A whole block takes as long on the slowest link of the quorum as k coded ones.
        // At the onset of a load that link is unknown, and whole blocks that overflow it are slow to repair.
        long maxUncodedBytes = Math.min(
                tuning.maxUncodedFanOutBytes(),
                Math.max(
                        (long) Message.PACKET_BYTES * context.getOtherVoters().size(),
                        uplink.isRateUnproven() ? 0 : uplink.getQuorumRate() * Uplink.BURST_MILLIS));
        return payload -> new CodedPayload(
                payload,
                isWhole || (long) payload.length() * context.getOtherVoters().size() <= maxUncodedBytes
                        ? 0
                        : dataChunkCount);
    }

    @Override
    public long getMaxPayloadBytes() {
        // Chunks from many peers meet in one buffer, so each should take a millisecond, and at most a burst.
        long chunkBytes = Math.max(
                uplink.getQuorumRate(), Math.min(uplink.getQuorumRate() * Uplink.BURST_MILLIS, EFFICIENT_CHUNK_BYTES));
        chunkBytes = Math.max(
                chunkBytes,
                uplink.getRate()
                        * uplink.getProbeMillis()
                        / context.getOtherVoters().size());
        chunkBytes = Math.max(
                chunkBytes,
                uplink.getQuorumRate()
                        * uplink.getMinBlockMillis()
                        / context.getOtherVoters().size());
        return codeRate.getDataChunkCount() * Math.clamp(chunkBytes, Message.PACKET_BYTES, MAX_CHUNK_BYTES);
    }

    @Override
    public long getMinIntervalMillis() {
        return Math.max(
                uplink.getRate() == CongestionController.UNLIMITED_RATE
                        ? uplink.getProbeMillis()
                        : Math.min(
                                uplink.getProbeMillis(),
                                context.getOtherVoters().size() * MAX_CHUNK_BYTES / uplink.getRate()),
                Math.max(
                        Math.min(
                                uplink.getMinBlockMillis(),
                                context.getOtherVoters().size() * MAX_CHUNK_BYTES / uplink.getQuorumRate()),
                        Math.min(
                                context.getOtherVoters().size() * Uplink.BURST_MILLIS,
                                context.getOtherVoters().size() * EFFICIENT_CHUNK_BYTES / uplink.getQuorumRate())));
    }

    @Override
    public void onMessage(int sender, DisseminationMessage message) {
        switch (message) {
            case Chunk chunk -> earlyBlocks.onChunk(sender, chunk);
            case Proposal proposal -> {
                earlyBlocks.onProposal(sender, proposal);
                context.markChanged();
            }
            case RelayReport report -> repairer.onReport(sender, report);
            case ChunkRequest request -> repairer.onRequest(sender, request);
            case ChunkReply reply -> receiver.onChunkReply(sender, reply);
        }
    }

    @Override
    public boolean isReceiving(PendingBlock block) {
        return repairer.isRepairable(block);
    }

    @Override
    public void advance() {
        earlyBlocks.advance();
        if (uplink.getOverflowMillis() > repairedOverflowMillis) {
            repairedOverflowMillis = uplink.getOverflowMillis();
            repairer.resendChunks(receiver.getRecipients());
        }
        repairer.advance();
        codeRate.advance();
    }
}
