package org.balvane.auditlog.consensus.congestion;

import java.util.Arrays;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PathSample;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.MemberSet;

/** Carries every message that the replica sends. It paces them at the controller's rate, and adds the heartbeats. */
public final class Uplink {
    /** The credit that may accumulate. It is well below any buffer, and lets several messages share one wake-up. */
    public static final long BURST_MILLIS = 4;

    /** A paced message waits for a processor when it is created, and again for its timer, and these waits vary. */
    private static final int LOOP_DELAYS_PER_BURST = 3;

    /** Neither parity nor spare chunks make up for this loss. */
    private static final double OVERFLOW_LOSS_RATE = 0.25;

    /** The parity of one batch reliably repairs this many expected packet losses. */
    private static final int REPAIRABLE_LOSS_COUNT = 12;

    private final Context context;
    private final ReplicaHost host;
    private final BlockTree tree;
    private final Peers peers;
    private final NetworkEstimator estimator;
    private final BlockWindow window;
    private final CongestionController controller;
    private final SendQueue queue = new SendQueue();
    private final ReplyShares replyShares;
    private double creditBytes;
    private double unpaidControlBytes;
    private long creditedMillis = Context.NEVER;
    private boolean isDrainScheduled;
    private boolean arePeersSaturated;
    private boolean isAnyPathCongested;
    private long heartbeatMillis = Context.NEVER;
    private long roundStartMillis;
    private long overflowMillis = Context.NEVER;
    private long roundBytes;
    private long tickStartMillis;
    private long tickBytes;

    /** The highest send rate of any tick in this round. */
    private double peakRate;

    /** The part of {@link #roundBytes} that had the lowest priority, and so took only what the shard left unused. */
    private long roundSpareBytes;

    private boolean isMostlySpare;

    /** The peer whose request is being answered, or -1. */
    private int requester = -1;

    /** Decided once per request, so that an answer in several messages is sent whole or not at all. */
    private boolean isControlShareUsedUp;

    public Uplink(
            Context context,
            ReplicaHost host,
            BlockTree tree,
            Peers peers,
            NetworkEstimator estimator,
            BlockWindow window) {
        this.context = context;
        this.host = host;
        this.tree = tree;
        this.peers = peers;
        this.estimator = estimator;
        this.window = window;
        this.controller = new CongestionController();
        this.replyShares = new ReplyShares(context::getVoterCount);
    }

    /** Charges what {@code handler} sends to {@code member} to that peer's share. Repairs for one peer always are. */
    public void serveRequest(int member, Runnable handler) {
        requester = member;
        isControlShareUsedUp = replyShares.isUsedUp(member, Priority.CONTROL, context.getTimeMillis());
        handler.run();
        requester = -1;
    }

    public void send(MemberSet recipients, Message message) {
        int peer = recipients.size() == 1 ? recipients.toArray()[0] : -1;
        if (peer >= 0 && (message.getPriority() == Priority.CATCH_UP || !tryChargeReply(peer, message))) {
            // A control reply would be outdated after waiting, and its request is repeated.
            if (message.getPriority() != Priority.CONTROL) {
                queue.add(peer, message, Priority.CATCH_UP);
                drainQueue();
            }
        } else if (message.getPriority() == Priority.CONTROL) {
            transmit(recipients, message);
            // A heartbeat that leaves with a vote shares its packet.
            if (message instanceof CommitVote && recipients.equals(context.getOtherVoters())) {
                sendHeartbeats(Context.TICK_MILLIS);
            }
        } else if (queue.isEmpty() && refillCredit() >= (long) message.estimateWireBytes() * (recipients.size() - 1)) {
            transmit(recipients, message);
        } else {
            // Each node begins with another peer, so that the relays of one block do not reach a peer all at once.
            int slotCount = context.getSlotCount();
            for (int offset = 1; offset < slotCount; offset++) {
                int member = (context.self + offset) % slotCount;
                if (recipients.contains(member)) {
                    queue.add(member, message, message.getPriority());
                }
            }
            drainQueue();
        }
    }

