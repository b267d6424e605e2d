package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 1 is suspended, and leads only because lagging member 3 takes the one exclusion of a four-member shard. */
final class SuspendedLeaderTest {
    private static final int RECOVERY_WINDOW_COUNT = 13;

    private final TestCluster cluster = new TestCluster(4, 1);
    private final TestChain chain = new TestChain(cluster, 0);
    private final TestReports reports = electSuspendedLeader(cluster, chain);

    @Test
    void leaderStaysWhenTheLaggingMemberRecovers() {
        reports.appendWindows(RECOVERY_WINDOW_COUNT + 40, MemberSet.EMPTY);
        assertThat(chain.getBlocks()).noneMatch(block -> block.header().handover() == Handover.VERDICT);
        assertThat(chain.getState().getHeader().summary().eligible()).isEqualTo(MemberSet.of(1, 2, 3));
    }

    @Test
    void version1MovesTheExclusionToTheLeader() {
        TestCluster oldCluster = TestCluster.createAtLedgerVersion1(4, 1);
        TestChain oldChain = new TestChain(oldCluster, 0);
        electSuspendedLeader(oldCluster, oldChain).appendWindows(RECOVERY_WINDOW_COUNT, MemberSet.EMPTY);
        assertThat(oldChain.getState().getHeader().handover()).isEqualTo(Handover.VERDICT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void suspensionAppliesAgainInTheNextTerm(int nextLeader) {
        reports.appendWindows(RECOVERY_WINDOW_COUNT, MemberSet.EMPTY);
        chain.startTerm(nextLeader);
        reports.appendWindows(1, MemberSet.EMPTY);
        assertThat(chain.getState().getStanding(1).eligible()).isFalse();
    }

    @Test
    void laggingLeaderStillHandsOver() {
        reports.appendWindows(3, MemberSet.of(1));
        assertThat(chain.getState().getHeader().handover()).isEqualTo(Handover.VERDICT);
    }

    private static TestReports electSuspendedLeader(TestCluster cluster, TestChain chain) {
        TestReports reports = new TestReports(cluster, chain);
        chain.startTerm(0);
        chain.startTerm(1);
        reports.appendWindows(3, MemberSet.of(3));
        chain.startTerm(1);
        assertThat(chain.getState().getHeader().summary().eligible()).isEqualTo(MemberSet.of(0, 1, 2));
        return reports;
    }
}
