package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.junit.jupiter.api.Test;

/** How ledger upgrades and client revocations reach the log. */
final class LedgerRecordScenarioTest {
    @Test
    void shardUpgradesOnceEveryMemberSupportsTheVersion() {
        Scenario scenario = startScenario(1, 2);
        int oldMember = scenario.getFollower();
        dropUpgradeOffers(scenario, (sender, _) -> sender == oldMember);
        scenario.assertStableFor(20_000);
        assertThat(listVersions(scenario)).containsOnly(1);

        scenario.simulation.rotateKeys(MemberSet.ofAll(7));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        scenario.network.setFilter(null);
        scenario.assertStableFor(10_000);
        assertThat(listVersions(scenario)).containsOnly(LedgerVersion.NEWEST);

        scenario.restartAll();
        scenario.simulation.healAndVerify();
        assertThat(listVersions(scenario)).containsOnly(LedgerVersion.NEWEST);
    }

    /** A day cannot be simulated, so the stored period is shortened to 10 windows. */
    @Test
    void gracePeriodOutlastsRestartsAndEpochs() {
        Scenario scenario = startScenario(LedgerVersion.NEWEST - 1, 2);
        int oldMember = scenario.getFollower();
        dropUpgradeOffers(scenario, (sender, _) -> sender == oldMember);
        scenario.runFor(5000);
        long endWindow = scenario.shard.getNewestHeader().summary().window() + 10;
        for (int member : MemberSet.ofAll(7)) {
            scenario.shard.crash(member);
            DiskImage disk = scenario.shard.getDisk(member);
            VoteState state = VoteState.decode(disk.getVoteState());
            assertThat(state.upgradeGrace().endWindow()).isGreaterThan(endWindow);
            disk.writeVoteState(state.withUpgradeGrace(new VoteState.UpgradeGrace(LedgerVersion.NEWEST, endWindow))
                    .encode());
        }
        MemberSet.ofAll(7).forEach(scenario.shard::start);
        scenario.runFor(2000);
        scenario.simulation.rotateKeys(MemberSet.ofAll(7));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        assertThat(listVersions(scenario)).containsOnly(LedgerVersion.NEWEST - 1);

        scenario.waitUntil(() -> listVersions(scenario).contains(LedgerVersion.NEWEST));

        assertThat(scenario.shard.getNewestHeader().summary().window()).isGreaterThanOrEqualTo(endWindow);
    }

    @Test
    void leaderCannotWithholdTheUpgrade() {
        Scenario scenario = startScenario(1, 1);
        int liar = scenario.shard.getLeader();
        dropUpgradeOffers(scenario, (_, recipient) -> recipient == liar);
        scenario.waitUntil(() -> !listVersions(scenario).contains(1));
        assertThat(scenario.shard.getLeader()).isNotEqualTo(liar);
    }

    @Test
    void leaderCannotWithholdARevocation() {
        Scenario scenario = startScenario(2, 1);
        int liar = scenario.shard.getLeader();
        ClientId client = new ClientId(scenario.getFollower(), 1000);
        scenario.network.setFilter(
                (_, recipient, message) -> !(recipient == liar && message instanceof RecordOffer(ClientRevocation _)));
        scenario.shard
                .getHonestNodes()
                .forEach(node -> node.getReplica().submitRecord(signRevocation(scenario, client)));
        scenario.waitUntil(() -> getState(scenario, client.member()).isRevokedByMember(client));
        assertThat(scenario.shard.getLeader()).isNotEqualTo(liar);
    }

    @Test
    void floodOfRevocationsDoesNotDeposeAnHonestLeader() {
        Scenario scenario = startScenario(2, 2);
        int liar = scenario.settings.liars.toArray()[0];
        scenario.simulation
                .getLoop()
                .repeat(
                        2,
                        () -> scenario.shard.getHonestNodes().forEach(recipient -> {
                            ClientId client = new ClientId(
                                    liar, scenario.simulation.getRandom().nextInt(1000, Integer.MAX_VALUE));
                            scenario.shard
                                    .getNode(liar)
                                    .send(
                                            MemberSet.of(recipient.getMember()),
                                            new RecordOffer(signRevocation(scenario, client)));
                        }));
        scenario.assertStableFor(20_000);
        assertThat(getState(scenario, liar).getRevocationCount(liar)).isPositive();
    }

    /** Starts a shard that has exchanged no upgrade offers yet. Its liar is the candidate for {@code liarTerm}. */
    private static Scenario startScenario(int ledgerVersion, int liarTerm) {
        Settings settings = Scenario.createSettings(7);
        settings.initialLedgerVersion = ledgerVersion;
        settings.liars = Scenario.findCandidates(settings, liarTerm, 1);
        Simulation simulation = new Simulation(settings);
        simulation
                .getShards()
                .getFirst()
                .getNetwork()
                .setFilter((_, _, message) -> !(message instanceof RecordOffer(LedgerUpgrade _)));
        return new Scenario(simulation);
    }

    private static void dropUpgradeOffers(Scenario scenario, BiPredicate<Integer, Integer> isLinkAffected) {
        scenario.network.setFilter((sender, recipient, message) ->
                !(message instanceof RecordOffer(LedgerUpgrade _) && isLinkAffected.test(sender, recipient)));
    }

    private static ClientRevocation signRevocation(Scenario scenario, ClientId client) {
        Consortium consortium = scenario.simulation.getConsortium();
        return ClientRevocation.sign(
                consortium.getGenesis().getGenesisHash(), client, consortium.getAdminKey(client.member()));
    }

    private static List<Integer> listVersions(Scenario scenario) {
        return scenario.shard.getNodes().stream()
                .map(node -> getState(scenario, node.getMember()).getVersion())
                .toList();
    }

    private static LedgerState getState(Scenario scenario, int member) {
        return scenario.shard.getNode(member).getReplica().getCheckpointedState();
    }
}
