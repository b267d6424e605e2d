package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** P3: all nodes expose the same block at each height. */
final class AgreementChecker extends Checker {
    private final Map<Long, BlockHeader> headersByHeight = new HashMap<>();

    AgreementChecker(SimulatedShard shard) {
        super(shard, Property.P3_AGREEMENT);
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        blocks.forEach(block -> check(node, block.header()));
        check(node, certified.header());
        check(node, state.getHeader());
    }

    private void check(SimulatedNode node, BlockHeader header) {
        BlockHeader first = headersByHeight.putIfAbsent(header.height(), header);
        require(
                first == null || first.equals(header),
                () -> node + " exposes " + header.computeId() + "; another node exposed "
                        + Objects.requireNonNull(first).computeId());
    }
}
