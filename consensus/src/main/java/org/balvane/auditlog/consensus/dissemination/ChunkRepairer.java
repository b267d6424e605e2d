package org.balvane.auditlog.consensus.dissemination;

import java.util.Objects;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.ChunkRequest;
import org.balvane.auditlog.consensus.message.RelayReport;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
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
    private final CodeRatePolicy codeRate;
    private final BlockTable<ChunkState> chunkStates;
    private final Alarm alarm;

    public ChunkRepairer(
            Context context,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            NetworkEstimator estimator,
            Timeouts timeouts,
            CodeRatePolicy codeRate,
            BlockTable<ChunkState> chunkStates) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.estimator = estimator;
        this.timeouts = timeouts;
        this.codeRate = codeRate;
        this.chunkStates = chunkStates;
        this.alarm = new Alarm(context);
    }

    /** An endorsed block of which no chunk has arrived is part of a backlog. */
    boolean isRepairable(PendingBlock block) {
        ChunkState state = chunkStates.get(block);
        return state.chunks != null
                && state.failedRoundCount <= getMaxFailedRoundCount(block)
                && !(block.isEndorsed() && state.chunks.isEmpty());
    }

    public void advance() {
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
            MemberSet usable = peers.getUsable();
            activeMillis = Math.max(activeMillis, state.activeMillis);
            boolean isWidelyHeld = findHolders(block).size()
                            > context.getCommittee().getFaultLimit()
                    && (block.isCommitted() || !findRelayingHolders(block).isEmpty());
            long transferMillis = timeouts.getTransferMillis(block.getPayloadLength());
            long overdueMillis = Math.max(isWidelyHeld ? state.activeMillis : activeMillis, block.getRequiredMillis())
                    + estimator.getHopMillis()
                    + Context.TICK_MILLIS / 2
                    + transferMillis / 8;
            if (!state.isShortageReported
                    && usable.size() < block.getHeader().payload().dataChunkCount()) {
                state.isShortageReported = true;
                codeRate.recordShortage(block.getHeader(), usable);
            }
            // A relay sends its chunk before it votes, so after a quorum's votes few more chunks will come.
            if (!state.isShortageReported
                    && (block.getQuorumPreparedMillis() != Context.NEVER
                            || state.requestMillis != Context.NEVER
                            || codeRate.exceedsLimit(block.getHeader()))
                    && isDue(overdueMillis)) {
                state.isShortageReported = true;
                codeRate.recordShortage(block.getHeader(), state.relays);
            }
            long dueMillis = isWidelyHeld && state.askedHolders.isEmpty()
                    ? overdueMillis
                    : Math.max(state.failedRoundCount == 0 ? activeMillis : state.activeMillis, state.requestMillis)
                            + timeouts.getRetransmissionMillis()
                            + transferMillis * (state.failedRoundCount + 1) / 4;
            if (isDue(dueMillis) && ++state.failedRoundCount <= getMaxFailedRoundCount(block)) {
                state.requestMillis = context.getTimeMillis();
                requestChunks(block, state, isWidelyHeld);
            }
        }
    }

    /**
     * As the leader, gives the chunks of absent relays to other followers to relay. Sending them to every follower
     * directly would take several times the leader's upload.
     */
    public void onReport(int sender, RelayReport report) {
        codeRate.onReport(sender, report);
        if (report.absentRelays().isEmpty() || votes.getLeader() != context.self) {
            return;
        }
        MemberSet absent = codeRate.findAbsentRelays();
        MemberSet relays = context.getOtherVoters().subtract(absent);
        for (PendingBlock block : tree.getBlocks()) {
            ChunkState state = chunkStates.get(block);
            if (state.sentChunks.size() != context.getOtherVoters().size() || block.isCommitted()) {
                continue;
            }
            int neededCount = block.getHeader().payload().dataChunkCount() - codeRate.computeMaxCount(relays.size());
            for (int member : absent.subtract(state.replacedRelays)) {
                int[] candidates = relays.intersect(peers.getUsable())
                        .subtract(state.substitutes)
                        .toArray();
                // A substitute may itself have been found absent since it was chosen.
                if (state.substitutes.subtract(absent).size() >= neededCount || candidates.length == 0) {
                    break;
                }
                int substitute = candidates[context.random.nextInt(candidates.length)];
                state.replacedRelays = state.replacedRelays.with(member);
                state.substitutes = state.substitutes.with(substitute);
                context.send(
                        substitute, state.sentChunks.get(context.getCommittee().getChunkIndex(member, context.self)));
            }
        }
    }

    /**
     * As the leader, repeats the chunks of the blocks that few nodes hold. Followers that have lost a chunk have lost its
     * header too, so they would ask late, and then each for the whole payload.
     */
    void resendChunks(MemberSet followers) {
        for (PendingBlock block : tree.getBlocks()) {
            ChunkState state = chunkStates.get(block);
            if (state.sentChunks.size() == context.getOtherVoters().size()
                    && block.isInTerm(context.getEpoch(), votes.getTerm())
                    && !block.isCommitted()
                    && !state.isStreamed
                    && block.getHolders().size() <= context.getCommittee().getFaultLimit()) {
                for (int follower : followers.subtract(block.getHolders())) {
                    context.send(
                            follower,
                            state.sentChunks.get(context.getCommittee().getChunkIndex(follower, context.self)));
                }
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
                && !state.isStreamed
                && !state.answeredPeers.contains(sender)
                && pending.getHolders().size() < context.getQuorum()) {
            state.answeredPeers = state.answeredPeers.with(sender);
            context.send(
                    sender,
                    state.sentChunks.get(
                            state.sentChunks.size() == 1
                                    ? 0
                                    : context.getCommittee().getChunkIndex(sender, context.self)));
        }
    }

    /** An election may wait for a committed block, which its holders may have pruned. Only a fetch falls back to a snapshot. */
    private int getMaxFailedRoundCount(PendingBlock block) {
        return block.isCommitted() && votes.getElection() == null ? 0 : MAX_FAILED_ROUND_COUNT;
    }

    private void requestChunks(PendingBlock block, ChunkState state, boolean isWidelyHeld) {
        ChunkSet chunks = Objects.requireNonNull(state.chunks);
        int leader = block.getHeader().leader();
        MemberSet usable = peers.getUsable();
        if (!isWidelyHeld) {
            MemberSet senders = usable.filter(member -> !chunks.contains(
                    context.getCommittee().getChunkIndex(member == leader ? context.self : member, leader)));
            context.send(
                    senders, new ChunkRequest(block.getHeight(), block.getKey().hash(), MemberSet.EMPTY));
        }
        if (isWidelyHeld || state.failedRoundCount > 1 || chunks.getMissingCount() <= 1 + context.getStragglerLimit()) {
            // Faulty peers can claim to hold a block and not answer, so the second request goes to its leader.
            MemberSet holders = (state.askedHolders.size() == 1 && !block.isCommitted()
                            ? MemberSet.EMPTY
                            : findHolders(block))
                    .intersect(usable)
                    .subtract(state.askedHolders);
            int holder = holders.isEmpty() ? leader : selectHolder(holders, findRelayingHolders(block));
            if (holder == leader
                    && !isWidelyHeld
                    && state.failedRoundCount < MAX_FAILED_ROUND_COUNT
                    && isLeaderRepairSlow(block, chunks)) {
                return;
            }
            state.askedHolders = state.askedHolders.with(holder);
            context.send(
                    holder, new ChunkRequest(block.getHeight(), block.getKey().hash(), chunks.selectMissingIndexes()));
        }
    }

    /** Returns whether the leader would need longer than a relay's round trip to send every follower as many chunks. */
    private boolean isLeaderRepairSlow(PendingBlock block, ChunkSet chunks) {
        return timeouts.getTransferMillis((long) block.getPayloadLength() * chunks.getMissingCount())
                > 2 * estimator.getHopMillis();
    }

    /** Returns whether {@code dueMillis} has come, and otherwise wakes this node then if no tick will. */
    private boolean isDue(long dueMillis) {
        long now = context.getTimeMillis();
        if (dueMillis > now && dueMillis < now + Context.TICK_MILLIS) {
            alarm.setNoLaterThan(dueMillis);
        }
        return dueMillis <= now;
    }

    /** A node that lost the chunks of a committed block has probably lost its votes too. */
    private MemberSet findHolders(PendingBlock block) {
        return block.isCommitted()
                ? block.getHolders().union(peers.select(peer -> peer.committedHeight >= block.getHeight()))
                : block.getHolders();
    }

    /** A follower that has withheld its chunk is likely to withhold a repair too. */
    private MemberSet findRelayingHolders(PendingBlock block) {
        return findHolders(block)
                .intersect(chunkStates.get(block).relays)
                .without(block.getHeader().leader());
    }

    /** Returns the nearer of two random holders, which spreads the requests. */
    private int selectHolder(MemberSet holders, MemberSet preferred) {
        int[] candidates = (holders.intersect(preferred).isEmpty() ? holders : holders.intersect(preferred)).toArray();
        int first = candidates[context.random.nextInt(candidates.length)];
        int second = candidates[context.random.nextInt(candidates.length)];
        return estimator.getRoundTripMillis(first) <= estimator.getRoundTripMillis(second) ? first : second;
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
