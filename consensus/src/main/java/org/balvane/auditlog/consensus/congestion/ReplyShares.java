package org.balvane.auditlog.consensus.congestion;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.format.Limits;

/**
 * Gives each peer, for each priority, an equal share of the pacing rate for what it requests, so that faulty peers can
 * displace neither new blocks nor a node's catch-up. Control replies have half of the rate, and the others the rest.
 */
final class ReplyShares {
    /** By priority and member: when the share has paid for the replies so far. */
    private final Map<Priority, double[]> paidMillis = new EnumMap<>(Priority.class);

    private final IntSupplier voterCount;

    ReplyShares(IntSupplier voterCount) {
        this.voterCount = voterCount;
        for (Priority priority : Priority.values()) {
            paidMillis.put(priority, new double[Limits.MAX_MEMBER_COUNT]);
        }
    }

    boolean isUsedUp(int member, Priority priority, long nowMillis) {
        return getPaidMillis(priority)[member] > nowMillis + Peers.SERVED_BURST_MILLIS;
    }

    void chargeReply(int member, Message reply, long pacingRate, long nowMillis) {
        double[] paidByMember = getPaidMillis(reply.getPriority());
        int priorityCount = reply.getPriority() == Priority.CONTROL ? 1 : paidMillis.size() - 1;
        double shareRate = (double) pacingRate / (2 * priorityCount * voterCount.getAsInt());
        paidByMember[member] =
                Math.max(paidByMember[member], (double) nowMillis) + reply.estimateWireBytes() / shareRate;
    }

    private double[] getPaidMillis(Priority priority) {
        return Objects.requireNonNull(paidMillis.get(priority));
    }
}
