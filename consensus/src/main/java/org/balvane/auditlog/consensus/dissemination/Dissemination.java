package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import java.util.function.Function;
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
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Gets the payloads of new blocks to all nodes: the leader codes each into one chunk per follower, and each follower
 * relays its chunk to the others. Blocks that it does not deliver are left to state sync.
 */
public final class Dissemination {
    private final Context context;
    private final Uplink uplink;
    private final CodeRatePolicy codeRate;
    private final BlockTable<ChunkState> chunkStates;
    private final BlockReceiver receiver;
    private final ChunkRepairer repairer;
    private final EarlyBlocks earlyBlocks;
    private long repairedOverflowMillis = Context.NEVER;

    public Dissemination(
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

    /** Returns the leader's function that encodes the payload of the block after {@code parent}. It may run on any thread. */
    public Function<Bytes, CodedPayload> createEncoder(LedgerState parent, Leadership leadership) {
        int followerCount = context.getOtherVoters().size();
        boolean isWhole = parent.getHeader().height() < leadership.startHeight();
        // The block after a term start has a deadline, so it does not rely on peers that only seem current.
        int dataChunkCount = parent.getHeader().isTermStart() ? codeRate.getMinCount() : codeRate.getDataChunkCount();
        // A whole block takes as long on the slowest link of the quorum as k coded ones.
        // At the onset of a load that link is unknown, and whole blocks that overflow it are slow to repair.
        long maxUncodedBytes = Math.min(
                context.config.tuning().maxUncodedFanOutBytes(),
                Math.max(
                        (long) Message.PACKET_BYTES * followerCount,
                        uplink.isRateUnproven() ? 0 : uplink.getQuorumRate() * Uplink.BURST_MILLIS));
        return payload -> new CodedPayload(
                payload,
                isWhole || (long) payload.length() * followerCount <= maxUncodedBytes ? 0 : dataChunkCount,
                followerCount);
    }

    /** Sends the payload of {@code block} under its signed header. {@code pending} is null if the root has passed its height. */
    public void sendBlock(Block block, CodedPayload payload, @Nullable PendingBlock pending) {
        List<Chunk> chunks = payload.createChunks(block.signedHeader());
        if (chunks.isEmpty()) {
            context.broadcast(new Proposal(block.signedHeader(), block.encodedPayload()));
            return;
        }
        for (int follower : receiver.getRecipients()) {
            context.send(follower, chunks.get(context.getCommittee().getChunkIndex(follower, context.self)));
        }
        if (pending != null) {
            chunkStates.get(pending).recordSent(chunks, uplink);
        }
    }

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

    /** Returns whether parts of {@code block} are still expected or being repaired. */
    public boolean isReceiving(PendingBlock block) {
        return repairer.isRepairable(block);
    }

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
