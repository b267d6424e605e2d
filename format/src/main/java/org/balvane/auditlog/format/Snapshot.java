package org.balvane.auditlog.format;

import java.util.List;
import org.balvane.auditlog.format.merkle.MerkleFrontier;

/**
 * Everything needed to continue a shard after one certified block. The header certifies the rest: {@code frontier}
 * through the tree root, {@code state} through the state hash, and {@code configurations} through the state.
 *
 * @param configurations the successors of genesis that the shard has activated
 * @param state the encoded ledger state, which only the ledger module interprets
 */
public record Snapshot(CertifiedHeader certified, MerkleFrontier frontier, Successors configurations, Bytes state)
        implements Encodable {
    public Snapshot(
            CertifiedHeader certified, MerkleFrontier frontier, List<SignedConfiguration> configurations, Bytes state) {
        this(certified, frontier, new Successors.Full(configurations), state);
    }

    public static Snapshot readFrom(Decoder decoder) {
        return new Snapshot(
                CertifiedHeader.readFrom(decoder),
                MerkleFrontier.readFrom(decoder),
                Successors.readFrom(decoder),
                decoder.readBytes("ledger state", Integer.MAX_VALUE));
    }

    public BlockHeader header() {
        return certified.header();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(certified).write(frontier).write(configurations).write(state);
    }
}
