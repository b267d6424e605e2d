package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/**
 * P2 and P5 for every receipt that liars could issue. They can keep each signature that an honest node ever sent, even
 * in a lost message, and add their own. An escrowed signature counts as sent. No honest node need ever see that certified checkpoint.
 */
final class PrivateReceiptChecker extends Checker {
    private final Map<BlockKey, MemberSet> signersByBlock = new HashMap<>();
    private final Map<Long, Hash> hashesByHeight = new HashMap<>();

    /** The greatest height that liars could certify at each time. */
    private final NavigableMap<Long, Long> heightsByMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    PrivateReceiptChecker(SimulatedShard shard) {
        super(shard, Property.PRIVATE_RECEIPTS);
    }

    @Override
    public void onSend(SimulatedNode node, Message message) {
        if (node.isHonest() && message instanceof CheckpointVote vote) {
            Checkpoint checkpoint = vote.checkpoint();
            addSigner(checkpoint.epoch(), new BlockKey(checkpoint.height(), checkpoint.headerHash()), node.getMember());
        } else if (node.isHonest() && message instanceof EscrowCommit vote) {
            addSigner(vote.block().epoch(), BlockKey.of(vote.block()), node.getMember());
        }
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        blocks.forEach(block -> checkUnique(BlockKey.of(block.header().computeId())));
    }

    @Override
    public void onConfirmedRead(SimulatedNode node, long startMillis, BlockHeader newestAtStart) {
        long height = node.getCheckpointedHeader().height();
        long certifiableHeight = heightsByMillis.lowerEntry(startMillis).getValue();
        require(
                height >= certifiableHeight,
                () -> node + " confirms a read at height " + height + "; liars could certify height "
                        + certifiableHeight + " when the read began at " + startMillis + " ms");
    }

    private void addSigner(int epoch, BlockKey block, int member) {
        MemberSet voters = shard.getVoters(epoch);
        require(voters.contains(member), () -> "member " + member + " is no voter, and signs " + block);
        MemberSet signers = signersByBlock
                .getOrDefault(block, settings.liars.intersect(voters))
                .with(member);
        signersByBlock.put(block, signers);
        if (signers.size() == Settings.computeQuorum(voters)) {
            checkUnique(block);
            if (block.height() > heightsByMillis.lastEntry().getValue()) {
                heightsByMillis.put(shard.getTimeMillis(), block.height());
            }
        }
    }

    private void checkUnique(BlockKey block) {
        Hash first = hashesByHeight.putIfAbsent(block.height(), block.hash());
        require(
                first == null || first.equals(block.hash()),
                () -> "the signatures that were sent, with the liars', certify both " + first + " and " + block);
    }
}
