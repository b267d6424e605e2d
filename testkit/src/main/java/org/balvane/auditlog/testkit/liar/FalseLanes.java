package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneComplaint;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerState;
import org.jspecify.annotations.Nullable;

/** See {@link Lie#FALSE_LANES}. */
final class FalseLanes implements Behavior {
    private static final int CLIENT_NUMBER = 2000;

    private final Liar liar;
    private final LyingClient client;
    private int stream;

    FalseLanes(Liar liar) {
        this.liar = liar;
        client = new LyingClient(liar, CLIENT_NUMBER);
    }

    /** Returns a batch with one bundle. */
    static LaneBatch createBatch(int epoch, @Nullable ClientCertificate certificate, Bundle bundle) {
        return new LaneBatch(
                epoch,
                LaneBatch.Kind.BROADCAST,
                new Encoder().writeNullable(certificate).write(bundle.encode()).toBytes());
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        if (message instanceof Manifest manifest) {
            BlockHeader header = manifest.header().header();
            liar.send(liar.others, new LaneComplaint(header.height(), header.computeHash(), liar.getHonestMembers()));
        } else if (message instanceof LaneDigests query && query.kind() == LaneDigests.Kind.QUERY) {
            return false;
        }
        return true;
    }

    /** Gives some members the first bundle of a new stream, and the others none or a conflicting one. */
    @Override
    public void onTick() {
        if (liar.random.nextInt(4) != 0) {
            return;
        }
        stream = (stream + 1) % Limits.MAX_STREAMS_PER_CLIENT;
        MemberSet half =
                RandomChoices.chooseMembers(liar.random, liar.others, 1 + liar.random.nextInt(liar.others.size()));
        for (MemberSet recipients : List.of(half, liar.others.subtract(half)).subList(0, 1 + liar.random.nextInt(2))) {
            liar.send(
                    recipients,
                    createBatch(
                            liar.getStatus().epoch(),
                            client.certificate,
                            client.signBundle(
                                    stream,
                                    ProducerState.INITIAL,
                                    1,
                                    liar.drawHash().toBytes())));
        }
    }
}