    public void tick() {
        long now = context.getTimeMillis();
        peakRate =
                Math.max(peakRate, (double) tickBytes / (double) Math.max(Context.TICK_MILLIS, now - tickStartMillis));
        tickStartMillis = now;
        tickBytes = 0;
        PathSample sample = estimator.findSample(roundStartMillis, now, window.getExcessMillis());
        if (sample != null && now > roundStartMillis) {

            // Followers complain about a leader's backlog unless it sends about a third of their rate.
            controller.setCompetitiveRate(isLeading() ? estimator.getPeerRate() / 2 : 0);
            controller.setPathCount(estimator.countPeers(_ -> true));
            // The next sample must show the effect of a decrease, and not its cause again.
            boolean hasRateFallen = controller.finishRound(
                    now - roundStartMillis, roundBytes, peakRate, sample, arePeersSaturated || isLeaderSaturated());
            overflowMillis = hasRateFallen && sample.lossRate() > OVERFLOW_LOSS_RATE ? now : overflowMillis;
            estimator.startSample(hasRateFallen ? now : 0);
            roundStartMillis = now;
            isMostlySpare = 2 * roundSpareBytes > roundBytes;
            roundBytes = 0;
            roundSpareBytes = 0;
            peakRate = 0;
            isAnyPathCongested =
                    Arrays.stream(context.getOtherVoters().toArray()).anyMatch(this::isPathCongested);
            arePeersSaturated = estimator.countPeers(Heartbeat::isSaturated)
                    > context.getCommittee().getFaultLimit();
            estimator.setOwnPacingRate(controller.getRate());
        }

        // A peer learns this node's height from heartbeats, so they come often enough for it to count as current.
        sendHeartbeats(tree.getBlocks().isEmpty() ? ProgressTracker.MAX_CURRENT_LAG_MILLIS : 2 * Context.TICK_MILLIS);
    }

    /** Returns the pacing rate in bytes per millisecond. */
    public long getRate() {
        return controller.getRate();
    }

    /** Returns whether this node, or a part of every quorum, sends about as much as the paths to the quorum carry. */
    public boolean isSaturated() {
        return isOwnLinkSaturated() || arePeersSaturated;
    }

    /** Returns whether this node's messages queue at a limit that every quorum has met, so that a successor's would too. */
    public boolean isQueueAtCommonLimit() {
        return arePeersSaturated && estimator.computeMedianQueueMillis() > CongestionController.QUEUE_THRESHOLD_MILLIS;
    }

    /** Returns the payload bytes of the proposed blocks. The leader chooses their lengths, so at most this node's block window counts. */
    public long getInFlightBytes() {
        return Math.min(tree.sumPayloadBytes(PendingBlock::isProposed), window.getBytes());
    }

    /** Returns whether this node has just begun to send far more than its paths have delivered. */
    public boolean isRateUnproven() {
        return controller.isRateUnproven(Math.max(peakRate, (double) tickBytes / Context.TICK_MILLIS));
    }

    /** Returns when the rate last fell because a full buffer had dropped most messages of several packets. */
    public long getOverflowMillis() {
        return overflowMillis;
    }

    public boolean isAnyPathCongested() {
        return isAnyPathCongested;
    }

    /** Returns whether the path to {@code member}, which need not belong to the quorum, is congested. */
    public boolean isPathCongested(int member) {
        return controller.isCongested(estimator.getSample(member));
    }

    /** Returns whether the quorum's links or that of {@code member} are saturated, which {@code member} can pretend. */
    public boolean isLimited(int member) {
        return isSaturated() || estimator.isSaturated(member) || isPathCongested(member);
    }

    /** Returns the lesser of the peers' rate and the rate that {@code member} claims. Pacing enforces this node's own. */
    public long getRateTo(int member) {
        return Math.min(estimator.getPeerRate(), estimator.getPacingRate(member));
    }

    /** Returns the bytes that may leave at once. The buffers of a path are usually in proportion to its delay. */
    public long getMaxBurstBytes() {
        return Math.max(2 * BURST_MILLIS, estimator.getHopMillis() / 3) * getQuorumRate();
    }

    /** Returns the length of the longest message whose parity can repair the present random loss. */
    public long getMaxRepairableBytes() {
        return (long) (REPAIRABLE_LOSS_COUNT * Message.PACKET_BYTES / controller.getRandomLossRate());
    }

    /** Returns how long the waiting messages of {@code priority} take at the pacing rate. */
    public long getBacklogMillis(Priority priority) {
        return queue.getByteCount(priority) / controller.getRate();
    }

