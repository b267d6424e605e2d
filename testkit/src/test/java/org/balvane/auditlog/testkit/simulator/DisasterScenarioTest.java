package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkers hold the restarted shard to every earlier receipt. See journal/disaster-recovery.md. */
class DisasterScenarioTest {
    @ParameterizedTest
    @CsvSource({"4, 1", "4, 2", "4, 3", "4, 4", "7, 1", "7, 2", "7, 3", "16, 1", "45, 1"})
    void shardThatLostHalfOfItsDisksRestartsWithEveryReceipt(int memberCount, long seed) {
        Scenario scenario = start(Scenario.createSettings(memberCount, seed));
        MemberSet lost = MemberSet.ofAll(memberCount / 2);
        SignedConfiguration order = loseDisks(scenario, lost);
        MemberSet bareQuorum =
                MemberSet.ofAll(scenario.settings.getQuorum() - 1).with(findHighestReporter(scenario, lost));
        if (bareQuorum.size() < scenario.settings.getQuorum()) {
            bareQuorum = MemberSet.ofAll(scenario.settings.getQuorum());
        }

        restartNodes(scenario, bareQuorum, order);

        Scenario.printMeasurement("restart of " + memberCount + " members, ms", scenario.waitForReceipt());
        assertThat(scenario.shard.getNewestHeader().epoch()).isOne();
        scenario.simulation.healAndVerify();
    }

