package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#DELAY_SYNC_REPLIES}. */
final class SlowReplies implements Behavior {
    private static final long PERIOD_MILLIS = 10_000;
    private static final long ELAPSED_MILLIS_PER_DELAY_MILLI = 10;

    private final Liar liar;

    SlowReplies(Liar liar) {
        this.liar = liar;
    }

    static boolean isSyncReply(Message message) {
        return message instanceof RangeMessage
                || message instanceof HeaderReply
                || message instanceof PayloadReply
                || message instanceof ChunkReply
                || message instanceof SnapshotReply
                || message instanceof HistoryMissing;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (!isSyncReply(message)) {
            outlet.send(recipients, message);
            return;
        }
        long delayMillis =
                Math.floorMod(liar.host.getWallClockMillis(), PERIOD_MILLIS) / ELAPSED_MILLIS_PER_DELAY_MILLI;
        outlet.send(recipients.subtract(liar.getHonestMembers()), message);
        liar.host.schedule(delayMillis, () -> outlet.send(recipients.intersect(liar.getHonestMembers()), message));
    }
}
