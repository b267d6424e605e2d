package org.balvane.auditlog.testkit.liar;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.message.Message;

/** See {@link Lie#THROTTLE}. */
final class Throttling implements Behavior {
    /** A little more than the 128 KiB a second below which a member of a leader-coded shard escalates. */
    private static final int MEMBER_BYTES_PER_TICK = 160 * LyingHost.TICK_MILLIS;

    private final Liar liar;
    private final long[] debtBytes;

    /** By lane: the coded batch whose chunks were last admitted. */
    private final Map<Integer, LaneChunk.Descriptor> admittedBatches = new HashMap<>();

    Throttling(Liar liar) {
        this.liar = liar;
        debtBytes = new long[liar.memberCount];
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        return !liar.isLeading()
                || switch (message) {
                    case Forward _, LaneBatch _ -> tryCharge(sender, message.getDataLength());
                    case LaneChunk chunk -> admitBatch(chunk.batch());
                    case LaneDigests digests -> digests.kind() != LaneDigests.Kind.OFFER;
                    default -> true;
                };
    }

    @Override
    public void onTick() {
        Arrays.setAll(debtBytes, member -> Math.max(-MEMBER_BYTES_PER_TICK, debtBytes[member] - MEMBER_BYTES_PER_TICK));
    }

    private boolean admitBatch(LaneChunk.Descriptor batch) {
        if (batch.lane() < debtBytes.length
                && !admittedBatches.containsValue(batch)
                && tryCharge(batch.lane(), batch.length())) {
            admittedBatches.put(batch.lane(), batch);
        }
        return admittedBatches.containsValue(batch);
    }

    private boolean tryCharge(int member, int byteCount) {
        if (debtBytes[member] > 0) {
            return false;
        }
        debtBytes[member] += byteCount;
        return true;
    }
}
