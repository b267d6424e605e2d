package org.balvane.auditlog.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.ledger.LedgerState;

/** Enforces the stored revocations that a disaster recovery has removed from the log, and offers them to it again. Confined to the event loop. */
final class RevocationRestorer {
    private final RevocationStore store;
    private final int shard;

    /** Those of the first {@link #checkedCount} stored revocations that the log lacks. */
    private List<Revocation> missing = List.of();

    private int checkedCount;

    RevocationRestorer(RevocationStore store, int shard) {
        this.store = store;
        this.shard = shard;
    }

    void storeRevocations(List<Block> blocks) {
        for (Block block : blocks) {
            for (ControlRecord record : block.payload().records()) {
                if (record instanceof Revocation revocation) {
                    store.add(revocation);
                }
            }
        }
    }

    /** Returns the revocations, signed by a current member, that {@code state} lacks although a recovery in {@code known} has restarted its shard. */
    List<Revocation> listMissing(LedgerState state, ConfigurationChain known) {
        if (known.findRecoveryEpoch(shard) == 0) {
            return List.of();
        }
        List<Revocation> stored = store.list();
        if (checkedCount < stored.size() || !missing.isEmpty()) {
            missing = Stream.concat(missing.stream(), stored.subList(checkedCount, stored.size()).stream())
                    .filter(revocation -> !state.isInEffect(revocation) && !isOfPredecessor(revocation, known))
                    .toList();
            checkedCount = stored.size();
        }
        return missing;
    }

    /** The log takes one revocation of each member at a time. */
    void offerMissing(Replica replica) {
        LedgerState state = replica.getCheckpointedState();
        Map<Integer, Revocation> firstByMember = new TreeMap<>();
        missing.stream()
                .filter(state::isAdmissible)
                .forEach(revocation -> firstByMember.putIfAbsent(revocation.getMember(), revocation));
        if (!firstByMember.isEmpty() && replica.getStatus().recovered()) {
            firstByMember.values().forEach(replica::submitRecord);
        }
    }

    static boolean isOfPredecessor(Revocation revocation, ConfigurationChain known) {
        Configuration issuing = RevocationStore.findIssuingConfiguration(revocation, known);
        int member = revocation.getMember();
        return issuing == null
                || known.getNewest()
                        .members()
                        .get(member)
                        .isReplacementOf(issuing.members().get(member));
    }
}
