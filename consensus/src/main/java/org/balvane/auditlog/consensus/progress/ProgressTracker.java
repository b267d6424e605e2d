package org.balvane.auditlog.consensus.progress;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;

/** The one definition of lag: classifies each node, this one included, by the heights that it has claimed. */
public final class ProgressTracker {
    /** Several heartbeats of an idle shard. */
    public static final long SILENCE_MILLIS = 1000;

    /** The lag beyond which a node is catching up, on a network without delay. So a longer delay is a pause or an outage, and no sample counts for more. */
    public static final long MAX_LAG_MILLIS = 2000;

    public static final long MAX_CURRENT_LAG_MILLIS = MAX_LAG_MILLIS / 8;

    /** The request for a lost chunk, its reply, the vote, and one hop of slack. */
    private static final int REPAIR_HOP_COUNT = 4;

    private final long[] heardMillis;
    private final boolean[] isDisconnected;
    private final long[] reachedHeights;
    private final VoteMatcher votes;
    private final Supplier<MemberSet> otherVoters;
    private final LongSupplier clock;
    private final Map<PeerState, MemberSet> peersByState = new EnumMap<>(PeerState.class);

    /** When each recent checkpoint became known, on a clock that stops while this process is paused. */
    private final NavigableMap<Long, Long> certifiedMillisByHeight = new TreeMap<>();

    private long certifiedHeight;
    private long unpausedMillis;
    private long repairMillis;

    /** The checkpoint at which the shard last stalled. */
    private long stalledHeight;

    /** The peers that have not voted in time for any block since then. */
    private MemberSet nonVoters = MemberSet.EMPTY;

    public ProgressTracker(Supplier<MemberSet> otherVoters, LongSupplier clock) {
        this.heardMillis = new long[Limits.MAX_MEMBER_COUNT];
        this.reachedHeights = new long[Limits.MAX_MEMBER_COUNT];
        this.votes = new VoteMatcher(Limits.MAX_MEMBER_COUNT);
        this.isDisconnected = new boolean[Limits.MAX_MEMBER_COUNT];
        this.otherVoters = otherVoters;
        this.clock = clock;
        Arrays.fill(heardMillis, Context.NEVER);
    }

    public void recordMessage(int member) {
        heardMillis[member] = clock.getAsLong();
        isDisconnected[member] = false;
    }

    /** Notes that {@code member} refuses connections. One that was silent before says nothing new. */
    public void recordDisconnection(int member) {
        isDisconnected[member] |= isReachable(member);
    }

    public boolean isDisconnected(int member) {
        return isDisconnected[member];
    }

    /** Like {@link #recordHeight}. Only votes for blocks that are or become certified count toward a score. */
    public void recordVote(int member, BlockKey block, long provenHeight) {
        recordHeight(member, block.height(), provenHeight);
        votes.recordVote(member, block);
    }

    /** Takes a block that has a checkpoint, or is an ancestor of one. */
    public void recordCertified(BlockKey block) {
        votes.recordCertified(block);
    }

    /** Credits a claim of {@code member}, but never beyond the block after {@code provenHeight}. */
    public void recordHeight(int member, long claimedHeight, long provenHeight) {
        reachedHeights[member] = Math.max(reachedHeights[member], Math.min(claimedHeight, provenHeight + 1));
    }

    /** Forgets the heights of {@code member}, which may have lost its disk. */
    public void recordRestart(int member) {
        reachedHeights[member] = 0;
    }

