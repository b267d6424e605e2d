package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.SignedConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A restart from an old copy leaves a second branch with valid signatures, which the checkers would report as a fork. */
class LostBranchScenarioTest {
    private static final int SEED_COUNT = Integer.getInteger("simulator.seeds", 12);

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    /** Members 0 to 4 restart the shard. Member 6 has the lost branch and member 5 an empty disk, and both start at any time. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void lateSurvivorAndRebuiltNodeJoinTheRestartedBranch(long seed) {
        Scenario scenario = start(seed);
        RandomGenerator random = new SplittableRandom(seed);
        DiskImage copy = scenario.shard.getDisk(0).copy();
        scenario.runFor(random.nextInt(500, 10_000));

        restartFrom(scenario, copy);
        for (int member : random.nextBoolean() ? List.of(6, 5) : List.of(5, 6)) {
            scenario.runFor(random.nextInt(1 << random.nextInt(15)));
            scenario.shard.start(member);
        }

        assertOneBranch(scenario, 1);
    }

    /** Some of a bare quorum take the survivor's checkpoint while the others already vote. The survivor never votes, and hides its lock. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void survivorThatStartsDuringTheRestartDoesNotSplitItsQuorum(long seed) {
        Scenario scenario = start(seed);
        DiskImage copy = scenario.shard.getDisk(0).copy();
        scenario.runFor(1000);
        scenario.network.setFilter((sender, _, message) -> sender != 6 || message.isAcceptedFromGuest());

        restartFrom(scenario, copy);
        scenario.runFor(new SplittableRandom(seed).nextInt(1000));
        scenario.shard.start(6);

        scenario.waitUntil(() -> scenario.getStatus(0).epoch() == 1);
        scenario.network.setFilter(null);
        assertOneBranch(scenario, 1);
    }

    @Test
    void survivorThatCrashesBeforeItSendsItsBlocksDoesNotStopTheRestart() {
        Scenario scenario = start(1);
        DiskImage copy = scenario.shard.getDisk(0).copy();
        scenario.runFor(5000);
        long survivingHeight = scenario.shard.getNewestHeader().height() - 30;
        restartFrom(scenario, copy);
        scenario.shard.crash(4);
        scenario.shard.start(6);
        scenario.network.setFilter((sender, _, message) -> sender != 6 || message instanceof RecoveryReply);
        scenario.waitUntil(() -> scenario.getStatus(0).certifiedHeight() > survivingHeight);

        scenario.shard.crash(6);
        scenario.shard.start(4);

        waitForRestart(scenario);
    }

    @Test
    @ExpectedFailure(message = "the disk of the lagging survivor")
    void survivorThatLagsWithinKeptBlocksKeepsItsLog() {
        Scenario scenario = start(1);
        DiskImage copy = scenario.shard.getDisk(0).copy();
        scenario.runFor(2000);
        scenario.shard.crash(6);
        scenario.runFor(20_000);
        DiskImage newest = scenario.shard.getDisk(5).copy();
        restartFrom(scenario, copy);
        scenario.shard.replaceDisk(5, newest);
        scenario.shard.start(5);
        scenario.waitUntil(() -> scenario.getStatus(0).epoch() == 1);
        DiskImage lagging = scenario.shard.getDisk(6);
        assertThat(scenario.shard.getDisk(5)).isSameAs(newest);

        scenario.shard.start(6);

        assertOneBranch(scenario, 1);
        assertThat(scenario.shard.getDisk(6))
                .as("the disk of the lagging survivor")
                .isSameAs(lagging);
    }

    @Test
    @ExpectedFailure(message = "the condition holds within")
    void survivorThatWithholdsItsBlocksDoesNotStopTheRestart() {
        Scenario scenario = start(1);
        DiskImage copy = scenario.shard.getDisk(0).copy();
        scenario.runFor(5000);
        scenario.network.setFilter((sender, _, message) -> sender != 6 || message instanceof RecoveryReply);

        restartFrom(scenario, copy);
        scenario.shard.start(6);

        waitForRestart(scenario);
    }

    /** Member 5 holds the original branch, and member 6 that of the first restart, whose terms the second one must not repeat. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void secondRestartFromTheSameCopyLeavesTheFirst(long seed) {
        Scenario scenario = start(seed);
        DiskImage copy = scenario.shard.getDisk(0).copy();
        scenario.runFor(1000);
        DiskImage original = scenario.shard.getDisk(5).copy();
        scenario.shard.wipeDisk(6);
        restartFrom(scenario, copy);
        scenario.shard.start(6);
        scenario.waitUntil(() -> scenario.getStatus(6).epoch() == 1);
        scenario.runFor(1000);

        restartFrom(scenario, copy);
        scenario.shard.replaceDisk(5, original);
        scenario.runFor(seed % 2 == 0 ? 0 : new SplittableRandom(seed).nextInt(5000));
        MemberSet.of(5, 6).forEach(scenario.shard::start);

        assertOneBranch(scenario, 2);
    }

    private static Scenario start(long seed) {
        Settings settings = Scenario.createSettings(7, seed);
        settings.bundleIntervalMillis = 100;
        settings.properties = Set.of();
        return new Scenario(settings);
    }

    private static void restartFrom(Scenario scenario, DiskImage copy) {
        scenario.shard.crash(6);
        MemberSet.ofAll(6).forEach(scenario.shard::wipeDisk);
        scenario.shard.replaceDisk(0, copy.copy());
        BlockId point = Objects.requireNonNull(
                        VoteState.decode(copy.getVoteState()).lock())
                .block();
        SignedConfiguration order = scenario.simulation
                .getConsortium()
                .signRecovery(new RecoveryPoint(0, point, 0, List.of(Hash.ZERO), List.of()));
        for (int member : MemberSet.ofAll(5)) {
            scenario.shard.start(member);
            scenario.shard.getNode(member).getReplica().restartShard(order);
        }
    }

    private static void waitForRestart(Scenario scenario) {
        SignedConfiguration order =
                scenario.simulation.getConsortium().getNewest().getSuccessors().getLast();
        scenario.waitUntil(() -> {
            // A real node reads its order again at each start.
            MemberSet.ofAll(5)
                    .forEach(member ->
                            scenario.shard.getNode(member).getReplica().restartShard(order));
            return scenario.getStatus(0).epoch() == 1;
        });
    }

    private static void assertOneBranch(Scenario scenario, int epoch) {
        scenario.waitUntil(() -> scenario.shard.getNodes().stream()
                .allMatch(node -> node.getCheckpointedHeader().epoch() == epoch
                        && node.getReplica().getStatus().recovered()));
        Map<Long, Hash> hashesByHeight = new HashMap<>();
        for (SimulatedNode node : scenario.shard.getNodes()) {
            for (Block block : node.getDisk().getCommittedBlocks()) {
                Hash hash = block.header().computeHash();
                assertThat(hashesByHeight.computeIfAbsent(block.header().height(), _ -> hash))
                        .as("the block of %s at height %d", node, block.header().height())
                        .isEqualTo(hash);
            }
        }
    }
}
