package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.testkit.simulator.checkers.Checker;
import org.balvane.auditlog.testkit.simulator.resources.ResourceModel;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production replicas on one thread, in simulated time. The same {@link Settings} and calls give the same
 * run. The checkers run throughout, and any method that advances time throws their {@link Violation}.
 */
public final class Simulation {
    private static final int CONDITION_INTERVAL_MILLIS = 10;
    private static final int CONFIGURATION_RETRY_MILLIS = 1000;
    private static final int HEALING_TIMEOUT_MILLIS = 60_000;

    private final Settings settings;
    private final EventLoop loop = new EventLoop();
    private final RandomGenerator random;
    private final Consortium consortium;
    private final @Nullable ResourceModel resources;
    private final List<SimulatedShard> shards = new ArrayList<>();

    /** Starts every node from genesis. */
    public Simulation(Settings settings) {
        this.settings = settings;
        random = new SplittableRandom(settings.seed);
        consortium = new Consortium(
                settings.memberCount,
                settings.genesisMemberCount,
                settings.shardCount,
                settings.initialLedgerVersion,
                random);
        resources = settings.resources == null
                ? null
                : new ResourceModel(settings.resources, settings.memberCount, loop, random);
        for (int index = 0; index < settings.shardCount; index++) {
            shards.add(new SimulatedShard(this, index));
        }
        shards.forEach(shard -> IntStream.range(0, settings.memberCount).forEach(shard::start));
        loop.repeat(CONFIGURATION_RETRY_MILLIS, this::submitConfigurations);
    }

    public Settings getSettings() {
        return settings;
    }

    public EventLoop getLoop() {
        return loop;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getVerifiedSignatureCount() {
        return consortium.getVerifiedSignatureCount();
    }

    public Consortium getConsortium() {
        return consortium;
    }

    public ResourceModel getResources() {
        return Objects.requireNonNull(resources, "Settings.resources is null");
    }

    public List<SimulatedShard> getShards() {
        return shards;
    }

    public void runFor(long durationMillis) {
        loop.runFor(durationMillis);
    }

    /** Runs until {@code condition} holds, and returns false if {@code timeoutMillis} pass first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMillis = loop.getTimeMillis() + timeoutMillis;
        while (!condition.getAsBoolean()) {
            if (loop.getTimeMillis() >= deadlineMillis) {
                return false;
            }
            runFor(CONDITION_INTERVAL_MILLIS);
        }
        return true;
    }

    /** Signs a configuration with new keys for {@code members}, and offers it to every shard until it is active. */
    public void rotateKeys(MemberSet members) {
        consortium.rotateKeys(members);
        shards.forEach(shard -> shard.recordChange("rotate the keys of " + members));
        submitConfigurations();
    }

    /** Like {@link #rotateKeys}, for a configuration with {@code voters}. */
    public void changeVoters(MemberSet voters) {
        consortium.changeVoters(voters);
        shards.forEach(shard -> shard.recordChange("change the voters to " + voters));
        submitConfigurations();
    }

    /** Ends every fault except lies, and waits until the checkers have no unmet obligation. */
    public void healAndVerify() {
        shards.forEach(SimulatedShard::heal);
        if (!runUntil(() -> findUnmetObligation() == null, HEALING_TIMEOUT_MILLIS)) {
            throw Objects.requireNonNull(findUnmetObligation()).get();
        }
        shards.forEach(shard -> shard.notifyCheckers(Checker::checkFinalState));
    }

    private @Nullable Supplier<Violation> findUnmetObligation() {
        List<Supplier<Violation>> unmet = new ArrayList<>();
        shards.forEach(shard -> shard.notifyCheckers(checker -> checker.collectUnmetObligations(unmet)));
        return unmet.isEmpty() ? null : unmet.getFirst();
    }

    private void submitConfigurations() {
        List<SignedConfiguration> successors = consortium.getNewest().getSuccessors();
        for (SimulatedShard shard : shards) {
            SimulatedNode node = shard.findNode(random.nextInt(settings.memberCount));
            if (node != null) {
                node.execute(() -> {
                    int epoch = node.getReplica()
                            .getCheckpointedState()
                            .getConfigurations()
                            .getEpoch();
                    if (epoch < successors.size()) {
                        node.getReplica().submitRecord(successors.get(epoch));
                    }
                });
            }
        }
    }
}
