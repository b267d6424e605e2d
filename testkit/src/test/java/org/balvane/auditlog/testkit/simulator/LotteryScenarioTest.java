package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.LotteryTicket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.MemberSet;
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
        scenario.waitUntil(() -> scenario.getStatus(firstLeader).term() >= lastTerm);
        scenario.runFor(200);
    }

    private VrfOutput computeTicket(int member, long term) {
        Consortium consortium = scenario.simulation.getConsortium();
        return consortium
                .getSigningKeys(member)
                .getFirst()
                .evaluateVrf(Domain.LOTTERY_TICKET
                        .createEncoder(scenario.shard.getNewestHeader().origin())
                        .write(consortium.getNewest().getNewest().computeHash())
                        .writeI64(term)
                        .toBytes());
    }
}
