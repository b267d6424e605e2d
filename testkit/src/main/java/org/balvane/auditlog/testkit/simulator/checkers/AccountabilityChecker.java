package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Violation;

/**
 * P6: conflicting blocks on two honest nodes lead to a proof, every proof verifies and ends in a ban in
 * every shard, and no block follows the ban of its leader.
 */
final class AccountabilityChecker extends Checker {
    /** A conflict or proof creates an obligation only if no fault begins or ends within this time of it. */
    private static final int QUIET_MILLIS = 2000;

    private static final int REMEMBERED_HEADER_COUNT = 64;

    private record Slot(int epoch, long term, long height) {}

    private final LinkedHashMap<Slot, BlockHeader> storedHeaders = new LinkedHashMap<>();

    /** The nodes that stored a liar's block and then ran for {@link #QUIET_MILLIS}, connected or not. */
    private final Map<BlockHeader, MemberSet> witnessesByHeader = new LinkedHashMap<>();

    private MemberSet expectedBans = MemberSet.EMPTY;
    private MemberSet banned = MemberSet.EMPTY;
    private long checkedHeight;

    AccountabilityChecker(SimulatedShard shard) {
        super(shard, Property.P6_ACCOUNTABILITY);
    }

    @Override
    public void onBlockWrite(SimulatedNode node, Block block) {
        BlockHeader header = block.header();
        if (settings.liars.contains(header.leader()) && node.getEndpoint() == node.getMember()) {
            node.schedule(QUIET_MILLIS, () -> {
                if (node.isResponsive()) {
                    witnessesByHeader.merge(header, MemberSet.of(node.getMember()), MemberSet::union);
                }
            });
        }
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
                                && banned.intersect(getVotersAfter(header))
                                        .subtract(header.summary().banned())
                                        .isEmpty(),
                        () -> "height " + header.height() + " has leader " + header.leader() + " and bans "
                                + header.summary().banned() + " after the ban of " + banned);
                checkedHeight = header.height();
                banned = banned.union(header.summary().banned());
            }
        }
    }

    @Override
    public void collectUnmetObligations(List<Supplier<Violation>> unmet) {
        for (SimulatedShard other : shard.getSimulation().getShards()) {
            MemberSet missing = expectedBans
                    .union(banned)
                    .union(findWitnessedEquivocators())
                    .intersect(other.getVoters())
                    .subtract(other.getNewestHeader().summary().banned());
            expect(
                    unmet,
                    missing.isEmpty(),
                    () -> "members " + missing + " equivocated and are not banned in shard " + other.getIndex());
        }
    }

    /** A header lists only the bans of these members. */
    private MemberSet getVotersAfter(BlockHeader header) {
        return shard.getVoters(header.epoch() + (header.handover() == Handover.CONFIGURATION ? 1 : 0));
    }

    /** A committed header that every node has pruned cannot be compared, so this applies only to complete logs. */
    private MemberSet findWitnessedEquivocators() {
        MemberSet equivocators = MemberSet.EMPTY;
        if (shard.getNewestHeader().height() > settings.retainedBlockCount) {
            return equivocators;
        }

        Map<Slot, BlockHeader> headersBySlot = new HashMap<>();
        for (Map.Entry<BlockHeader, MemberSet> witnessed : witnessesByHeader.entrySet()) {
            BlockHeader header = witnessed.getKey();
            if (!IntStream.of(witnessed.getValue().toArray()).allMatch(shard::hasReplacedDisk)) {
                BlockHeader other =
                        headersBySlot.putIfAbsent(new Slot(header.epoch(), header.term(), header.height()), header);
                if (other != null && Evidence.isConflict(other, header)) {
                    equivocators = equivocators.with(header.leader());
                }
            }
        }
        return equivocators;
    }
}
