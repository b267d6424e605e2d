package org.balvane.auditlog.testkit.liar;

import java.util.Collections;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;

/** A client that a lying member has certified for itself. It signs with the member's admin key. */
final class LyingClient {
    static final Bytes TINY_DATA = Bytes.wrap(new byte[1]);

    final ClientCertificate certificate;

    private final Liar liar;
    private final int clientNumber;
    private final Bytes routingKey;

    LyingClient(Liar liar, int clientNumber) {
        this.liar = liar;
        this.clientNumber = clientNumber;
        certificate = ClientCertificate.issue(
                liar.origin.genesisHash(),
                new ClientId(liar.self, clientNumber),
                liar.adminKey.getPublicKey(),
                liar.adminKey);
        routingKey = RoutingKeys.findKey(liar.origin.shard(), liar.getGenesis().shardCount());
    }

    Bundle signBundle(int stream, ProducerState start, int entryCount, Bytes data) {
        return Bundle.sign(
                liar.origin,
                new ProducerId(liar.self, clientNumber, stream),
                start,
                Collections.nCopies(entryCount, new Entry(routingKey, data)),
                liar.adminKey);
    }
}
