package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** No honest member is banned, or even signs two conflicting headers that a node sees, whatever happens to its disk. */
final class HonestBanChecker extends Checker {
    HonestBanChecker(SimulatedShard shard) {
        super(shard, Property.NO_HONEST_BAN);
    }

    @Override
    public void onEvidence(SimulatedNode node, Evidence evidence) {
        require(
                settings.liars.contains(evidence.getAccused()),
                () -> node + " holds evidence against honest member " + evidence.getAccused());
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        MemberSet wronglyBanned = certified.header().summary().banned().subtract(settings.liars);
        require(wronglyBanned.isEmpty(), () -> "honest members " + wronglyBanned + " are banned");
    }
}
