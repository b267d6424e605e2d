package org.balvane.auditlog.consensus;

import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** What this node has heard from each peer. All of it is unproven and steers only timing and the choice of sources. */
final class Peers {
    /** A time before any event; adding or subtracting a duration cannot overflow. */
    static final long NEVER = Long.MIN_VALUE / 4;

    static final long SILENCE_MILLIS = 1200;

    /** Allows for lost votes and for a distant or busy peer. */
    private static final int MAX_VOTING_LAG_BLOCKS = 8;

    /** At peak load this many blocks about fill a node's buffer for proposals. */
    private static final int MAX_SUPPLIED_LAG_BLOCKS = 128;

    private static final long MUTE_MILLIS = 5000;
    private static final long AVOID_MILLIS = 5000;
    private static final long SERVED_BYTES_PER_MILLISECOND = 32 * 1024;
    private static final long SERVED_BURST_MILLIS = 500;

    /** The state of one peer. */
    static final class Peer {
        @Nullable
        Long bootId;

        @Nullable
        Prepare newestPrepare;

        /** The highest block that it claims to hold, by a commit vote or a prepare vote that is not early. */
        private @Nullable BlockId newestHeld;

        /** Whether it has sent a tentative vote since it connected. Release 0.1.0 drops tentative and early votes. */
        boolean readsFastVotes;

        /** The highest block for which it has sent a vote of its own. */
        long votedHeight;

        long committedHeight;
        long probedMillis = NEVER;

        private long heardMillis = NEVER;
        private long mutedUntilMillis = NEVER;
        private long avoidedUntilMillis = NEVER;
        private long servedUntilMillis = NEVER;
        private long bulkServedUntilMillis = NEVER;
        private long bulkRequestedUntilMillis = NEVER;
        private @Nullable Long previousBootId;
        private boolean isBootIdRepeated;

        void recordHeld(BlockId block) {
            if (newestHeld == null || block.isAfter(newestHeld)) {
                newestHeld = block;
            }
        }

        void recordBootId(long reportedBootId) {
            if (!Objects.equals(bootId, reportedBootId)) {
                isBootIdRepeated = Objects.equals(previousBootId, reportedBootId);
                previousBootId = bootId;
                bootId = reportedBootId;
            }
        }

        /** A return to the previous boot id is no restart: it comes from a delayed message or a clone. */
        boolean hasRestartedSince(long expectedBootId) {
            return bootId != null && bootId != expectedBootId && !isBootIdRepeated;
        }
    }

    private final List<Peer> peers;
    private final int self;
    private final LongSupplier clock;
    private final RandomGenerator random;

    Peers(int memberCount, int self, long bootId, LongSupplier clock, RandomGenerator random) {
        this.peers = Stream.generate(Peer::new).limit(memberCount).toList();
        this.self = self;
        this.clock = clock;
        this.random = random;
        peers.get(self).bootId = bootId;
    }

    Peer get(int member) {
        return peers.get(member);
    }

    /** Notes a message from {@code member}. Returns false if the member is muted. */
    boolean recordMessage(int member) {
        Peer peer = peers.get(member);
        long now = clock.getAsLong();
        if (now < peer.mutedUntilMillis) {
            return false;
        }
        peer.heardMillis = now;
        return true;
    }

    void mute(int member) {
        peers.get(member).mutedUntilMillis = clock.getAsLong() + MUTE_MILLIS;
    }

    /** Returns the peers heard within the last {@code periodMillis}. */
    MemberSet getHeard(long periodMillis) {
        long since = clock.getAsLong() - periodMillis;
        return select(peer -> peer.heardMillis >= since);
    }

    MemberSet getReachable() {
        return getHeard(SILENCE_MILLIS);
    }

    /** Returns the peers whose own votes have about reached {@code rootHeight}. */
    MemberSet getVoting(long rootHeight) {
        return select(peer -> peer.votedHeight >= rootHeight - MAX_VOTING_LAG_BLOCKS);
    }

    /** Returns how many running peers have not committed up to {@code lagBlocks} below {@code rootHeight}. */
    int countLagging(long rootHeight, int lagBlocks) {
        return select(peer -> peer.committedHeight < rootHeight - lagBlocks)
                .intersect(getReachable())
                .size();
    }

    /**
     * Returns the peers that are too far below {@code rootHeight} to hold new blocks until they get there. Chunks for
     * them would only take the bandwidth that their catch-up needs.
     */
    MemberSet getFarBehind(long rootHeight) {
        return select(peer -> Math.max(peer.votedHeight, peer.committedHeight) < rootHeight - MAX_SUPPLIED_LAG_BLOCKS);
    }

    boolean isReachable(int member) {
        return peers.get(member).heardMillis >= clock.getAsLong() - SILENCE_MILLIS;
    }

    /** Returns the peers that claim to hold {@code block} or a later one. */
    MemberSet selectHolders(BlockId block) {
        return select(peer -> peer.newestHeld != null && !block.isAfter(peer.newestHeld));
    }

    /** Returns the peers that may not count an early or a tentative vote. */
    MemberSet selectLegacy() {
        return select(peer -> !peer.readsFastVotes);
    }

    MemberSet select(Predicate<Peer> predicate) {
        MemberSet selected = MemberSet.EMPTY;
        for (int member = 0; member < peers.size(); member++) {
            if (member != self && predicate.test(peers.get(member))) {
                selected = selected.with(member);
            }
        }
        return selected;
    }

    /** Notes that {@code member} did not answer a request. */
    void avoid(int member) {
        peers.get(member).avoidedUntilMillis = clock.getAsLong() + AVOID_MILLIS;
    }

    /** Returns the reachable peers that are not muted. */
    MemberSet getUsable() {
        long now = clock.getAsLong();
        return getReachable().intersect(select(peer -> peer.mutedUntilMillis <= now));
    }

    /** Picks a random unmuted peer: one of {@code holders} that answers if there is one, else any reachable one, else -1. */
    int chooseSource(MemberSet holders) {
        long now = clock.getAsLong();
        MemberSet reachable = getUsable();
        MemberSet responsive = reachable.intersect(select(peer -> peer.avoidedUntilMillis <= now));
        for (MemberSet choices :
                List.of(responsive.intersect(holders), reachable.intersect(holders), responsive, reachable)) {
            if (!choices.isEmpty()) {
                return choices.toArray()[random.nextInt(choices.size())];
            }
        }
        return -1;
    }

    /** Charges {@code byteCount} to the member's token bucket for replies. Returns false if the bucket is empty. */
    boolean tryServe(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = clock.getAsLong();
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
    boolean tryServeBulk(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = clock.getAsLong();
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
    boolean tryRequestBulk(int member, long byteCount) {
        Peer peer = peers.get(member);
        long now = clock.getAsLong();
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
