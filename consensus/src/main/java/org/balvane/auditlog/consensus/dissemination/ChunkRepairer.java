package org.balvane.auditlog.consensus.dissemination;

import java.util.Objects;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.ChunkRequest;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.coding.ReedSolomon;

/**
 * Replaces lost chunks. While few nodes hold a block, each chunk is asked of the node that sent it, so that repair
 * spreads over all links as the block did. Otherwise one holder supplies the missing data chunks.
 */
public final class ChunkRepairer {
    /** After this many rounds of requests without a new chunk, the whole payload is fetched. */
    private static final int MAX_FAILED_ROUND_COUNT = 3;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final NetworkEstimator estimator;
    private final Timeouts timeouts;
    private final RedundancyPolicy redundancy;
    private final BlockTable<ChunkState> chunkStates;
    private final Alarm alarm;

    public ChunkRepairer(
            Context context,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            NetworkEstimator estimator,
            Timeouts timeouts,
            RedundancyPolicy redundancy,
            BlockTable<ChunkState> chunkStates) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.estimator = estimator;
        this.timeouts = timeouts;
        this.redundancy = redundancy;
        this.chunkStates = chunkStates;
        this.alarm = new Alarm(context);
    }

    /** An endorsed block of which no chunk has arrived is part of a backlog. */
    boolean isRepairable(PendingBlock block) {
        ChunkState state = chunkStates.get(block);
        return state.chunks != null
                && state.failedRoundCount <= MAX_FAILED_ROUND_COUNT
                && !(block.isEndorsed() && state.chunks.isEmpty());
    }

    public void advance() {
        long now = context.getTimeMillis();
        // Senders work in order of height, so a block's chunks are not late while those of a lower one arrive.
        long activeMillis = Context.NEVER;
        for (PendingBlock block : tree.getBlocks()) {
            if (block.findBlock() != null
                    || !block.isProposed()
                    || block.isBusy()
                    || !isRepairable(block)
                    || !(block.isRequired(votes.getTerm()) || block.isInTerm(context.getEpoch(), votes.getTerm()))) {
                continue;
            }
            ChunkState state = chunkStates.get(block);
            activeMillis = Math.max(activeMillis, state.activeMillis);
            boolean isWidelyHeld =
                    block.getHolders().size() > context.getCommittee().getFaultLimit();
            long transferMillis = timeouts.getTransferMillis(block.getPayloadLength());
            long dueMillis = isWidelyHeld && state.askedHolders.isEmpty()
                    ? Math.max(state.activeMillis, block.getRequiredMillis())
                            + estimator.getHopMillis()
                            + Context.TICK_MILLIS / 2
                            + transferMillis / 8
                    : (state.failedRoundCount == 0 ? activeMillis : state.activeMillis)
                            + timeouts.getRetransmissionMillis()
                            + transferMillis * (state.failedRoundCount + 1) / 4;
            if (dueMillis > now) {
                if (isWidelyHeld && dueMillis < now + Context.TICK_MILLIS) {
                    alarm.setNoLaterThan(dueMillis);
                }
            } else if (++state.failedRoundCount <= MAX_FAILED_ROUND_COUNT) {
                state.activeMillis = now;
                requestChunks(block, state, isWidelyHeld);
            }
        }
    }

    public void onRequest(int sender, ChunkRequest request) {
        PendingBlock pending = tree.find(new BlockKey(request.height(), request.hash()));
        if (pending == null) {
            serveCommitted(sender, request);
            return;
        }
        ChunkState state = chunkStates.get(pending);
        if (context.getTimeMillis() - state.answeredMillis >= timeouts.getRetransmissionMillis() / 2) {
            state.answeredMillis = context.getTimeMillis();
            state.answeredPeers = MemberSet.EMPTY;
        }
        Block block = pending.findBlock();
        if (!request.chunkIndexes().isEmpty()) {
            if (block != null) {
                sendDataChunks(sender, block, request);
            }
        } else if (!state.sentChunks.isEmpty()
                && !state.answeredPeers.contains(sender)
                && pending.getHolders().size() < context.getQuorum()) {
            state.answeredPeers = state.answeredPeers.with(sender);
            context.send(
                    sender,
                    state.sentChunks.get(
                            state.sentChunks.size() == 1 ? 0 : ChunkSet.getChunkIndex(sender, context.self)));
        }
        state.requesters = state.requesters.with(sender);
        if (state.requesters.size() > context.getCommittee().getFaultLimit()) {
            redundancy.recordChunkShortage();
        }
    }

    private void requestChunks(PendingBlock block, ChunkState state, boolean isWidelyHeld) {
        ChunkSet chunks = Objects.requireNonNull(state.chunks);
        int leader = block.getHeader().leader();
        MemberSet usable = peers.getUsable();
        if (!isWidelyHeld) {
            MemberSet senders = usable.intersect(MemberSet.select(
                    context.getCommittee().getMemberCount(),
                    member -> !chunks.contains(
                            ChunkSet.getChunkIndex(member == leader ? context.self : member, leader))));
            context.send(
                    senders, new ChunkRequest(block.getHeight(), block.getKey().hash(), MemberSet.EMPTY));
        }
        if (isWidelyHeld || state.failedRoundCount > 1 || chunks.getMissingCount() <= 1 + context.getStragglerLimit()) {
            // Faulty peers can claim to hold a block and not answer, so the second request goes to its leader.
            MemberSet holders = (state.askedHolders.size() == 1 && !block.isCommitted()
                            ? MemberSet.EMPTY
                            : block.getHolders())
                    .intersect(usable)
                    .subtract(state.askedHolders);
            int holder = holders.isEmpty() ? leader : holders.toArray()[context.random.nextInt(holders.size())];
            state.askedHolders = state.askedHolders.with(holder);
            context.send(
                    holder, new ChunkRequest(block.getHeight(), block.getKey().hash(), chunks.selectMissingIndexes()));
        }
    }

    private void serveCommitted(int sender, ChunkRequest request) {
        if (!request.chunkIndexes().isEmpty()
                && request.height() >= 1
                && request.height() <= tree.getRootHeight()
                && peers.tryServe(sender, DeliveryWindow.MIN_BYTES)) {
            context.store.readBlock(request.height(), block -> {
                if (block != null && block.header().computeHash().equals(request.hash())) {
                    sendDataChunks(sender, block, request);
                }
            });
        }
    }

    private void sendDataChunks(int recipient, Block block, ChunkRequest request) {
        Bytes payload = block.encodedPayload();
        int dataChunkCount = block.header().payload().dataChunkCount();
        for (int index : request.chunkIndexes()) {
            if (index >= dataChunkCount) {
                return;
            }
            int chunkLength = ReedSolomon.getChunkLength(payload.length(), dataChunkCount);
            if (!peers.tryServe(recipient, chunkLength)) {
                return;
            }
            byte[] padded = new byte[chunkLength];
            int start = Math.min(index * chunkLength, payload.length());
            int length = Math.min(chunkLength, payload.length() - start);
            payload.slice(start, length).asByteBuffer().get(padded, 0, length);
            context.send(recipient, new ChunkReply(request.height(), request.hash(), index, Bytes.wrap(padded)));
        }
    }
}
