package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerState;

/** See {@link Lie#REFUSED_BUNDLES}. The lowest liar signs all bundles, and its accomplices each forward a share. */
final class RefusedBundles implements Behavior {
    private static final int CLIENT_NUMBER = 1_000_002;
    private static final int OPENED_STREAMS_PER_TICK = 32;
    private static final int TICKS_PER_ATTEMPT = 50;
    private static final int MAX_SENDER_COUNT = 4;

    /** About what a leader queues for one sender. */
    private static final int BUNDLES_PER_SENDER = 1500;

    private final Liar liar;
    private final LyingClient client;
    private int openedStreamCount;
    private int tickCount;

    RefusedBundles(Liar liar) {
        this.liar = liar;
        client = new LyingClient(liar, CLIENT_NUMBER);
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        BlockHeader header = liar.getNewestHeader();
        if (header != null
                && sender < liar.self
                && message instanceof Forward
                && !liar.getHonestMembers().contains(sender)) {
            liar.send(header.leader(), message);
        }
        return true;
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        int[] liars = liar.getConspiracy().getLiarSet().with(liar.self).toArray();
        if (header == null || liar.self != liars[0]) {
            return;
        }

        tickCount++;
        if (openedStreamCount < Limits.MAX_PRODUCERS_PER_MEMBER) {
            forwardBundles(header.leader(), header, openedStreamCount, OPENED_STREAMS_PER_TICK);
            openedStreamCount += OPENED_STREAMS_PER_TICK;
        } else if (tickCount % TICKS_PER_ATTEMPT == 0) {
            for (int index = 0; index < Math.min(liars.length, MAX_SENDER_COUNT); index++) {
                forwardBundles(
                        index == 0 ? header.leader() : liars[index],
                        header,
                        openedStreamCount + index * BUNDLES_PER_SENDER,
                        BUNDLES_PER_SENDER);
            }
        } else if (tickCount % TICKS_PER_ATTEMPT == 1) {
            // Stream 0 is open, and each attempt extends its entries by one.
            Bundle valid = client.signBundle(
                    0, ProducerState.INITIAL, 1 + tickCount / TICKS_PER_ATTEMPT, LyingClient.TINY_DATA);
            liar.send(liar.others, new Escalation(client.certificate, valid));
        }
    }

    private void forwardBundles(int recipient, BlockHeader header, int firstStream, int streamCount) {
        // Without a certificate, a bundle claims only that its client is registered.
        ClientCertificate certificate = firstStream < Limits.MAX_PRODUCERS_PER_MEMBER ? client.certificate : null;
        for (int stream = firstStream; stream < firstStream + streamCount; stream++) {
            liar.send(
                    recipient,
                    new Forward(
                            header.epoch(),
                            header.term(),
                            certificate,
                            client.signBundle(stream, ProducerState.INITIAL, 1, LyingClient.TINY_DATA)));
        }
    }
}
