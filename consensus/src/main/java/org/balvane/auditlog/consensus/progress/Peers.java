package org.balvane.auditlog.consensus.progress;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PeerClaims;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** What this node has heard from each peer. All of it is unproven and steers only timing and the choice of sources. */
public final class Peers implements PeerClaims {

    static final long SILENCE_MILLIS = 1200;

    /** Allows for lost votes and for a distant or busy peer. */
    private static final int MAX_VOTING_LAG_BLOCKS = 8;

    /** At peak load this many blocks about fill a node's buffer for proposals. */
    private static final int MAX_SUPPLIED_LAG_BLOCKS = 128;

    private static final long AVOID_MILLIS = 5000;
    private static final long SERVED_BYTES_PER_MILLISECOND = 32 * 1024;
    private static final long SERVED_BURST_MILLIS = 500;

    /** The state of one peer. */
    public static final class Peer {
        public @Nullable Long bootId;

        public @Nullable Prepare newestPrepare;

        /** The highest block that it claims to hold, by a commit vote or a prepare vote that is not early. */
        private @Nullable BlockId newestHeld;

        /** The highest block for which it has sent a vote of its own. */
        public long votedHeight;

        public long committedHeight;
        public long probedMillis = Context.NEVER;

        private long heardMillis = Context.NEVER;

        private long avoidedUntilMillis = Context.NEVER;
        private long servedUntilMillis = Context.NEVER;
        private long bulkServedUntilMillis = Context.NEVER;
        private long bulkRequestedUntilMillis = Context.NEVER;
        private @Nullable Long previousBootId;
        private boolean isBootIdRepeated;

        void recordHeld(BlockId block) {
            if (newestHeld == null || block.isAfter(newestHeld)) {
                newestHeld = block;
            }
        }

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
    private final List<Peer> peers;

    public Peers(Context context) {
        this.context = context;
        this.peers = Stream.generate(Peer::new)
                .limit(context.getCommittee().getMemberCount())
                .toList();
        peers.get(context.self).bootId = context.config.bootId();
    }

    public Peer get(int member) {
        return peers.get(member);
    }

    /** Notes a message from {@code member}. Returns false if the member is muted. */
    public boolean recordMessage(int member) {
        Peer peer = peers.get(member);
        long now = context.getTimeMillis();
        if (context.isMuted(member)) {
            return false;
        }
        peer.heardMillis = now;
        return true;
    }

    /** Returns the peers heard within the last {@code periodMillis}. */
    public MemberSet getHeard(long periodMillis) {
        long since = context.getTimeMillis() - periodMillis;
        return select(peer -> peer.heardMillis >= since);
    }

    public MemberSet getReachable() {
        return getHeard(SILENCE_MILLIS);
    }

    /** Returns the peers whose own votes have about reached {@code rootHeight}. */
    public MemberSet getVoting(long rootHeight) {
        return select(peer -> peer.votedHeight >= rootHeight - MAX_VOTING_LAG_BLOCKS);
    }

    /** Returns how many running peers have not committed up to {@code lagBlocks} below {@code rootHeight}. */
    public int countLagging(long rootHeight, int lagBlocks) {
        return select(peer -> peer.committedHeight < rootHeight - lagBlocks)
                .intersect(getReachable())
                .size();
    }

    /**
     * Returns the peers that are too far below {@code rootHeight} to hold new blocks until they get there. Chunks for
     * them would only take the bandwidth that their catch-up needs.
     */
    public MemberSet getFarBehind(long rootHeight) {
        return select(peer -> Math.max(peer.votedHeight, peer.committedHeight) < rootHeight - MAX_SUPPLIED_LAG_BLOCKS);
    }

    public boolean isReachable(int member) {
        return peers.get(member).heardMillis >= context.getTimeMillis() - SILENCE_MILLIS;
    }

    /** Returns the peers that claim to hold {@code block} or a later one. */
    @Override
    public MemberSet selectHolders(BlockId block) {
        return select(peer -> peer.newestHeld != null && !block.isAfter(peer.newestHeld));
    }

