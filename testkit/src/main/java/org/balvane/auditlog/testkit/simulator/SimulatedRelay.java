package org.balvane.auditlog.testkit.simulator;

import java.util.List;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.node.relay.CrossShardRelay;
import org.balvane.auditlog.node.relay.SiblingMessage;

/** Runs the production {@link CrossShardRelay} between one process and its member's processes in the other shards. */
final class SimulatedRelay implements CrossShardRelay.Host {
    private final SimulatedNode node;
    private final List<SimulatedShard> shards;
    private final CrossShardRelay relay;
    private ConfigurationChain configurations;

    SimulatedRelay(SimulatedNode node) {
        this.node = node;
        shards = node.getShard().getSimulation().getShards();
        configurations = node.getShard().getSimulation().getConsortium().getGenesis();
        relay = new CrossShardRelay(node.getMember(), node.getShard().getIndex(), this);
    }

    void start() {
        for (SimulatedShard shard : shards) {
            if (shard.getIndex() != node.getShard().getIndex()) {
                runOnSibling(
                        shard.getIndex(),
                        sibling -> sibling.getRelay()
                                .relay
                                .onSiblingConnected(node.getShard().getIndex()));
            }
        }
        runRound();
    }

    void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        configurations = state.getConfigurations();
        relay.onCheckpoint(blocks, certified);
    }

    void onSiblingMessage(int shard, SiblingMessage message) {
        relay.onSiblingMessage(shard, message);
    }

    @Override
    public void sendToSibling(int shard, SiblingMessage message) {
        runOnSibling(
                shard, sibling -> sibling.receiveFromSibling(node.getShard().getIndex(), message));
    }

    @Override
    public void submitRecord(ControlRecord record) {
        node.getReplica().submitRecord(record);
    }

    @Override
    public int getLeader() {
        return node.getReplica().getStatus().leader();
    }

    @Override
    public ConfigurationChain getConfigurations() {
        return configurations;
    }

    @Override
    public List<Evidence> getEvidence() {
        return node.getReplica().getStatus().evidence();
    }

    private void runRound() {
        relay.runRound();
        node.schedule(CrossShardRelay.ROUND_MILLIS, this::runRound);
    }

    private void runOnSibling(int shard, Consumer<SimulatedNode> action) {
        SimulatedNode sibling = shards.get(shard).findNode(node.getMember());
        if (sibling != null) {
            sibling.schedule(1, () -> action.accept(sibling));
        }
    }
}
