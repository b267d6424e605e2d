package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.LongStream;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts must be short for a candidate that can be faulty, and long for a slow quorum (journal/bare-quorum.md). */
class TimeoutScenarioTest {
    @ParameterizedTest
    @CsvSource({"14, 1", "13, 2"})
    void quorumThatNeedsASlowNodeResumesWithin10Seconds(int crashedCount, int slowCount) {
        Scenario scenario = Scenario.start(45);
        long term = scenario.getTerm();
        MemberSet failed = selectCandidates(scenario, 46 - crashedCount, 44);
        MemberSet slow = selectCandidates(scenario, 26, 25 + slowCount);
        slow.forEach(member -> scenario.network.setExtraDelayMillis(member, 900));

        failed.with(scenario.shard.getLeader()).forEach(scenario.shard::crash);

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
        assertThat(scenario.getTerm() - term).isLessThanOrEqualTo(3);
    }

    @Test
    void starvedNodeDoesNotDelayTheReplacementOfACrashedLeader() {
        Scenario scenario = Scenario.start(7);
        int leader = scenario.shard.getLeader();
        MemberSet others = selectCandidates(scenario, 2, 3);
        SimulatedNode starved = scenario.shard.getNode(others.toArray()[0]);
        long term = scenario.getTerm();

        MemberSet.of(leader, others.toArray()[1]).forEach(scenario.shard::crash);
        for (int i = 0; i < 5; i++) {
            starved.pause();
            scenario.runFor(500);
            starved.resume();
            scenario.runFor(20);
        }

        assertThat(starved.getReplica().getStatus().term()).isGreaterThan(term);
    }

    @Test
    void liarsThatHideUntilTheirTurnKeepTheShortenedTimeouts() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 1, 2).union(Scenario.findCandidates(settings, 5, 12));
        settings.dropsLotteryTickets = true;
        Scenario scenario = new Scenario(settings);
        int observer = scenario.getFollower();
        long[] termByMember = new long[45];
        for (int term = 2; term <= 16; term++) {
            termByMember[selectCandidates(scenario, term - 1, term - 1).toArray()[0]] = term;
        }
        // The honest candidates of terms 3 and 4 get no votes.
        scenario.network.setFilter((sender, recipient, message) -> settings.liars.contains(sender)
                ? termByMember[sender] <= scenario.getStatus(observer).term() + 1
                : !(message instanceof Ballot && (termByMember[recipient] == 3 || termByMember[recipient] == 4)));
        scenario.shard.setLies(Set.of(Lie.STALL_BEFORE_ELECTION));

        scenario.waitUntil(() -> scenario.getStatus(observer).term() == 5);

        assertThat(scenario.waitUntil(() -> scenario.getStatus(observer).term() == 15))
                .isLessThan(5000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateCheckpointOfAnEarlierTermDoesNotExpireARunningTimeout(boolean usesEscrow) {
        Scenario scenario = Scenario.start(Scenario.createSettings(4), usesEscrow);
        int informed = scenario.shard.getLeader();
        int observer = scenario.getFollower();
        // Only one node learns of the checkpoints of term 2, and no later block is checkpointed.
        scenario.filterSignatures((sender, recipient, message) -> !(message instanceof RangeMessage
                        && sender == informed)
                && (message instanceof CheckpointVote
                        ? recipient == informed || scenario.getStatus(sender).term() == 1
                        : !isCommitVoteAfterTerm2(message)));
        scenario.handOver();
        scenario.waitUntil(() -> scenario.getStatus(observer).term() == 6
                && scenario.getStatus(observer).leader() >= 0);
        scenario.runFor(1600);

        scenario.filterSignatures(
                (_, _, message) -> !(message instanceof CheckpointVote || isCommitVoteAfterTerm2(message)));
        scenario.waitUntil(() -> scenario.shard
                        .getNode(observer)
                        .getReplica()
                        .getCheckpoint()
                        .header()
                        .term()
                == 2);
        scenario.runFor(300);
        scenario.network.setFilter(null);
        scenario.waitForReceipt();

        assertThat(scenario.getTerm()).isEqualTo(6);
    }

    /** Returns the members from {@code firstOffset} to {@code lastOffset} after the leader in the ring. */
    private static MemberSet selectCandidates(Scenario scenario, int firstOffset, int lastOffset) {
        return scenario.shard.getNextCandidates(lastOffset).subtract(scenario.shard.getNextCandidates(firstOffset - 1));
    }

    private static boolean isCommitVoteAfterTerm2(Message message) {
        return LongStream.rangeClosed(3, 6).anyMatch(term -> Scenario.isCommitVote(message, term));
    }
}
