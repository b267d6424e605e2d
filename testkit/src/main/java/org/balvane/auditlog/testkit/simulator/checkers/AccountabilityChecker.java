package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Violation;

/**
 * P6: conflicting blocks on two connected honest nodes lead to a proof, every proof verifies and ends in a ban in
 * every shard, and no block follows the ban of its leader.
 */
final class AccountabilityChecker extends Checker {
    /** A conflict or proof creates an obligation only if no fault begins or ends within this time of it. */
    private static final int QUIET_MILLIS = 2000;

    private static final int REMEMBERED_HEADER_COUNT = 64;

    private record Slot(int epoch, long term, long height) {}

    private final LinkedHashMap<Slot, BlockHeader> storedHeaders = new LinkedHashMap<>();
    private MemberSet expectedBans = MemberSet.EMPTY;
    private MemberSet banned = MemberSet.EMPTY;
    private long checkedHeight;

    AccountabilityChecker(SimulatedShard shard) {
        super(shard, Property.P6_ACCOUNTABILITY);
    }

    @Override
    public void onBlockWrite(SimulatedNode node, Block block) {
        BlockHeader header = block.header();
        if (!settings.liars.contains(header.leader())
                || !shard.getConnectivity().core().contains(node.getEndpoint())) {
            return;
        }
        BlockHeader other = storedHeaders.putIfAbsent(new Slot(header.epoch(), header.term(), header.height()), header);
        if (other != null
                && Evidence.isConflict(other, header)
                && shard.getNetwork().isTimely()) {
            long changeMillis = shard.getLastChangeMillis();
            shard.getSimulation().getLoop().schedule(QUIET_MILLIS, () -> {
                if (shard.getLastChangeMillis() == changeMillis) {
                    expectedBans = expectedBans.with(header.leader());
                }
            });
        }
        if (storedHeaders.size() > REMEMBERED_HEADER_COUNT) {
            storedHeaders.pollFirstEntry();
        }
    }

    @Override
    public void onFaultChange() {
        storedHeaders.clear();
    }

    @Override
    public void onEvidence(SimulatedNode node, Evidence evidence) {
        try {
            evidence.verify(shard.getSimulation().getConsortium().getNewest());
        } catch (VerificationException e) {
            require(false, () -> node + " publishes invalid evidence: " + e.getMessage());
        }
        node.schedule(QUIET_MILLIS, () -> {
            if (shard.getConnectivity().core().contains(node.getEndpoint())
                    && !shard.hasReplacedDisk(node.getMember())) {
                expectedBans = expectedBans.with(evidence.getAccused());
            }
        });
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        for (Block block : blocks) {
            BlockHeader header = block.header();
            if (header.height() > checkedHeight) {
                require(
                        !banned.contains(header.leader())
                                && banned.subtract(header.summary().banned()).isEmpty(),
                        () -> "height " + header.height() + " has leader " + header.leader() + " and bans "
                                + header.summary().banned() + " after the ban of " + banned);
                checkedHeight = header.height();
                banned = header.summary().banned();
            }
        }
    }

    @Override
    public void collectUnmetObligations(List<Supplier<Violation>> unmet) {
        for (SimulatedShard other : shard.getSimulation().getShards()) {
            MemberSet missing = expectedBans
                    .union(banned)
                    .subtract(other.getNewestHeader().summary().banned());
            expect(
                    unmet,
                    missing.isEmpty(),
                    () -> "members " + missing + " equivocated and are not banned in shard " + other.getIndex());
        }
    }
}
