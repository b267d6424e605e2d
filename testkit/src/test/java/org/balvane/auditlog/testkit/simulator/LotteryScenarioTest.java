package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.LotteryTicket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VrfOutput;
import org.junit.jupiter.api.Test;

/** The selection of candidates while terms fail, in the smallest shard that has a lottery. */
class LotteryScenarioTest {
    private static final int MEMBER_COUNT = 16;

    private final Scenario scenario = Scenario.startWithLiars(MEMBER_COUNT, 10);
    private final int firstLeader = scenario.shard.getLeader();
    private final Map<Long, Set<Integer>> candidatesByTerm = new TreeMap<>();

    @Test
    void allNodesVoteForTheLowestTicketAlthoughItsOwnerReachesOnlyHalfOfThem() {
        failElectionsUntil(
                5,
                (sender, recipient, message) ->
                        !(message instanceof LotteryTicket ticket) || ticket.member() != sender || recipient % 2 == 0);

        assertLowestTicketsWin();
    }

    @Test
    void forgedTicketDoesNotWin() {
        int liar = scenario.settings.liars.toArray()[0];
        VrfOutput forged = new VrfOutput(Long.MIN_VALUE, Bytes.wrap(new byte[VrfOutput.PROOF_LENGTH]));
        LongFunction<LotteryTicket> forge = term -> new LotteryTicket(0, term, scenario.getFollower(), forged);
        scenario.simulation
                .getLoop()
                .repeat(
                        100,
                        () -> scenario.shard
                                .getHonestNodes()
                                .forEach(node -> node.receive(
                                        liar,
                                        forge.apply(
                                                node.getReplica().getStatus().term() + 1))));

        failElectionsUntil(5, (_, _, _) -> true);

        assertLowestTicketsWin();
    }

    @Test
    void restartedNodeTakesPartInTheLotteryOfItsStoredTerm() {
        int restarted = scenario.getFollower();
        failElectionsUntil(3, (_, _, _) -> true);

        scenario.shard.crash(restarted);
        scenario.shard.start(restarted);
        scenario.waitUntil(() -> scenario.getStatus(restarted).recovered());
        assertThat(scenario.getStatus(restarted).term()).isEqualTo(3);
        waitForBallots(5);

        assertLowestTicketsWin();
    }

    /** With an unbiased lottery, five liars of 16 win four terms in a row about once in 80 attempts. */
    @Test
    @ExpectedFailure(message = "honest winners")
    void liarThatSelectsItsNextKeyGainsNoLotteries() {
        MemberSet liars = scenario.settings.liars;
        int rotated = liars.toArray()[0];
        List<Long> lotteryTerms = List.of(5L, 6L, 7L, 8L);
        Consortium consortium = scenario.simulation.getConsortium();
        RandomGenerator random = scenario.simulation.getRandom();
        consortium.setNextSigningKey(
                rotated,
                Stream.generate(() -> new SimulatedKey(random))
                        .limit(50_000)
                        .map(key -> Map.entry(key, sumLowestLiarTickets(rotated, key, lotteryTerms)))
                        .min(Map.Entry.comparingByValue())
                        .orElseThrow()
                        .getKey());
        scenario.simulation.rotateKeys(MemberSet.of(rotated));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        scenario.assertStableFor(6000);
        assertThat(scenario.getTerm()).isEqualTo(2);

        failElectionsUntil(lotteryTerms.getLast(), (_, _, _) -> true);

        assertThat(lotteryTerms.stream()
                        .flatMap(term -> Objects.requireNonNull(candidatesByTerm.get(term)).stream())
                        .filter(candidate -> !liars.contains(candidate)))
                .as("honest winners")
                .isNotEmpty();
    }

    @Test
    void liarsAloneStartNoLottery() {
        MemberSet successor = scenario.shard.getNextCandidates(1);
        for (int liar : scenario.settings.liars) {
            LotteryTicket ticket = new LotteryTicket(0, 2, liar, computeTicket(liar, 2));
            scenario.shard.getHonestNodes().forEach(node -> node.receive(liar, ticket));
        }

        assertHandoverElects(successor);
    }

    @Test
    void ringSelectsTheSuccessorOfATermThatLasted() {
        failElectionsUntil(4, (_, _, _) -> true);
        scenario.network.setFilter(null);
        scenario.waitForReceipt();
        scenario.assertStableFor(6000);

        assertHandoverElects(scenario.shard.getNextCandidates(1));
    }

    private void assertHandoverElects(MemberSet successor) {
        long term = scenario.getTerm();
        scenario.handOver();
        scenario.waitUntil(() -> scenario.getTerm() > term);

        assertThat(scenario.getTerm()).isEqualTo(term + 1);
        assertThat(MemberSet.of(scenario.shard.getLeader())).isEqualTo(successor);
    }

    /** Term 2 wastes a slack, so the tickets for term 4 travel in term 3. */
    private void assertLowestTicketsWin() {
        for (long term = 4; term <= 5; term++) {
            long ticketTerm = term;
            int winner = IntStream.range(0, MEMBER_COUNT)
                    .filter(member -> member != firstLeader)
                    .boxed()
                    .min(Comparator.comparingLong(
                            member -> computeTicket(member, ticketTerm).value()))
                    .orElseThrow();
            assertThat(candidatesByTerm.get(term))
                    .as("candidates of term %d", term)
                    .containsExactly(winner);
        }
    }

    /** Records and drops every ballot, until all nodes have voted in {@code lastTerm}. */
    private void failElectionsUntil(long lastTerm, SimulatedNetwork.MessageFilter filter) {
        scenario.network.setFilter((sender, recipient, message) -> {
            if (message instanceof Ballot ballot) {
                candidatesByTerm
                        .computeIfAbsent(ballot.candidacy().term(), _ -> new HashSet<>())
                        .add(recipient);
                return false;
            }
            return filter.accepts(sender, recipient, message);
        });
        scenario.handOver();
        waitForBallots(lastTerm);
    }

    private void waitForBallots(long term) {
        scenario.waitUntil(() -> scenario.getStatus(firstLeader).term() >= term);
        scenario.runFor(200);
    }

    /** Uses only the liars' keys, and the configuration in which {@code rotated} has {@code nextKey}. */
    private double sumLowestLiarTickets(int rotated, Signer nextKey, List<Long> terms) {
        Consortium consortium = scenario.simulation.getConsortium();
        consortium.setNextSigningKey(rotated, nextKey);
        Hash configurationHash =
                consortium.createRotation(MemberSet.of(rotated)).computeHash();
        List<Signer> keys = IntStream.of(scenario.settings.liars.toArray())
                .mapToObj(liar -> consortium.getSigningKeys(liar).get(liar == rotated ? 1 : 0))
                .toList();
        return terms.stream()
                .mapToDouble(term -> keys.stream()
                        .mapToLong(key ->
                                computeTicket(key, configurationHash, term).value())
                        .min()
                        .orElseThrow())
                .sum();
    }

    private VrfOutput computeTicket(int member, long term) {
        Consortium consortium = scenario.simulation.getConsortium();
        return computeTicket(
                consortium.getSigningKeys(member).getFirst(),
                consortium.getNewest().getNewestHash(),
                term);
    }

    private VrfOutput computeTicket(Signer key, Hash configurationHash, long term) {
        return key.evaluateVrf(Domain.LOTTERY_TICKET
                .createEncoder(scenario.shard.getNewestHeader().origin())
                .write(configurationHash)
                .writeI64(term)
                .toBytes());
    }
}