    @ParameterizedTest
    @CsvSource({"HIDE_LOCKS", "EQUIVOCATE", "SILENCE"})
    void liarsDoNotPreventARestart(Lie lie) {
        Settings settings = Scenario.createSettings(10);
        settings.liars = MemberSet.of(8, 9);
        Scenario scenario = start(settings);
        SignedConfiguration order = loseDisks(scenario, MemberSet.ofAll(4));
        scenario.shard.setLies(Set.of(lie));

        restartNodes(scenario, MemberSet.ofAll(10), order);

        scenario.waitForReceipt();
        scenario.simulation.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void survivorsThatHideTheLockOfThePointDoNotPreventARestart(long seed) {
        Settings settings = Scenario.createSettings(7, seed);
        settings.liars = MemberSet.of(5, 6);
        Scenario scenario = start(settings);
        MemberSet.ofAll(7).forEach(scenario.shard::crash);
        MemberSet.ofAll(5).forEach(scenario.shard::wipeDisk);
        BlockId highest = Collections.max(List.of(readLock(scenario, 5), readLock(scenario, 6)), BlockId.ORDER);
        SignedConfiguration order = signRecovery(scenario, highest);
        scenario.shard
                .getNetwork()
                .setFilter(
                        (sender, _, message) -> !(settings.liars.contains(sender) && message instanceof RecoveryReply));

        restartNodes(scenario, MemberSet.ofAll(7), order);

        scenario.waitForReceipt();
        assertThat(scenario.shard.getNewestHeader().epoch()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPendingChangeActivatesBeforeTheRestartEnds(long seed) {
        Settings settings = Scenario.createSettings(5, seed);
        settings.genesisMemberCount = 4;
        Scenario scenario = start(settings);
        scenario.shard.crash(4);
        scenario.simulation.changeVoters(MemberSet.ofAll(5));
        scenario.runFor(3000);
        MemberSet.ofAll(4).forEach(scenario.shard::crash);
        MemberSet.ofAll(2).forEach(scenario.shard::wipeDisk);
        BlockId highest = Collections.max(List.of(readLock(scenario, 2), readLock(scenario, 3)), BlockId.ORDER);

        restartNodes(scenario, MemberSet.ofAll(5), signRecovery(scenario, highest));

        scenario.waitForReceipt();
        assertThat(scenario.shard.getNewestHeader().epoch()).isEqualTo(2);
        scenario.simulation.healAndVerify();
    }

    /** Member 4 replaces member 3. Members 2 and 3 have no order, and would take appends. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void membersWithoutAnOrderJoinTheRestartAndSaveNothingDuringIt(long seed) {
        Settings settings = Scenario.createSettings(5, seed);
        settings.genesisMemberCount = 4;
        settings.producerCount = 4;
        settings.properties = EnumSet.complementOf(EnumSet.of(Property.P8_QUORUM_RESUMES));
        Scenario scenario = start(settings);
        scenario.shard.crash(4);
        scenario.simulation.changeVoters(MemberSet.of(0, 1, 2, 4));
        scenario.runFor(3000);
        MemberSet.ofAll(4).forEach(scenario.shard::crash);
        MemberSet.ofAll(2).forEach(scenario.shard::wipeDisk);
        BlockId highest = Collections.max(List.of(readLock(scenario, 2), readLock(scenario, 3)), BlockId.ORDER);

        SignedConfiguration order = signRecovery(scenario, highest);
        restartNodes(scenario, MemberSet.ofAll(2), order);
        MemberSet.of(2, 3).forEach(scenario.shard::start);
        scenario.waitUntil(() -> scenario.getTerm() > highest.term());
        long treeSize = scenario.shard.getNewestHeader().treeSize();
        scenario.runFor(5000);

        assertThat(scenario.shard.getNewestHeader().treeSize()).isEqualTo(treeSize);
        restartNodes(scenario, MemberSet.of(4), order);
        scenario.waitForReceipt();
        assertThat(scenario.shard.getNewestHeader().epoch()).isEqualTo(2);
    }

    @Test
    @ExpectedFailure(message = "the condition holds within")
    void absentNewcomerDoesNotDelayARestart() {
        Settings settings = Scenario.createSettings(5);
        settings.genesisMemberCount = 4;
        settings.properties = Set.of();
        Scenario scenario = start(settings);
        scenario.shard.crash(4);
        scenario.simulation.changeVoters(MemberSet.ofAll(5));
        scenario.runFor(3000);
        MemberSet.ofAll(4).forEach(scenario.shard::crash);
        MemberSet.ofAll(2).forEach(scenario.shard::wipeDisk);
        BlockId highest = Collections.max(List.of(readLock(scenario, 2), readLock(scenario, 3)), BlockId.ORDER);

        restartNodes(scenario, MemberSet.ofAll(4), signRecovery(scenario, highest));

        scenario.waitForReceipt();
    }

    @Test
    void shardWaitsForACopyOfTheRecoveryPoint() {
        Scenario scenario = start(Scenario.createSettings(7));
        SignedConfiguration order = loseDisks(scenario, MemberSet.ofAll(5));

        restartNodes(scenario, MemberSet.ofAll(5), order);
        scenario.runFor(10_000);

        assertThat(scenario.shard.getNodes()).noneMatch(node -> node.getDisk().isIntact());
    }

    @Test
    void repeatedOrderDoesNotMakeAnotherLostDiskIntact() {
        Scenario scenario = start(Scenario.createSettings(4));
        SignedConfiguration order = loseDisks(scenario, MemberSet.ofAll(2));
        restartNodes(scenario, MemberSet.ofAll(4), order);
        scenario.waitForReceipt();
        scenario.runFor(2000);

        scenario.shard.crash(3);
        scenario.shard.wipeDisk(0);
        restartNodes(scenario, MemberSet.of(0), order);
        scenario.runFor(10_000);

        assertThat(scenario.shard.getDisk(0).isIntact()).isFalse();
    }

    private static Scenario start(Settings settings) {
        settings.bundleIntervalMillis = 30;
        return new Scenario(settings);
    }

    /** Cuts the power of all nodes, and returns the order to restart from the highest lock of an honest survivor. */
    private static SignedConfiguration loseDisks(Scenario scenario, MemberSet lost) {
        MemberSet all = MemberSet.ofAll(scenario.settings.memberCount);
        all.forEach(scenario.shard::crash);
        lost.forEach(scenario.shard::wipeDisk);
        return signRecovery(scenario, readLock(scenario, findHighestReporter(scenario, lost)));
    }

    private static SignedConfiguration signRecovery(Scenario scenario, BlockId highest) {
        return scenario.simulation
                .getConsortium()
                .signRecovery(new RecoveryPoint(0, highest, 0, List.of(Hash.ZERO), List.of()));
    }

    /** Returns the honest survivor with the highest lock, which may be the only one that has its block. */
    private static int findHighestReporter(Scenario scenario, MemberSet lost) {
        MemberSet survivors =
                MemberSet.ofAll(scenario.settings.memberCount).subtract(lost).subtract(scenario.settings.liars);
        return Arrays.stream(survivors.toArray())
                .boxed()
                .max(Comparator.comparing(member -> readLock(scenario, member), BlockId.ORDER))
                .orElseThrow();
    }

    private static BlockId readLock(Scenario scenario, int member) {
        VoteState votes = VoteState.decode(scenario.shard.getDisk(member).getVoteState());
        return Objects.requireNonNull(votes.lock()).block();
    }

    private static void restartNodes(Scenario scenario, MemberSet members, SignedConfiguration order) {
        for (int member : members) {
            scenario.shard.start(member);
            scenario.shard.getNode(member).getReplica().restartShard(order);
        }
    }
}
