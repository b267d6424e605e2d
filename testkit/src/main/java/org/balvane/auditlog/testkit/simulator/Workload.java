package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;

/** The producers and readers of one shard. */
public final class Workload {
    private final SimulatedShard shard;
    private final RandomGenerator random;
    private final List<SimulatedProducer> producers = new ArrayList<>();

    Workload(SimulatedShard shard) {
        this.shard = shard;
        random = shard.getSimulation().getRandom();
        Settings settings = shard.getSettings();
        int firstMember = random.nextInt(settings.genesisMemberCount);
        for (int i = 0; i < settings.producerCount; i++) {
            int member = (firstMember + i * settings.genesisMemberCount / settings.producerCount)
                    % settings.genesisMemberCount;
            addProducer(member, settings.bundleIntervalMillis);
        }
        shard.getSimulation().getLoop().repeat(settings.readIntervalMillis, () -> {
            SimulatedNode node = shard.findNode(random.nextInt(2 * settings.memberCount));
            if (node != null && node.isHonest()) {
                read(node, confirmed -> {});
            }
        });
    }

    public List<SimulatedProducer> getProducers() {
        return producers;
    }

    /** Starts a producer whose home node is that of {@code member}. */
    public SimulatedProducer addProducer(int member, int bundleIntervalMillis) {
        SimulatedProducer producer =
                new SimulatedProducer(shard, new ProducerId(member, producers.size(), 0), bundleIntervalMillis);
        producers.add(producer);
        return producer;
    }

    /** Asks {@code node} for a default read; {@code callback} receives false if the node refuses. */
    public void read(SimulatedNode node, Consumer<Boolean> callback) {
        long startMillis = shard.getTimeMillis();
        BlockHeader newestAtStart = shard.getNewestHeader();
        node.execute(() -> node.getReplica().confirmFreshness(confirmed -> {
            if (confirmed) {
                shard.notifyCheckers(checker -> checker.onConfirmedRead(node, startMillis, newestAtStart));
            }
            callback.accept(confirmed);
        }));
    }

    void onCheckpoint(SimulatedNode node, CertifiedHeader certified, LedgerState state) {
        producers.forEach(producer -> producer.onCheckpoint(node, certified, state));
    }
}
