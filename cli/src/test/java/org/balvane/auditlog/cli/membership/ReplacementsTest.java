package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

final class ReplacementsTest {
    private static final Replacements MEMBER_0 = new Replacements(MemberSet.of(0));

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
        assertThat(new Replacements(MemberSet.EMPTY).findProblem(createStatus(List.of(1, 2, 3))))
                .isNull();
    }

    /** Returns a shard of four voting nodes. */
    private static ShardStatus createStatus(List<Integer> fetchingMembers) {
        List<ShardStatus.Node> nodes = IntStream.range(0, 4)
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
        return new ShardStatus(0, 0, 1, 0, 0, 0, true, 3, 0, nodes, List.of());
    }
}
