package org.balvane.auditlog.testkit.liar;

import java.util.ArrayDeque;
import java.util.Deque;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.node.relay.SiblingMessage;

/** See {@link Lie#STALE_ANCHORS}. It offers checkpoints oldest first, and the leader takes the first one that is new. */
final class StaleAnchors implements Behavior {
    /** Shorter than the interval at which an honest leader anchors. */
    private static final int TICKS_PER_OFFER = 30;

    private static final int MAX_ANCHOR_COUNT = 1024;

    private final Liar liar;
    private final Deque<Anchor> anchors = new ArrayDeque<>();
    private int tickCount;

    StaleAnchors(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void onSiblingMessage(SiblingMessage message) {
        if (message instanceof SiblingMessage.Progress progress) {
            anchors.add(new Anchor(progress.checkpoint().toCertifiedCheckpoint()));
            if (anchors.size() > MAX_ANCHOR_COUNT) {
                anchors.removeFirst();
            }
        }
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        if (header != null && ++tickCount % TICKS_PER_OFFER == 0) {
            anchors.forEach(anchor -> liar.send(header.leader(), new RecordOffer(anchor)));
        }
    }
}
