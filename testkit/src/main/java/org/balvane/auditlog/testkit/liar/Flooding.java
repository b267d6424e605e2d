package org.balvane.auditlog.testkit.liar;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.LockRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.RecoveryRequest;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#FLOOD}. Every message is one that an honest node could send, so that the liar is not muted. */
final class Flooding implements Behavior {
    private static final int MESSAGES_PER_TICK = 20;
    private static final int MAX_RECORDED_COUNT = 256;
    private static final int MAX_HEIGHT_OFFSET = 200;

    private final Liar liar;
    private final List<Message> recorded = new ArrayList<>();

    Flooding(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (recorded.size() < MAX_RECORDED_COUNT) {
            recorded.add(message);
        } else if (liar.random.nextInt(16) == 0) {
            recorded.set(liar.random.nextInt(MAX_RECORDED_COUNT), message);
        }
        outlet.send(recipients, message);
    }

    @Override
    public void onTick() {
        for (int i = 0; i < MESSAGES_PER_TICK; i++) {
            liar.send(liar.others, createMessage());
        }
    }

    private Message createMessage() {
        Status status = liar.getStatus();
        long oldHeight = liar.random.nextLong(status.committedHeight() + 1);
        BlockId unknown = new BlockId(
                status.epoch(),
                status.term(),
                status.certifiedHeight() + liar.random.nextInt(MAX_HEIGHT_OFFSET),
                liar.drawHash());
        return switch (liar.random.nextInt(recorded.isEmpty() ? 8 : 12)) {
            case 0 -> new RangeRequest(oldHeight);
            case 1 -> new PayloadRequest(oldHeight, unknown.hash());
            case 2 -> new SnapshotRequest(0);
            case 3 -> new RecoveryRequest(status.bootId());
            case 4 -> new LockRequest(liar.random.nextLong());
            case 5 -> liar.signPrepare(unknown);
            case 6 -> new Commit(unknown);
            case 7 ->
                liar.signCheckpoint(new Checkpoint(
                        liar.origin, 0, unknown.hash(), unknown.epoch(), unknown.height(), unknown.hash()));
            default -> RandomChoices.choose(liar.random, recorded);
        };
    }
}
