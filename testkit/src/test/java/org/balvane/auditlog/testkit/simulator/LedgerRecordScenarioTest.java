package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.ledger.LedgerState;
import org.junit.jupiter.api.Test;

/** How ledger upgrades and client revocations reach the log. */
final class LedgerRecordScenarioTest {
    private static final int LAST_MEMBER = 6;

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

    @Test
    void upgradeWaitsUntilAQuorumWaivesTheMemberWithoutConsent() {
        Scenario scenario = startScenario(LedgerVersion.NEWEST - 1, 2);
        scenario.network.setFilter(null);
        setWaiverCount(scenario, scenario.settings.getQuorum() - 1);
        scenario.assertStableFor(20_000);
        scenario.restartAll();
        scenario.runFor(20_000);
        assertThat(listVersions(scenario)).containsOnly(LedgerVersion.NEWEST - 1);

        setWaiverCount(scenario, scenario.settings.getQuorum());

        scenario.assertStableFor(10_000);
        assertThat(listVersions(scenario)).containsOnly(LedgerVersion.NEWEST);
    }

    @Test
    void laggingAndWipedNodesLearnOfTheActivation() {
        Scenario scenario = startScenario(LedgerVersion.NEWEST - 1, 2);
        scenario.shard.crash(LAST_MEMBER);
        scenario.network.setFilter(null);
        setWaiverCount(scenario, LAST_MEMBER);
        scenario.waitUntil(() -> listVersions(scenario).stream().allMatch(version -> version == LedgerVersion.NEWEST));

        scenario.shard.start(LAST_MEMBER);
        scenario.waitUntil(() -> getState(scenario, LAST_MEMBER).getVersion() == LedgerVersion.NEWEST);
        scenario.shard.crash(LAST_MEMBER);
        scenario.shard.wipeDisk(LAST_MEMBER);
        scenario.shard.start(LAST_MEMBER);

        scenario.waitUntil(() -> getState(scenario, LAST_MEMBER).getVersion() == LedgerVersion.NEWEST);
        scenario.simulation.healAndVerify();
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
        settings.upgradeFrom(ledgerVersion);
        settings.liars = Scenario.findCandidates(settings, liarTerm, 1);
        Simulation simulation = new Simulation(settings);
        simulation
                .getShards()
                .getFirst()
                .getNetwork()
                .setFilter((_, _, message) -> !(message instanceof RecordOffer(LedgerUpgrade _)));
        return new Scenario(simulation);
    }

    /** All members but the last consent, and the first {@code waiverCount} waive it. */
    private static void setWaiverCount(Scenario scenario, int waiverCount) {
        scenario.settings.upgradeConsents = member -> member == LAST_MEMBER
                ? UpgradeConsent.NONE
                : new UpgradeConsent(
                        LedgerVersion.NEWEST, member < waiverCount ? MemberSet.of(LAST_MEMBER) : MemberSet.EMPTY);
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
