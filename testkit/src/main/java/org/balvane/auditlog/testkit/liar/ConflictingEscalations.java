package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ProducerState;

/** See {@link Lie#CONFLICTING_ESCALATIONS}. Each attempt uses a new stream, whose first sequence number is known. */
final class ConflictingEscalations implements Behavior {
    private static final int CLIENT_NUMBER = 1_000_000;
    private static final int TICKS_PER_ATTEMPT = 10;

    private final Liar liar;
    private final LyingClient client;

    ConflictingEscalations(Liar liar) {
        this.liar = liar;
        client = new LyingClient(liar, CLIENT_NUMBER);
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        if (header == null || liar.random.nextInt(TICKS_PER_ATTEMPT) != 0) {
            return;
        }

        int stream = liar.random.nextInt(1 << Short.SIZE);
        liar.send(liar.others.without(header.leader()), new Escalation(client.certificate, signBundle(stream)));
        liar.send(header.leader(), new Forward(header.epoch(), header.term(), client.certificate, signBundle(stream)));
    }

    private Bundle signBundle(int stream) {
        return client.signBundle(
                stream,
                ProducerState.INITIAL,
                1 + liar.random.nextInt(3),
                liar.drawHash().toBytes());
    }
}
