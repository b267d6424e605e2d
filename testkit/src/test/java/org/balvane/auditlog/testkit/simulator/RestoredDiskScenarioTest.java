package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.balvane.auditlog.consensus.message.RecoveryRequest;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** Nodes whose disks claim fewer votes than they have cast. See journal/copied-data-directories.md. */
class RestoredDiskScenarioTest {
    /** Shows the limit: 2q - n disks that are rolled back undetected fork the log without a liar. */
    @Test
    void twoUndetectedRollbacksOfFourForkTheLog() {
        Scenario scenario = createScenario();
        List<DiskImage> backups = List.of(
                scenario.shard.getDisk(1).copy(), scenario.shard.getDisk(2).copy());
        replaceDisksAndStart(scenario, backups);

        assertThatThrownBy(() -> scenario.runFor(10_000)).hasMessageContaining("conflicts with an honest signature");
    }

    /** Member 2 has the effect of a liar that presents its earlier state. */
    @Test
    void rebuiltNodeThatClaimsANewClusterWaitsForAQuorumOfOthers() {
        Scenario scenario = createScenario();
        replaceDisksAndStart(
                scenario,
                List.of(
                        new DiskImage(scenario.settings, true),
                        scenario.shard.getDisk(2).copy()));
        scenario.runFor(10_000);
        assertThat(scenario.getStatus(1).recovered()).isFalse();

        scenario.shard.crash(1);
        scenario.shard.start(1);
        scenario.runFor(10_000);
        assertThat(scenario.getStatus(1).recovered()).isFalse();
        assertThat(scenario.shard.hasNewReceipt()).isFalse();

        scenario.shard.start(0);
        scenario.waitUntil(() -> scenario.getStatus(1).recovered());
    }

    @Test
    void lostDiskDoesNotCountANodeThatClaimsANewCluster() {
        Scenario scenario = new Scenario(Scenario.createSettings(4));
        scenario.runFor(5000);
        scenario.shard.wipeDisk(0);
        scenario.shard.replaceDisk(1, new DiskImage(scenario.settings, true));
        scenario.network.setFilter(
                (sender, recipient, message) -> recipient != 1 || message instanceof RecoveryRequest);
        MemberSet.of(0, 1).forEach(scenario.shard::start);
        scenario.runFor(10_000);

        assertThat(scenario.getStatus(0).recovered()).isFalse();
    }

    @Test
    void memberThatStartsLateForTheFirstTimeCompletesABareQuorum() {
        Simulation simulation = new Simulation(Scenario.createSettings(4));
        simulation.getShards().getFirst().crash(3);
        Scenario scenario = new Scenario(simulation);
        scenario.runFor(10_000);
        scenario.shard.crash(0);
        scenario.shard.start(3);

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
    }

    private static Scenario createScenario() {
        Settings settings = Scenario.createSettings(4);
        // A stale read would end the run before the fork.
        settings.readIntervalMillis = 1_000_000;
        Scenario scenario = new Scenario(settings);
        scenario.runFor(5000);
        scenario.shard.crash(3);
        return scenario;
    }

    /** Lets members 0 to 2 save entries, and then starts members 1 and 2 on {@code disks}, with member 3 in place of member 0. */
    private static void replaceDisksAndStart(Scenario scenario, List<DiskImage> disks) {
        scenario.runFor(5000);
        scenario.shard.crash(0);
        scenario.shard.replaceDisk(1, disks.getFirst());
        scenario.shard.replaceDisk(2, disks.getLast());
        MemberSet.of(1, 2, 3).forEach(scenario.shard::start);
    }
}
