package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Violation;
import org.jspecify.annotations.Nullable;

/**
 * P2: a receipted entry would survive a power loss on every honest signer of its receipt, every later checkpoint
 * extends it, every honest node reaches it after healing, and honest disks keep the bytes of its block.
 */
final class DurabilityChecker extends Checker {
    private SimulatedProducer.@Nullable Acknowledgement newestReceipt;
    private long treeSizeBeforeLastChange;
    /** The written blocks above the newest receipt, by hash. */
    private final Map<Hash, BlockHeader> writtenHeaders = new HashMap<>();

    private final List<BlockHeader> receiptedHeaders = new ArrayList<>();

    DurabilityChecker(SimulatedShard shard) {
        super(shard, Property.P2_DURABILITY);
    }

    @Override
    public void onBlockWrite(SimulatedNode node, Block block) {
        writtenHeaders.put(block.header().computeHash(), block.header());
    }

    @Override
    public void onReceipt(SimulatedNode node, SimulatedProducer.Acknowledgement acknowledgement) {
        BlockHeader header = acknowledgement.certified().header();
        if (newestReceipt == null
                || header.height() > newestReceipt.certified().header().height()) {
            long previousHeight = newestReceipt == null
                    ? 0
                    : newestReceipt.certified().header().height();
            newestReceipt = acknowledgement;
            for (int signer : acknowledgement
                    .certified()
                    .signatures()
                    .signers()
                    .subtract(settings.liars)
                    .toArray()) {
                require(
                        shard.hasReplacedDisk(signer) || shard.getDisk(signer).holdsDurably(header),
                        () -> "member " + signer + " signed a receipt at height " + header.height()
                                + ", which is not durable on its disk");
            }
            for (BlockHeader block = header;
                    block != null && block.height() > previousHeight;
                    block = writtenHeaders.get(block.parentHash())) {
                receiptedHeaders.add(block);
                requireHonestCopies(block);
            }
            writtenHeaders.values().removeIf(written -> written.height() <= header.height());
        }
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        if (blocks.isEmpty()) {
            receiptedHeaders.forEach(this::requireHonestCopies);
        }
        SimulatedProducer.Acknowledgement receipt = newestReceipt;
        if (receipt != null
                && certified.header().height() >= receipt.certified().header().height()) {
            require(
                    certified.header().treeSize()
                                    >= receipt.certified().header().treeSize()
                            && state.getProducerState(receipt.producer()).nextSequence()
                                    >= receipt.end().nextSequence(),
                    () -> node + " checkpoints height " + certified.header().height()
                            + " without receipted entries of producer " + receipt.producer());
        }
    }

    @Override
    public void collectUnmetObligations(List<Supplier<Violation>> unmet) {
        long treeSize = treeSizeBeforeLastChange;
        for (SimulatedNode node : shard.getHonestNodes()) {
            expect(
                    unmet,
                    node.getCheckpointedHeader().treeSize() >= treeSize,
                    () -> node + " holds " + node.getCheckpointedHeader().treeSize() + " entries; " + treeSize
                            + " have receipts");
        }
    }

    @Override
    public void onFaultChange() {
        treeSizeBeforeLastChange =
                newestReceipt == null ? 0 : newestReceipt.certified().header().treeSize();
    }

    /** A quorum stored the block before its first checkpoint. Only a liar or a replaced disk may lose it. */
    private void requireHonestCopies(BlockHeader header) {
        MemberSet voters = shard.getVoters(header.epoch());
        int quorum = Settings.computeQuorum(voters);
        long memberCount = IntStream.of(voters.toArray())
                .filter(member -> settings.liars.contains(member)
                        || shard.hasReplacedDisk(member)
                        || shard.getDisk(member).holdsBlock(header))
                .count();
        require(
                memberCount >= quorum,
                () -> "the receipted block at height " + header.height() + " has " + memberCount
                        + " honest holders, liars and replaced disks; expected at least " + quorum);
    }
}