    /** Classifies the peers against the newest checkpoint. {@code hopMillis} is the measured delay of the quorum. */
    public void update(long newCertifiedHeight, long newUnpausedMillis, long hopMillis) {
        unpausedMillis = newUnpausedMillis;
        repairMillis = REPAIR_HOP_COUNT * hopMillis;
        if (newCertifiedHeight > certifiedHeight) {
            certifiedHeight = newCertifiedHeight;
            if (!certifiedMillisByHeight.isEmpty()
                    && certifiedMillisByHeight.lastEntry().getValue() == unpausedMillis) {
                certifiedMillisByHeight.pollLastEntry();
            }
            certifiedMillisByHeight.put(certifiedHeight, unpausedMillis);
        }
        while (certifiedMillisByHeight.size() > 1
                && classify(certifiedMillisByHeight.firstKey()) == PeerState.CATCHING_UP) {
            certifiedMillisByHeight.pollFirstEntry();
        }
        if (!certifiedMillisByHeight.isEmpty()) {
            votes.removeBelow(certifiedMillisByHeight.firstKey());
        }
        if (computeLagMillis(certifiedHeight - 1) > SILENCE_MILLIS) {
            recordStall();
        }
        for (int member : nonVoters) {
            long votedHeight = votes.getVotedHeight(member);
            if (votedHeight > stalledHeight && classify(votedHeight) == PeerState.CURRENT) {
                nonVoters = nonVoters.without(member);
            }
        }

        peersByState.clear();
        for (int member : otherVoters.get()) {
            peersByState.merge(
                    isReachable(member) ? classify(reachedHeights[member]) : PeerState.UNREACHABLE,
                    MemberSet.of(member),
                    MemberSet::union);
        }
    }

    /** Notes that the shard waits for more votes than the current peers cast. */
    public void recordStall() {
        stalledHeight = certifiedHeight;
        nonVoters = otherVoters.get();
    }

    /**
     * Returns the peers among which the quorum's delays and rates are measured. Lagging peers belong to them, or else f
     * faulty ones would decide every figure. But once the shard has resumed after a stall, peers that have still not voted
     * do not: their figures, which may be false, would hide those of the slower nodes on which the shard now depends.
     */
    public MemberSet getQuorumCandidates() {
        MemberSet candidates = getReachable();
        for (int member : nonVoters) {
            if (classify(Math.max(stalledHeight, votes.getVotedHeight(member))) != PeerState.CURRENT) {
                candidates = candidates.without(member);
            }
        }
        return candidates;
    }

    /** Returns the peers that were in {@code state} at the last {@link #update}, and have not retired since. */
    public MemberSet getPeers(PeerState state) {
        return peersByState.getOrDefault(state, MemberSet.EMPTY).intersect(otherVoters.get());
    }

    /** Returns the state of a reachable node at {@code height}. */
    public PeerState classify(long height) {
        long lagMillis = computeLagMillis(height) - repairMillis;
        return lagMillis <= MAX_CURRENT_LAG_MILLIS
                ? PeerState.CURRENT
                : lagMillis <= MAX_LAG_MILLIS ? PeerState.LAGGING : PeerState.CATCHING_UP;
    }

    /** Returns the age of the oldest checkpoint that {@code member} has not voted for, or a lower bound above {@link #MAX_LAG_MILLIS}. */
    public long getLagMillis(int member) {
        return computeLagMillis(votes.getVotedHeight(member));
    }

    /** Returns the current peers whose votes, and not only their claims, keep up with the checkpoints. */
    public MemberSet getVoters() {
        return getPeers(PeerState.CURRENT)
                .filter(member -> classify(votes.getVotedHeight(member)) == PeerState.CURRENT);
    }

    public boolean isReachable(int member) {
        return !isDisconnected[member] && heardMillis[member] >= clock.getAsLong() - SILENCE_MILLIS;
    }

    public MemberSet getReachable() {
        long sinceMillis = clock.getAsLong() - SILENCE_MILLIS;
        return otherVoters.get().filter(member -> !isDisconnected[member] && heardMillis[member] >= sinceMillis);
    }

    public long getSilenceMillis(int member) {
        return clock.getAsLong() - heardMillis[member];
    }

    private long computeLagMillis(long height) {
        Map.Entry<Long, Long> missed = certifiedMillisByHeight.higherEntry(height);
        return missed == null ? 0 : unpausedMillis - missed.getValue();
    }
}
