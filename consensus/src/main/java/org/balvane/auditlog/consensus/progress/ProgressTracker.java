package org.balvane.auditlog.consensus.progress;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;

/** The one definition of lag: classifies each node, this one included, by the heights that it has claimed. */
public final class ProgressTracker {
    /** Several heartbeats of an idle shard. */
    public static final long SILENCE_MILLIS = 1000;

    /** The lag beyond which a node is catching up, on a network without delay. */
    public static final long MAX_LAG_MILLIS = 2000;

    private static final long MAX_CURRENT_LAG_MILLIS = MAX_LAG_MILLIS / 8;

    /** The request for a lost chunk, its reply, the vote, and one hop of slack. */
    private static final int REPAIR_HOP_COUNT = 4;

    private final long[] heardMillis;
    private final boolean[] isDisconnected;
    private final long[] reachedHeights;
    private final long[] votedHeights;
    private final MemberSet others;
    private final LongSupplier clock;
    private final Map<PeerState, MemberSet> peersByState = new EnumMap<>(PeerState.class);

    /** When each recent checkpoint became known, on a clock that stops while this process is paused. */
    private final NavigableMap<Long, Long> certifiedMillisByHeight = new TreeMap<>();

    private long certifiedHeight;
    private long unpausedMillis;
    private long repairMillis;

    public ProgressTracker(int memberCount, int self, LongSupplier clock) {
        this.heardMillis = new long[memberCount];
        this.reachedHeights = new long[memberCount];
        this.votedHeights = new long[memberCount];
        this.isDisconnected = new boolean[memberCount];
        this.others = MemberSet.ofAll(memberCount).without(self);
        this.clock = clock;
        Arrays.fill(heardMillis, Context.NEVER);
    }

    public void recordMessage(int member) {
        heardMillis[member] = clock.getAsLong();
        isDisconnected[member] = false;
    }

    /** Notes that the connection of {@code member} has closed. One that was silent before says nothing new. */
    public void recordDisconnection(int member) {
        isDisconnected[member] |= isReachable(member);
    }

    public boolean isDisconnected(int member) {
        return isDisconnected[member];
    }

    /** Like {@link #recordHeight}. Only votes count toward a score. */
    public void recordVote(int member, long claimedHeight, long provenHeight) {
        recordHeight(member, claimedHeight, provenHeight);
        votedHeights[member] = Math.max(votedHeights[member], Math.min(claimedHeight, provenHeight + 1));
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
        peersByState.clear();
        for (int member : others) {
            peersByState.merge(
                    isReachable(member) ? classify(reachedHeights[member]) : PeerState.UNREACHABLE,
                    MemberSet.of(member),
                    MemberSet::union);
        }
    }

    /** Returns the peers that were in {@code state} at the last {@link #update}. */
    public MemberSet getPeers(PeerState state) {
        return peersByState.getOrDefault(state, MemberSet.EMPTY);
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
        return computeLagMillis(votedHeights[member]);
    }

    public boolean isReachable(int member) {
        return !isDisconnected[member] && heardMillis[member] >= clock.getAsLong() - SILENCE_MILLIS;
    }

    public MemberSet getReachable() {
        long sinceMillis = clock.getAsLong() - SILENCE_MILLIS;
        return MemberSet.select(
                heardMillis.length, member -> !isDisconnected[member] && heardMillis[member] >= sinceMillis);
    }

    public long getSilenceMillis(int member) {
        return clock.getAsLong() - heardMillis[member];
    }

    private long computeLagMillis(long height) {
        Map.Entry<Long, Long> missed = certifiedMillisByHeight.higherEntry(height);
        return missed == null ? 0 : unpausedMillis - missed.getValue();
    }
}
