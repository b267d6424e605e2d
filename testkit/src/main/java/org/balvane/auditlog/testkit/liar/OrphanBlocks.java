package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.SignedHeader;

/** See {@link Lie#ORPHAN_BLOCKS}. The blocks link to each other, so they are evidence only once the real chain reaches them. */
final class OrphanBlocks implements Behavior {
    private static final int FIRST_DISTANCE_BLOCKS = 64;

    private final Liar liar;
    private long attackedTerm = -1;

    OrphanBlocks(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void onTick() {
        BlockHeader base = liar.getNewestHeader();
        if (base == null || base.leader() != liar.self || base.term() <= attackedTerm) {
            return;
        }

        attackedTerm = base.term();
        Bundle bundle = new LyingClient(liar, 0)
                .signBundle(
                        0, ProducerState.INITIAL, liar.scaleCount(Limits.MAX_BLOCK_ENTRY_COUNT), LyingClient.TINY_DATA);
        Payload payload = new Payload(List.of(), List.of(bundle));
        Bytes encoded = payload.encode();
        PayloadDescriptor descriptor = new PayloadDescriptor(payload.computeHash(), encoded.length(), 0, Hash.ZERO);
        Hash parentHash = liar.drawHash();
        for (int distance = FIRST_DISTANCE_BLOCKS; distance < 2 * FIRST_DISTANCE_BLOCKS; distance++) {
            SignedHeader orphan = liar.signHeader(base, base.height() + distance, parentHash, descriptor);
            liar.send(liar.getHonestMembers(), new Proposal(orphan, encoded));
            parentHash = orphan.header().computeHash();
        }
    }
}
