package org.balvane.auditlog.format.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;

class FragmentAssignmentTest {
    private static final Configuration LARGEST = new TestCluster(Limits.MAX_MEMBER_COUNT, 1).chain.getNewest();

    @Test
    void everyCodeKeepsItsMarginThroughChangesToEverySize() {
        Random random = new Random(1);
        List<Integer> voterCounts = IntStream.rangeClosed(4, 100).boxed().collect(Collectors.toList());
        for (int codingCount = 4; codingCount <= 100; codingCount++) {
            Configuration coding = selectVoters(MemberSet.ofAll(codingCount));
            CodeParameters code = CodeParameters.of(coding);
            assertThat(code.countSufficientVoters(coding)).isEqualTo(code.dataCount());
            FragmentAssignment assignment = FragmentAssignment.createEmpty(code);
            Collections.shuffle(voterCounts, random);
            for (int voterCount : voterCounts) {
                List<Integer> members = IntStream.range(0, 100).boxed().collect(Collectors.toList());
                Collections.shuffle(members, random);
                Configuration next = selectVoters(MemberSet.select(100, members.subList(0, voterCount)::contains));
                assignment = assignment.computeSuccessor(next);
                assertMarginRemains(assignment, next);
            }
        }
    }

    @Test
    void aNewcomerTakesTheFragmentOfAMemberThatLeftAndTheOthersKeepTheirs() {
        Configuration first = selectVoters(MemberSet.ofAll(45));
        FragmentAssignment before =
                FragmentAssignment.createEmpty(CodeParameters.of(first)).computeSuccessor(first);

        FragmentAssignment after =
                before.computeSuccessor(selectVoters(MemberSet.ofAll(46).without(7)));

        for (int member = 0; member < 45; member++) {
            assertThat(after.getFragments(member == 7 ? 45 : member)).containsExactly(member);
        }
        assertThat(after.getFragments(7)).isEmpty();
    }

    /** The worst voters for a rebuild are those that repeat the most common fragments. */
    private static void assertMarginRemains(FragmentAssignment assignment, Configuration configuration) {
        CodeParameters code = assignment.code();
        int sufficientCount = code.countSufficientVoters(configuration);
        assertThat(sufficientCount + configuration.getFaultLimit() + CodeParameters.getMargin(configuration))
                .isLessThanOrEqualTo(Math.max(4, configuration.getVoterCount() - 1));
        int[] copyCounts = new int[code.getFragmentCount()];
        for (int member : configuration.getVoters()) {
            assertThat(Set.copyOf(assignment.getFragments(member)).size())
                    .isEqualTo(code.countFragmentsPerVoter(configuration));
            assignment.getFragments(member).forEach(fragment -> copyCounts[fragment]++);
        }
        int mostCopiesOfTooFewFragments = IntStream.of(copyCounts)
                .sorted()
                .skip(copyCounts.length - code.dataCount() + 1L)
                .sum();
        assertThat(sufficientCount * code.countFragmentsPerVoter(configuration))
                .isGreaterThan(mostCopiesOfTooFewFragments);
    }

    private static Configuration selectVoters(MemberSet voters) {
        return new Configuration(
                1,
                Hash.ZERO,
                1,
                LARGEST.members(),
                List.of(),
                List.of(),
                ConfigurationExtension.EMPTY.withRetired(MemberSet.ofAll(100).subtract(voters)));
    }
}