    /** Returns whether a reply with history for {@code member} is worth reading from the disk. */
    public boolean hasRoom(int member) {
        return queue.getByteCount(Priority.CATCH_UP, member) < DeliveryWindow.MIN_BYTES;
    }

    /** Returns how long a full block should occupy the quorum's links, which are idle while the leader waits for a processor. */
    public long getMinBlockMillis() {
        return Math.min(
                2 * Context.TICK_MILLIS, (long) (BlockWindow.LOOP_DELAYS_PER_BLOCK * estimator.getLoopDelayMillis()));
    }

    /** Returns the bytes per millisecond that every node of the quorum can send. */
    public long getQuorumRate() {
        return estimator.getQuorumRate();
    }

    private boolean isLeading() {
        return tree.getRoot().getHeader().leader() == context.self;
    }

    /** Returns whether the leader is a peer that claims a saturated link. */
    public boolean isLeaderSaturated() {
        int leader = tree.getRoot().getHeader().leader();
        return context.getOtherVoters().contains(leader) && estimator.isSaturated(leader);
    }

    /** Returns false if {@code message} is a reply beyond the share of {@code peer}. */
    private boolean tryChargeReply(int peer, Message message) {
        Priority priority = message.getPriority();
        if (peer != requester && priority != Priority.REPAIR) {
            return true;
        }

        long now = context.getTimeMillis();
        if (priority == Priority.CONTROL ? isControlShareUsedUp : replyShares.isUsedUp(peer, priority, now)) {
            return false;
        }
        replyShares.chargeReply(peer, message, getRate(), now);
        return true;
    }

    private boolean isOwnLinkSaturated() {
        return controller.isSaturated() && !isMostlySpare;
    }

    private void drainQueue() {
        while (refillCredit() >= 0) {
            SendQueue.Item item = queue.poll();
            if (item == null) {
                return;
            }
            if (!peers.isRedundant(item.recipient(), item.message())) {
                transmit(MemberSet.of(item.recipient()), item.message());
                roundSpareBytes +=
                        item.priority() == Priority.CATCH_UP ? item.message().estimateWireBytes() : 0;
            }
        }
        if (!isDrainScheduled && !queue.isEmpty()) {
            isDrainScheduled = true;
            host.schedule(
                    Math.clamp((long) -creditBytes / controller.getRate() + BURST_MILLIS / 2, 1, Context.TICK_MILLIS),
                    () -> {
                        isDrainScheduled = false;
                        drainQueue();
                    });
        }
    }

    private double refillCredit() {
        long now = context.getTimeMillis();
        double rate = (double) controller.getRate();
        double earnedBytes = rate * (double) (now - creditedMillis);
        // Control messages never wait, so they must not use up the whole rate: no block would leave to end the
        // congestion.
        double paidBytes = Math.min(unpaidControlBytes, earnedBytes / 2);
        unpaidControlBytes = Math.min(unpaidControlBytes - paidBytes, rate * Context.TICK_MILLIS);
        creditBytes = Math.min(creditBytes + earnedBytes - paidBytes, rate * getCreditLimitMillis());
        creditedMillis = now;
        return creditBytes;
    }

    /** A timer that waits for a processor must not forfeit the credit of that time. */
    private double getCreditLimitMillis() {
        return Math.clamp(LOOP_DELAYS_PER_BURST * estimator.getLoopDelayMillis(), BURST_MILLIS, Context.TICK_MILLIS);
    }

    private void transmit(MemberSet recipients, Message message) {
        long byteCount = (long) message.estimateWireBytes() * recipients.size();
        roundBytes += byteCount;
        tickBytes += byteCount;
        if (message.getPriority() == Priority.CONTROL) {
            unpaidControlBytes += (double) byteCount;
        } else {
            creditBytes -= (double) byteCount;
        }

        estimator.recordSent(recipients, message);
        host.send(recipients, message);
    }

    private void sendHeartbeats(long intervalMillis) {
        long now = context.getTimeMillis();
        if (now - heartbeatMillis >= intervalMillis) {
            heartbeatMillis = now;
            long workMillis = context.getWorkMillis();
            for (int member : context.getOtherVoters().union(context.getGuests())) {
                transmit(
                        MemberSet.of(member),
                        estimator.createHeartbeat(
                                member,
                                now,
                                tree.getRootHeight(),
                                workMillis,
                                controller.getRate(),
                                isOwnLinkSaturated()));
            }
        }
    }
}