    public MemberSet select(Predicate<Peer> predicate) {
        MemberSet selected = MemberSet.EMPTY;
        for (int member = 0; member < peers.size(); member++) {
            if (member != context.self && predicate.test(peers.get(member))) {
                selected = selected.with(member);
            }
        }
        return selected;
    }

    /** Notes that {@code member} did not answer a request. */
    public void avoid(int member) {
        peers.get(member).avoidedUntilMillis = context.getTimeMillis() + AVOID_MILLIS;
    }

    /** Returns the reachable peers that are not muted. */
    public MemberSet getUsable() {
        return getReachable().subtract(MemberSet.select(peers.size(), context::isMuted));
    }

    @Override
    public void recordPrepare(int voter, Prepare vote, boolean holdsBlock) {
        Peer peer = peers.get(voter);
        peer.votedHeight = Math.max(peer.votedHeight, vote.block().height());
        if (peer.newestPrepare == null || vote.block().isAfter(peer.newestPrepare.block())) {
            peer.newestPrepare = vote;
        }
        if (holdsBlock) {
            peer.recordHeld(vote.block());
        }
    }

    @Override
    public void recordCommit(int voter, BlockId block) {
        peers.get(voter).recordHeld(block);
    }

    @Override
    public void recordCheckpointVote(int voter, Checkpoint checkpoint, long committedHeight) {
        Peer peer = peers.get(voter);
        peer.votedHeight = Math.max(peer.votedHeight, checkpoint.height());
        peer.committedHeight = Math.max(peer.committedHeight, committedHeight);
    }

    @Override
    public @Nullable Long findBootId(int member) {
        return peers.get(member).bootId;
    }

    /** Picks a random unmuted peer: one of {@code holders} that answers if there is one, else any reachable one, else -1. */
    public int chooseSource(MemberSet holders) {
        long now = context.getTimeMillis();
        MemberSet reachable = getUsable();
        MemberSet responsive = reachable.intersect(select(peer -> peer.avoidedUntilMillis <= now));
        for (MemberSet choices :
                List.of(responsive.intersect(holders), reachable.intersect(holders), responsive, reachable)) {
            if (!choices.isEmpty()) {
                return choices.toArray()[context.random.nextInt(choices.size())];
            }
        }
        return -1;
    }

    /** Charges {@code byteCount} to the member's token bucket for replies. Returns false if the bucket is empty. */
    @Override
    public boolean tryServe(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = context.getTimeMillis();
        if (peer.servedUntilMillis > now + SERVED_BURST_MILLIS) {
            return false;
        }
        peer.servedUntilMillis = Math.max(peer.servedUntilMillis, now) + computeCostMillis(byteCount);
        return true;
    }

    /**
     * Like {@link #tryServe}, with a bucket for payloads, stored headers and snapshots. Peers that draw on theirs at the
     * same time share one rate, so that f liars together cannot fill this node's link or disk.
     */
    public boolean tryServeBulk(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = context.getTimeMillis();
        if (peer.bulkServedUntilMillis > now + SERVED_BURST_MILLIS) {
            return false;
        }
        int sharingCount =
                select(other -> other.bulkServedUntilMillis > now).with(member).size();
        peer.bulkServedUntilMillis =
                Math.max(peer.bulkServedUntilMillis, now) + sharingCount * computeCostMillis(byteCount);
        return true;
    }

    /**
     * Charges {@code byteCount} to this node's estimate of its bucket at {@code member}. Returns false if a request
     * could find that bucket empty, which costs a timeout. An eighth of the rate is left for range requests.
     */
    public boolean tryRequestBulk(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = context.getTimeMillis();
        if (peer.bulkRequestedUntilMillis > now + SERVED_BURST_MILLIS / 4) {
            return false;
        }
        peer.bulkRequestedUntilMillis =
                Math.max(peer.bulkRequestedUntilMillis, now) + 1 + computeCostMillis(byteCount + byteCount / 8);
        return true;
    }

    private static long computeCostMillis(long byteCount) {
        return 1 + byteCount / SERVED_BYTES_PER_MILLISECOND;
    }
}
