package org.balvane.auditlog.testkit.liar;

import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;

/** See {@link Lie#CONFLICTING_ESCALATIONS}. Each attempt uses a new stream, whose first sequence number is known. */
final class ConflictingEscalations implements Behavior {
    private static final int CLIENT_NUMBER = 1_000_000;
    private static final int TICKS_PER_ATTEMPT = 10;

    private final Liar liar;
    private final Signer key;
    private final ClientCertificate certificate;
    private final Bytes routingKey;

    ConflictingEscalations(Liar liar) {
        this.liar = liar;
        key = liar.adminKey;
        certificate = ClientCertificate.issue(
                liar.origin.genesisHash(), new ClientId(liar.self, CLIENT_NUMBER), key.getPublicKey(), key);
        routingKey = RoutingKeys.findKey(liar.origin.shard(), liar.getGenesis().shardCount());
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        if (header == null || liar.random.nextInt(TICKS_PER_ATTEMPT) != 0) {
            return;
        }
        ProducerId producer = new ProducerId(liar.self, CLIENT_NUMBER, liar.random.nextInt(1 << Short.SIZE));
        liar.send(liar.others.without(header.leader()), new Escalation(certificate, signBundle(producer)));
        liar.send(header.leader(), new Forward(header.epoch(), header.term(), certificate, signBundle(producer)));
    }

    private Bundle signBundle(ProducerId producer) {
        List<Entry> entries = Collections.nCopies(
                1 + liar.random.nextInt(3),
                new Entry(routingKey, liar.drawHash().toBytes()));
        return Bundle.sign(liar.origin, producer, ProducerState.INITIAL, entries, key);
    }
}
