package org.balvane.auditlog.consensus.sync;

import java.util.function.Predicate;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;

/** What the sync package uses of this node's knowledge about its peers. */
final class PeerView implements RequestScheduler.Network {
    /** Half of the shallowest queue that routers commonly have. */
    private static final long MAX_IDLE_QUEUE_MILLIS = 10;

    private final Context context;
    private final Peers peers;
    private final NetworkEstimator estimator;
    private final long[] leastRoundTripMillis;

    PeerView(Context context, Peers peers, NetworkEstimator estimator) {
        this.context = context;
        this.peers = peers;
        this.estimator = estimator;
        this.leastRoundTripMillis = new long[Limits.MAX_MEMBER_COUNT];
    }

    @Override
    public long getTimeMillis() {
        return context.getTimeMillis();
    }

    @Override
    public MemberSet getUsablePeers() {
        return peers.getUsable().union(peers.selectGuests(_ -> true));
    }

    @Override
    public long getLeastRoundTripMillis(int peer) {
        long currentMillis = estimator.getRoundTripMillis(peer);
        // The estimate is 0 until the first heartbeat of a process has been echoed.
        if (leastRoundTripMillis[peer] == 0 || currentMillis < leastRoundTripMillis[peer]) {
            leastRoundTripMillis[peer] = currentMillis;
        }
        return leastRoundTripMillis[peer];
    }

    /** After a pause of this node the smoothed round trips include that pause, so the least samples replace them. */
    void onPause() {
        for (int peer : context.getOtherVoters()) {
            leastRoundTripMillis[peer] =
                    Math.min(getLeastRoundTripMillis(peer), estimator.getLeastRoundTripMillis(peer));
        }
    }

    @Override
    public long getRoundTripMillis(int peer) {
        return Math.min(estimator.getRoundTripMillis(peer), 2 * estimator.getHopMillis());
    }

    @Override
    public boolean isInboundPathIdle() {
        return isDownlinkIdle() && estimator.getLoopDelayMillis() < RequestWindow.JITTER_MILLIS;
    }

    @Override
    public boolean isDownlinkIdle() {
        return estimator.computeInboundQueueMillis() < MAX_IDLE_QUEUE_MILLIS;
    }

    /** Returns the time after which a message that a peer sent unasked is late. */
    long getLateMillis() {
        return RequestWindow.computeLateMillis(2 * Math.max(0, estimator.getHopMillis() - estimator.getWorkMillis()));
    }

    /** Returns the peers that claim to have committed a block above {@code height}. */
    MemberSet selectAhead(long height) {
        Predicate<Peers.Peer> isAhead = peer -> peer.committedHeight > height;
        return peers.select(isAhead).union(peers.selectGuests(isAhead));
    }

    /** Returns the greatest height from {@code lowHeight} to {@code highHeight} that an honest peer has reached, or the lowest. */
    long findHonestHeight(long lowHeight, long highHeight) {
        if (lowHeight >= highHeight) {
            return lowHeight;
        }
        long middleHeight = (lowHeight + highHeight) / 2;
        return includesHonestMember(selectAhead(middleHeight))
                ? findHonestHeight(middleHeight + 1, highHeight)
                : findHonestHeight(lowHeight, middleHeight);
    }

    /** Returns whether {@code members} must include an honest one. */
    boolean includesHonestMember(MemberSet members) {
        return members.subtract(context.getGuests()).size()
                > context.getCommittee().getFaultLimit();
    }
}
