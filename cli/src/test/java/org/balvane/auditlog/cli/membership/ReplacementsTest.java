package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplacementsTest {
    private static final Replacements MEMBER_0 = new Replacements(MemberSet.of(0), false);

    @Test
    void replacementWaitsWhileOnlyOneRemainingMemberHasItsHistory() {
        assertThat(MEMBER_0.findProblem(createStatus(List.of(2, 3)))).contains("only [1]", "history");
    }

    @Test
    void twoRemainingMembersWithTheirHistorySuffice() {
        assertThat(MEMBER_0.findProblem(createStatus(List.of(0, 3)))).isNull();
    }

    @Test
    void changeWithoutAReplacementNeedsNoHistory() {
        assertThat(new Replacements(MemberSet.EMPTY, false).findProblem(createStatus(List.of(1, 2, 3))))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "4, 0-3, 0, true",
        "4, 1-3, 0, true",
        "4, 0-2, 0, false",
        "45, 0-44, 0-6, true",
        "45, 0-44, 0-7, false",
        "45, 0-37, 0, false",
        "45, 0-30, 31-44, true",
        "45, 0-29, 44, false"
    })
    void replacementLeavesEnoughHoldersOfFragments(
            int memberCount, String holders, String replaced, boolean isAllowed) {
        ShardStatus status = new ShardStatus(
                0,
                0,
                1,
                0,
                9,
                0,
                true,
                2 * memberCount / 3 + 1,
                0,
                createNodes(memberCount, List.of()),
                List.of(),
                5,
                0,
                Arrays.stream(MemberSet.parse(holders, memberCount).toArray())
                        .boxed()
                        .toList(),
                List.of(),
                List.of());
        String problem = new Replacements(MemberSet.parse(replaced, memberCount), false).findProblem(status);
        assertThat(String.valueOf(problem)).contains(isAllowed ? "null" : "hold their fragments");
    }

    /** Returns a shard of four voting nodes. */
    private static ShardStatus createStatus(List<Integer> fetchingMembers) {
        return new ShardStatus(0, 0, 1, 0, 0, 0, true, 3, 0, createNodes(4, fetchingMembers), List.of());
    }

    private static List<ShardStatus.Node> createNodes(int memberCount, List<Integer> fetchingMembers) {
        return IntStream.range(0, memberCount)
                .mapToObj(member -> new ShardStatus.Node(
                        member,
                        "m" + member,
                        ShardStatus.State.FOLLOWER,
                        100,
                        true,
                        false,
                        0,
                        "",
                        0L,
                        0L,
                        fetchingMembers.contains(member),
                        null,
                        null))
                .toList();
    }
}
