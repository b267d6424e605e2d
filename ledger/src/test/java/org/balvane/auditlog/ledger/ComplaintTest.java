package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

class ComplaintTest {
    private final TestCluster cluster = new TestCluster(4, 1);
    private final TestChain chain = new TestChain(cluster, 0);
    private final TestReports reports = new TestReports(cluster, chain);

    ComplaintTest() {
        chain.startTerm(0);
        reports.appendWindows(1, MemberSet.EMPTY);
    }

    @Test
    void oneComplaintEndsTheTermWithoutAStrike() {
        assertThat(complain(1)).isEqualTo(Handover.VERDICT);

        chain.startTerm(2);
        assertThat(chain.getState().getStanding(0).strikes()).isZero();
    }

    @Test
    void leaderCannotOmitTheFlag() {
        Leadership leadership = chain.getState().getHeader().leadership();
        Block block = chain.buildBlock(leadership, List.of(signComplaint(1)), List.of(), Handover.NONE);
        Block forged = chain.signBlock(
                leadership, new Draft(block.payload(), block.header().summary(), Handover.NONE));

        assertThatThrownBy(() -> chain.appendBlock(forged)).hasMessageContaining("expected VERDICT");
    }

    @Test
    void complaintOfTheLeaderOrInTheFirstWindowOfATermHasNoEffect() {
        assertThat(complain(0)).isEqualTo(Handover.NONE);
        chain.startTerm(2);
        assertThat(complain(1)).isEqualTo(Handover.NONE);
    }

    @Test
    void memberEndsOneTermAnHour() {
        List<Long> verdictWindows = new ArrayList<>();
        while (reports.getOpenWindow() < 4000) {
            if (complain(1) == Handover.VERDICT) {
                verdictWindows.add(reports.getOpenWindow());
                chain.startTerm(0);
            }
            chain.appendRecords(IntStream.of(0, 2, 3)
                    .mapToObj(member -> reports.sign(member, MemberSet.EMPTY, false, reports.getClockMillis()))
                    .toList());
        }

        assertThat(verdictWindows).containsExactly(1L, 1801L, 3601L);
        assertThat(chain.getState().acceptsComplaint(1)).isFalse();
        assertThat(chain.getState().acceptsComplaint(2)).isTrue();
    }

    @Test
    void onlyTheFirstComplaintOfABlockIsChargedAndSnapshotsKeepTheBudgets() throws VerificationException {
        chain.appendRecords(List.of(signComplaint(2), signComplaint(1)));

        LedgerState restored = LedgerState.restore(cluster.chain, 0, chain.createSnapshot(chain.getHeight()));
        assertThat(restored.getContents().reputation().members())
                .extracting(member -> member.complaints().fullWindow())
                .containsExactly(0L, 0L, 1801L, 0L);
    }

    private Handover complain(int member) {
        return chain.appendRecords(List.of(signComplaint(member))).header().handover();
    }

    private Report signComplaint(int member) {
        return reports.sign(member, MemberSet.EMPTY, true, reports.getClockMillis());
    }
}
