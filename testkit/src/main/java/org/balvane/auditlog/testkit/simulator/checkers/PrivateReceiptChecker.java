package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/**
 * P2 and P5 for every receipt that liars could issue. They can keep each signature that an honest node ever sent, even
 * in a lost message, and add their own. No honest node need ever see that certified checkpoint.
 */
final class PrivateReceiptChecker extends Checker {
    private final Map<Checkpoint, MemberSet> signersByCheckpoint = new HashMap<>();
    private final Map<Long, Checkpoint> checkpointsByHeight = new HashMap<>();

    /** The greatest height that liars could certify at each time. */
    private final NavigableMap<Long, Long> heightsByMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    PrivateReceiptChecker(SimulatedShard shard) {
        super(shard, Property.PRIVATE_RECEIPTS);
    }

    @Override
    public void onSend(SimulatedNode node, Message message) {
        if (node.isHonest() && message instanceof CheckpointVote vote) {
            addSigner(vote.checkpoint(), node.getMember());
        }
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        blocks.forEach(block -> checkUnique(block.header().toCheckpoint()));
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

    private void addSigner(Checkpoint checkpoint, int member) {
        MemberSet voters = shard.getVoters(checkpoint.epoch());
        require(voters.contains(member), () -> "member " + member + " is no voter, and signs " + checkpoint);
        MemberSet signers = signersByCheckpoint
                .getOrDefault(checkpoint, settings.liars.intersect(voters))
                .with(member);
        signersByCheckpoint.put(checkpoint, signers);
        if (signers.size() == Settings.computeQuorum(voters)) {
            checkUnique(checkpoint);
            if (checkpoint.height() > heightsByMillis.lastEntry().getValue()) {
                heightsByMillis.put(shard.getTimeMillis(), checkpoint.height());
            }
        }
    }

    private void checkUnique(Checkpoint checkpoint) {
        Checkpoint first = checkpointsByHeight.putIfAbsent(checkpoint.height(), checkpoint);
        require(
                first == null || first.equals(checkpoint),
                () -> "the signatures that were sent, with the liars', certify both " + first + " and " + checkpoint);
    }
}
