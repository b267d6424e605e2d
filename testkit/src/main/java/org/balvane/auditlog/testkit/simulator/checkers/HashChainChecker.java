package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/**
 * P4: the blocks on every disk link by hash, their payloads match their headers, the tree roots follow from the
 * entries, and each producer's sequence has no gap or repeat.
 */
final class HashChainChecker extends Checker {
    private final Map<ProducerId, ProducerState> producerStates = new HashMap<>();
    private final Map<Long, Bytes> payloadsByHeight = new HashMap<>();
    private final List<Hash> headerHashes = new ArrayList<>();
    private MerkleFrontier frontier = MerkleFrontier.EMPTY;

    HashChainChecker(SimulatedShard shard) {
        super(shard, Property.P4_HASH_CHAIN);
        headerHashes.add(shard.getNewestHeader().computeHash());
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        for (Block block : blocks) {
            long height = block.header().height();
            if (height == headerHashes.size()) {
                append(node, block);
            }
            Bytes expectedPayload = payloadsByHeight.get(height);
            require(
                    expectedPayload == null || expectedPayload.equals(block.encodedPayload()),
                    () -> node + " logs another payload at height " + height);
        }
    }

    @Override
    public void checkFinalState() {
        for (SimulatedNode node : shard.getHonestNodes()) {
            long previousHeight = 0;
            for (Block block : node.getDisk().getCommittedBlocks()) {
                long height = block.header().height();
                require(
                        height == previousHeight + 1 || node.getDisk().startsAfterGap(height),
                        () -> "the log of " + node + " lacks the block before height " + height);
                require(
                        height > headerHashes.size()
                                || block.header().parentHash().equals(headerHashes.get((int) height - 1)),
                        () -> "the log of " + node + " is unlinked at height " + height);
                previousHeight = height;
            }
        }
    }

    private void append(SimulatedNode node, Block block) {
        BlockHeader header = block.header();
        Block stored = Block.parse(block.signedHeader(), block.encodedPayload());
        require(
                header.parentHash().equals(headerHashes.getLast()) && stored.isPayloadIntact(),
                () -> node + " logs a block at height " + header.height() + " with a wrong parent or payload");
        for (Bundle bundle : stored.payload().bundles()) {
            require(
                    bundle.getStart()
                            .equalsIgnoringNonce(
                                    producerStates.getOrDefault(bundle.getProducer(), ProducerState.INITIAL)),
                    () -> node + " logs " + bundle + ", which does not continue its sequence");
            producerStates.put(bundle.getProducer(), bundle.getEnd());
            frontier = frontier.append(bundle.getLeafHashes());
        }
        require(
                frontier.size() == header.treeSize()
                        && frontier.computeRoot().equals(header.summary().treeRoot()),
                () -> "the tree at height " + header.height() + " does not follow from the entries");
        headerHashes.add(header.computeHash());
        payloadsByHeight.put(header.height(), block.encodedPayload());
        payloadsByHeight.remove(header.height() - settings.retainedBlockCount);
    }
}
