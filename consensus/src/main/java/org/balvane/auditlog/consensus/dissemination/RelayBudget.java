package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import org.balvane.auditlog.consensus.congestion.CongestionController;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.MemberSet;

/**
 * Equalizes the uplinks: a node relays fewer copies of its chunk by the bytes that it forwards to the leader. The
 * members' shares of the log add up to one, so a recipient loses one or two chunks of a block on average. Nodes
 * with saturated links also send and receive fewer chunks (journal/narrow-members.md).
 */
public final class RelayBudget {
    /** One in this many chunks from and to a narrow link is omitted: half of the spare chunks at the default code rate. */
    private static final int NARROW_OMISSION_PERIOD = 8;

    /** With its parity, a forward takes about 1.4 times its length at peak load, and up to 3 times if it is one packet. */
    private static final double FORWARD_COST_FACTOR = 1.75;

    private final Context context;
    private final NetworkEstimator estimator;
    private final Uplink uplink;
    private final SlidingSum ownBytes = new SlidingSum();
    private final SlidingSum totalBytes = new SlidingSum();
    private double ownShare;

    public RelayBudget(Context context, NetworkEstimator estimator, Uplink uplink) {
        this.context = context;
        this.estimator = estimator;
        this.uplink = uplink;
    }

    public void onCheckpoint(List<Block> blocks) {
        long now = context.getTimeMillis();
        for (Block block : blocks) {
            totalBytes.add(now, block.header().payload().length());
            ownBytes.add(
                    now,
                    block.payload().bundles().stream()
                            .filter(bundle -> bundle.getProducer().member() == context.self)
                            .mapToLong(Bundle::getEncodedLength)
                            .sum());
        }
        long startMillis = now - ProgressTracker.SILENCE_MILLIS;
        ownShare = (double) ownBytes.getSince(startMillis) / (double) Math.max(1, totalBytes.getSince(startMillis));
    }

    /** Returns the {@code followers} that get this node's chunk of the block of {@code header}. */
    MemberSet selectRecipients(MemberSet followers, BlockHeader header) {
        int dataChunkCount = header.payload().dataChunkCount();
        // A small shard has no chunk to spare, and a k below the quorum shows that relays are failing.
        if (context.getStragglerLimit() == 0 || dataChunkCount < context.getQuorum()) {
            return followers;
        }
        MemberSet recipients = followers.filter(member -> !isOmittedForNarrowLink(member, header.height()));
        for (long count = Math.round(FORWARD_COST_FACTOR * ownShare * dataChunkCount);
                count > 0 && !recipients.isEmpty();
                count--) {
            recipients = recipients.without(recipients.toArray()[context.random.nextInt(recipients.size())]);
        }
        return recipients;
    }

    /** If every quorum has a limited link, the leader slows down instead, and the spare chunks cover its losses. */
    private boolean isOmittedForNarrowLink(int recipient, long height) {
        return (context.self + recipient + height) % NARROW_OMISSION_PERIOD == 0
                && estimator.getPeerRate() >= CongestionController.UNLIMITED_RATE
                && (uplink.isSaturated() || estimator.isSaturated(recipient));
    }
}
