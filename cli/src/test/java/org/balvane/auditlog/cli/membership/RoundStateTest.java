package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.balvane.auditlog.format.FormatException;
import org.junit.jupiter.api.Test;

/** Explores every order of votes by three honest members of four. The faulty one has cast every possible vote. */
class RoundStateTest {
    private static final int HONEST_COUNT = 3;
    private static final int HONEST_VOTES_PER_QUORUM = 2;
    private static final int ROUND_COUNT = 3;
    private static final List<String> HASHES = List.of("a", "b");

    private record Vote(boolean isConfirmation, int round, String hash) {}

    private record Voter(RoundState state, Set<Vote> votes) {}

    @Test
    void oneSuccessorIsConfirmedAndTheHonestMembersCanAlwaysFinish() {
        List<Voter> initial = Collections.nCopies(HONEST_COUNT, new Voter(RoundState.INITIAL, Set.of()));
        Set<List<Voter>> visited = new HashSet<>(Set.of(initial));
        Deque<List<Voter>> unexplored = new ArrayDeque<>(visited);
        int splitCount = 0;

        while (!unexplored.isEmpty()) {
            List<Voter> voters = unexplored.remove();
            String finalHash = finishWithoutTheFaultyMember(voters);
            assertThat(streamQuorums(voters, true))
                    .allMatch(confirmation -> confirmation.hash().equals(finalHash));
            splitCount += voters.stream()
                            .map(voter -> voter.state().confirmedHash())
                            .toList()
                            .containsAll(HASHES)
                    ? 1
                    : 0;
            findNextStates(voters).stream().filter(visited::add).forEach(unexplored::add);
        }

        assertThat(splitCount).as("states in which members confirmed rivals").isPositive();
    }

    @Test
    void oneVoteCannotUseUpTheRounds() {
        assertThatThrownBy(() -> RoundState.INITIAL.endorseSuccessor(Integer.MAX_VALUE, "a", 0))
                .hasMessage("--round is 2147483647; expected at most 100 above this member's last round, 0");
    }

    /** Follows docs/membership.md: a new round for the successor with the newest confirmation. Returns that successor. */
    private static String finishWithoutTheFaultyMember(List<Voter> voters) {
        RoundState newest = voters.stream()
                .map(Voter::state)
                .max(Comparator.comparingInt(RoundState::confirmedRound))
                .orElseThrow();
        String hash = newest.confirmedRound() == 0 ? HASHES.getFirst() : newest.confirmedHash();
        for (Voter voter : voters) {
            RoundState finished = voter.state()
                    .endorseSuccessor(ROUND_COUNT + 1, hash, newest.confirmedRound())
                    .confirmSuccessor(ROUND_COUNT + 1, hash);
            assertThat(finished.confirmedHash()).isEqualTo(hash);
        }
        return hash;
    }

    private static List<List<Voter>> findNextStates(List<Voter> voters) {
        List<Vote> endorsed = streamQuorums(voters, false).toList();
        List<List<Voter>> states = new ArrayList<>();
        for (int member = 0; member < HONEST_COUNT; member++) {
            for (Vote vote : streamVotes(false).toList()) {
                addState(states, voters, member, vote, state -> state.endorseSuccessor(vote.round(), vote.hash(), 0));
                for (Vote proof : endorsed) {
                    if (proof.hash().equals(vote.hash())) {
                        addState(
                                states,
                                voters,
                                member,
                                vote,
                                state -> state.endorseSuccessor(vote.round(), vote.hash(), proof.round()));
                    }
                }
            }
            for (Vote proof : endorsed) {
                Vote vote = new Vote(true, proof.round(), proof.hash());
                addState(states, voters, member, vote, state -> state.confirmSuccessor(vote.round(), vote.hash()));
            }
        }
        return states;
    }

    private static void addState(
            List<List<Voter>> states, List<Voter> voters, int member, Vote vote, UnaryOperator<RoundState> castVote) {
        Voter voter = voters.get(member);
        RoundState state;
        try {
            state = castVote.apply(voter.state());
        } catch (FormatException _) {
            return;
        }
        Set<Vote> votes = new HashSet<>(voter.votes());
        votes.add(vote);
        List<Voter> next = new ArrayList<>(voters);
        next.set(member, new Voter(state, votes));
        // Members are interchangeable, so states that differ only in their order are mostly explored once.
        next.sort(Comparator.comparingInt(Voter::hashCode));
        states.add(next);
    }

    private static Stream<Vote> streamQuorums(List<Voter> voters, boolean isConfirmation) {
        return streamVotes(isConfirmation)
                .filter(vote -> voters.stream()
                                .filter(voter -> voter.votes().contains(vote))
                                .count()
                        >= HONEST_VOTES_PER_QUORUM);
    }

    private static Stream<Vote> streamVotes(boolean isConfirmation) {
        return Stream.iterate(1, round -> round <= ROUND_COUNT, round -> round + 1)
                .flatMap(round -> HASHES.stream().map(hash -> new Vote(isConfirmation, round, hash)));
    }
}
