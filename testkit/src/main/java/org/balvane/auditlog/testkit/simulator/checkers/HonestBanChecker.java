package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** No honest member is banned, convicted or muted, whatever happens to its disk, and no good disk is taken for an old one. */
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
    public void onWarning(SimulatedNode node, Warning warning, int member, String detail) {
        require(
                settings.liars.contains(member) || (warning == Warning.ROLLBACK && shard.hasReplacedDisk(member)),
                () -> node + " warns " + warning + " about honest member " + member + ": " + detail);
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        MemberSet wronglyBanned = certified.header().summary().banned().subtract(settings.liars);
        require(wronglyBanned.isEmpty(), () -> "honest members " + wronglyBanned + " are banned");
    }
}
