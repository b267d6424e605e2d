package org.balvane.auditlog.testkit.liar;

import java.util.Arrays;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Limits;

/** See {@link Lie#THROTTLE}. */
final class Throttling implements Behavior {
    private static final int SENDER_BYTES_PER_TICK = 160 * LyingHost.TICK_MILLIS;

    private final Liar liar;
    private final long[] debtBytes;

    Throttling(Liar liar) {
        this.liar = liar;
        debtBytes = new long[Limits.MAX_MEMBER_COUNT];
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        if (!liar.isLeading() || !(message instanceof Forward)) {
            return true;
        }
        if (debtBytes[sender] > 0) {
            return false;
        }
        debtBytes[sender] += message.getDataLength();
        return true;
    }

    @Override
    public void onTick() {
        Arrays.setAll(debtBytes, sender -> Math.max(-SENDER_BYTES_PER_TICK, debtBytes[sender] - SENDER_BYTES_PER_TICK));
    }
}
