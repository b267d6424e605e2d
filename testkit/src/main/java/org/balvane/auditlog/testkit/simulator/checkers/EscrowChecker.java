package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/**
 * Liars learn nothing about the escrowed signatures of a block that the log does not take. They know their own pads and
 * every seed that an honest node ever sent, even in a lost message. Up to n - q + f of these leave a key secret.
 */
final class EscrowChecker extends Checker {
    private final Map<Bytes, BlockId> blocksBySeed = new HashMap<>();
    private final Map<BlockId, MemberSet> knownPadsByBlock = new HashMap<>();
    private final Map<Long, Hash> hashesByHeight = new HashMap<>();

    EscrowChecker(SimulatedShard shard) {
        super(shard, Property.ESCROW_SECRECY);
    }

    @Override
    public void onSend(SimulatedNode node, Message message) {
        if (!node.isHonest() || !(message instanceof EscrowCommit vote)) {
            return;
        }
        BlockId block = vote.block();
        BlockId first = blocksBySeed.putIfAbsent(vote.seed(), block);
        require(first == null || first.equals(block), () -> node + " reveals one seed for " + first + " and " + block);
        MemberSet voters = shard.getVoters(block.epoch());
        MemberSet known = knownPadsByBlock
                .getOrDefault(block, settings.liars.intersect(voters))
                .with(node.getMember());
        knownPadsByBlock.put(block, known);
        if (known.size() > voters.size() - Settings.computeQuorum(voters) + (voters.size() - 1) / 3) {
            checkUnique(block);
        }
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        blocks.forEach(block -> checkUnique(block.header().computeId()));
    }

    private void checkUnique(BlockId block) {
        Hash first = hashesByHeight.putIfAbsent(block.height(), block.hash());
        require(
                first == null || first.equals(block.hash()),
                () -> "both " + first + " and " + block + " are in the log or have signatures that liars can decrypt");
    }
}
