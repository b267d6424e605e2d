package org.balvane.auditlog.consensus.progress;

import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.PeerClaims;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** What this node has heard from each peer. All of it is unproven and steers only timing and the choice of sources. */
public final class Peers implements PeerClaims {

    /** A peer may draw its replies this far ahead of its budget. */
    public static final long SERVED_BURST_MILLIS = 500;

    /** The state of one peer. */
    public static final class Peer {
        public @Nullable Long bootId;

        public @Nullable Prepare newestPrepare;

        /** The block that it last claimed to hold, by a commit vote or a prepare vote that is not early. */
        private @Nullable BlockId newestHeld;

        /** Likewise, by a prepare vote alone. Commit votes trail these, and do not take them back. */
        private @Nullable BlockId lastPrepared;

        public long committedHeight;
        public long probedMillis = Context.NEVER;

        private long servedUntilMillis = Context.NEVER;
        private @Nullable Long previousBootId;
        private boolean isBootIdRepeated;

        public void recordBootId(long reportedBootId) {
            if (!Objects.equals(bootId, reportedBootId)) {
                isBootIdRepeated = Objects.equals(previousBootId, reportedBootId);
                previousBootId = bootId;
                bootId = reportedBootId;
            }
        }

        /** A return to the previous boot id is no restart: it comes from a delayed message or a clone. */
        public boolean hasRestartedSince(long expectedBootId) {
            return bootId != null && bootId != expectedBootId && !isBootIdRepeated;
        }
    }

    private final Context context;
    private final ProgressTracker progress;
    private final CertifiedHead head;
    private final LongUnaryOperator transferMillis;
    private final VoteDelayMeter voteDelays;
    private final List<Peer> peers;

    /** @param transferMillis the time in which the block window moves a given number of bytes */
    public Peers(
            Context context,
            ProgressTracker progress,
            CertifiedHead head,
            VoteDelayMeter voteDelays,
            LongUnaryOperator transferMillis) {
        this.context = context;
        this.progress = progress;
        this.head = head;
        this.voteDelays = voteDelays;
        this.transferMillis = transferMillis;
        this.peers = Stream.generate(Peer::new).limit(Limits.MAX_MEMBER_COUNT).toList();
        peers.get(context.self).bootId = context.config.bootId();
    }

    public Peer get(int member) {
        return peers.get(member);
    }

    /** Returns the peers that claim to hold {@code block} or a later one. */
    @Override
    public MemberSet selectHolders(BlockId block) {
        return select(peer -> peer.newestHeld != null && !block.isAfter(peer.newestHeld));
    }

    /** Returns the peers whose last claim was to hold {@code block} itself. */
    public MemberSet selectNewestHolders(BlockId block) {
        return select(peer -> block.equals(peer.newestHeld));
    }

    public MemberSet select(Predicate<Peer> predicate) {
        return context.getOtherVoters().filter(member -> predicate.test(peers.get(member)));
    }

    public MemberSet selectGuests(Predicate<Peer> predicate) {
        return context.getGuests()
                .filter(member ->
                        progress.isReachable(member) && !context.isMuted(member) && predicate.test(peers.get(member)));
    }

    /** Returns the reachable voters that are not muted. */
    public MemberSet getUsable() {
        return progress.getReachable().filter(member -> !context.isMuted(member));
    }

    @Override
    public void recordPrepare(int voter, Prepare vote, boolean holdsBlock) {
        Peer peer = peers.get(voter);
        progress.recordVote(voter, BlockKey.of(vote.block()), head.getHeight());
        if (peer.newestPrepare == null || vote.block().isAfter(peer.newestPrepare.block())) {
            peer.newestPrepare = vote;
        }
        if (holdsBlock) {
            peer.newestHeld = vote.block();
            peer.lastPrepared = vote.block();
        }
    }

    @Override
    public void recordCommit(int voter, BlockId block) {
        voteDelays.recordCommit(voter, block);
        Peer peer = peers.get(voter);
        peer.newestHeld = peer.lastPrepared != null && peer.lastPrepared.isAfter(block) ? peer.lastPrepared : block;
    }

    @Override
    public void recordCheckpointVote(int voter, Checkpoint checkpoint) {
        progress.recordVote(voter, new BlockKey(checkpoint.height(), checkpoint.headerHash()), head.getHeight());
        peers.get(voter).committedHeight = checkpoint.height() - 1;
    }

    @Override
    public @Nullable Long findBootId(int member) {
        return peers.get(member).bootId;
    }

    /** A peer may draw replies as fast as the block window moves, and at most one per millisecond. */
    @Override
    public boolean tryServe(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = context.getTimeMillis();
        if (peer.servedUntilMillis > now + SERVED_BURST_MILLIS) {
            return false;
        }
        peer.servedUntilMillis = Math.max(peer.servedUntilMillis, now) + 1 + transferMillis.applyAsLong(byteCount);
        return true;
    }

    /** Takes what a status or a heartbeat says about its sender. */
    public void recordStatus(int member, long bootId, long committedHeight) {
        Peer peer = peers.get(member);
        if (peer.hasRestartedSince(bootId)) {
            progress.recordRestart(member);
            peer.newestHeld = null;
            peer.lastPrepared = null;
        }
        peer.recordBootId(bootId);
        peer.committedHeight = committedHeight;
        progress.recordHeight(member, committedHeight, head.getHeight());
    }

    public boolean hasRestartedSince(int member, long bootId) {
        return peers.get(member).hasRestartedSince(bootId);
    }

    /** Returns whether {@code message} has become useless to {@code member} since it was queued. */
    public boolean isRedundant(int member, Message message) {
        // Data for a silent peer, or of a term that a checkpoint has superseded, would delay the blocks that the quorum
        // needs.
        long term = head.getHeader().term();
        if (!progress.isReachable(member)
                || (message instanceof Chunk old
                        && old.header().header().epoch() == head.getHeader().epoch()
                        && old.header().header().term() < term)
                || (message instanceof Forward forward
                        && forward.epoch() == head.getHeader().epoch()
                        && forward.term() < term)) {
            return true;
        }
        Peer peer = peers.get(member);
        return switch (message) {
            case Chunk chunk ->
                peer.newestHeld != null
                        && peer.newestHeld.term() == chunk.header().header().term()
                        && peer.newestHeld.height() >= chunk.header().header().height();
            case ChunkReply reply ->
                peer.committedHeight >= reply.height()
                        || (peer.newestHeld != null && peer.newestHeld.hash().equals(reply.hash()));
            case PayloadReply reply ->
                peer.committedHeight >= reply.header().header().height();
            default -> false;
        };
    }
}
