package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/pending-configurations.md. */
class MemberChangeScenarioTest {
    private static final int MAX_WAIT_MILLIS = 3000;

    /** The member of the only producer. It never leaves. */
    private static final int HOME = 0;

    @Test
    void shardGrowsFrom4To16AndShrinksTo7WithoutALongWait() {
        Scenario scenario = start(createSettings(4, 16));
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        for (int count : List.of(5, 7, 10, 14, 16)) {
            changeVoters(scenario, MemberSet.ofAll(count));
        }
        changeVoters(scenario, MemberSet.of(HOME, 4, 6, 9, 12, 14, 15));

        Scenario.printMeasurement("longest wait from 4 to 16 to 7 members, ms", Collections.max(latenciesMillis));
        assertThat(Collections.max(latenciesMillis)).isLessThan(MAX_WAIT_MILLIS);
        scenario.simulation.healAndVerify();
    }

    @Test
    void shardOf45GainsTwoAndLosesThreeWithoutALongWait() {
        Scenario scenario = start(createSettings(45, 47));
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        changeVoters(scenario, MemberSet.ofAll(47).subtract(MemberSet.of(1, 20, 44)));

        Scenario.printMeasurement("longest wait from 45 to 44 members, ms", Collections.max(latenciesMillis));
        assertThat(scenario.shard.getVoters().size()).isEqualTo(44);
        assertThat(Collections.max(latenciesMillis)).isLessThan(MAX_WAIT_MILLIS);
    }

    @Test
    void changeWaitsForItsNewcomer() {
        Scenario scenario = start(createSettings(4, 5));
        scenario.shard.crash(4);
        scenario.simulation.changeVoters(MemberSet.ofAll(5));

        scenario.runFor(20_000);
        assertThat(scenario.shard.getEpoch()).isZero();

        scenario.shard.start(4);
        scenario.waitUntil(() -> scenario.shard.getEpoch() == 1);
        assertThat(scenario.getStatus(4).recovered()).isTrue();
    }

    @Test
    void removalWaitsForAQuorumOfTheRemainingMembers() {
        Scenario scenario = start(createSettings(7, 7));
        MemberSet.of(2, 3).forEach(scenario.shard::crash);
        scenario.runFor(10_000);
        scenario.simulation.changeVoters(MemberSet.ofAll(4));

        scenario.runFor(20_000);
        assertThat(scenario.shard.getEpoch()).isZero();

        scenario.shard.start(2);
        scenario.waitUntil(() -> scenario.shard.getEpoch() == 1);
        scenario.waitForReceipt();
    }

    @Test
    void learnerCompletesNoQuorum() {
        Scenario scenario = start(createSettings(7, 9));
        scenario.shard.crash(8);
        scenario.simulation.changeVoters(MemberSet.ofAll(9));
        scenario.waitUntil(() -> scenario.getStatus(7).recovered());

        MemberSet.of(4, 5, 6).forEach(scenario.shard::crash);
        scenario.runFor(15_000);

        assertThat(scenario.shard.hasNewReceipt()).isFalse();
        assertThat(scenario.read(HOME)).isFalse();
    }

    /** The disk is lost before the newcomer has caught up, around the activation, or after it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1000, 1500, 2000, 4000})
    void shardOfFourContinuesIfADiskIsLostDuringAReplacement(int delayMillis) {
        Scenario scenario = start(createSettings(4, 5));
        scenario.simulation.changeVoters(MemberSet.of(0, 1, 2, 4));
        scenario.runFor(delayMillis);

        scenario.shard.wipeDisk(2);
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        scenario.shard.crash(3);

        scenario.waitForReceipt();
        scenario.simulation.healAndVerify();
    }

    /** All the other voters that member 1 knows have left, and with 8 blocks they have also pruned its gap. */
    @ParameterizedTest
    @ValueSource(ints = {8, 1000})
    void memberReturnsAfterManyChanges(int retainedBlockCount) {
        Settings settings = createSettings(4, 10);
        settings.retainedBlockCount = retainedBlockCount;
        Scenario scenario = start(settings);
        scenario.shard.crash(1);
        changeVoters(scenario, MemberSet.ofAll(5));
        changeVoters(scenario, MemberSet.ofAll(7));
        changeVoters(scenario, MemberSet.of(0, 1, 4, 5, 6, 7, 8));
        scenario.shard.getWorkload().addProducer(8, 100);
        changeVoters(scenario, MemberSet.of(0, 1, 7, 8));
        MemberSet.of(0, 2, 3, 4, 5, 6).forEach(scenario.shard::crash);

        scenario.shard.start(1);

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"EQUIVOCATE", "SILENCE", "CENSOR", "VOTE_FOR_ALL", "HIDE_LOCKS"})
    void changesActivateBesideLiarsAndACrashedLeader(Lie lie) {
        Settings settings = createSettings(7, 10);
        settings.liars = MemberSet.of(5, 6);
        Scenario scenario = start(settings);
        scenario.shard.setLies(Set.of(lie));
        changeVoters(scenario, MemberSet.ofAll(10));

        scenario.simulation.changeVoters(MemberSet.ofAll(10).subtract(MemberSet.of(1, 2, 6)));
        scenario.runFor(300);
        scenario.shard.crash(scenario.shard.getLeader());

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 2);
        scenario.simulation.healAndVerify();
    }

    /** Nine retired members of 13 are a quorum of epoch 0, and have stopped before they learned of its end. */
    @Test
    void lostDiskDoesNotRecoverFromRetiredMembers() {
        Scenario scenario = start(createSettings(13, 13));
        MemberSet retired = MemberSet.ofAll(13).subtract(MemberSet.ofAll(4));
        scenario.simulation.changeVoters(MemberSet.ofAll(4));
        Map<Integer, DiskImage> lastDisks = new HashMap<>();
        while (scenario.shard.getEpoch() == 0) {
            retired.forEach(member ->
                    lastDisks.put(member, scenario.shard.getDisk(member).copy()));
            scenario.runFor(2);
        }
        scenario.runFor(3000);

        lastDisks.forEach(scenario.shard::replaceDisk);
        scenario.shard.wipeDisk(3);
        scenario.network.isolate(retired.with(3));
        scenario.network.setFilter(
                (_, _, message) -> message.isAcceptedFromGuest() || message instanceof RecoveryReply);
        retired.with(3).forEach(scenario.shard::start);
        scenario.runFor(8000);

        assertThat(scenario.getStatus(4).recovered()).isTrue();
        assertThat(scenario.getStatus(3).recovered()).isFalse();
    }

    private static Settings createSettings(int genesisMemberCount, int memberCount) {
        Settings settings = Scenario.createSettings(memberCount);
        settings.genesisMemberCount = genesisMemberCount;
        settings.producerCount = 0;
        return settings;
    }

    private static Scenario start(Settings settings) {
        Simulation simulation = new Simulation(settings);
        simulation.getShards().getFirst().getWorkload().addProducer(HOME, 100);
        return new Scenario(simulation);
    }

    private static void changeVoters(Scenario scenario, MemberSet voters) {
        scenario.simulation.changeVoters(voters);
        scenario.waitUntil(() -> scenario.shard.getVoters().equals(voters));
        scenario.waitForReceipt();
    }
}
