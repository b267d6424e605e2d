package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;

/** Ten member numbers, of which four vote. */
final class VoterRulesTest {
    private static final MemberSet VOTERS = MemberSet.of(1, 4, 5, 8);

    private final TestCluster cluster = new TestCluster(10, 1);
    private final Configuration configuration = cluster.createConfigurationWith(MemberSet.of(0, 2, 3, 6, 7, 9));
    private final TestChain chain = new TestChain(cluster, 0);
    private final Reputation initial = Reputation.createInitial(10);

    @Test
    void majorityAndQuorumOfTheVotersJudgeAMemberAndCloseAWindow() {
        BlockHeader header = chain.startTerm(1).header();
        Reputation reputation = initial;
        for (int observer : List.of(1, 4)) {
            reputation =
                    reputation.withReport(signReport(observer, MemberSet.of(8)), header.leadership(), configuration);
        }
        assertThat(reputation.members().get(8).score()).isEqualTo(Score.INITIAL.applyPenalty());
        assertThat(reputation.windows().openWindow()).isZero();

        reputation = reputation.withReport(signReport(5, MemberSet.EMPTY), header.leadership(), configuration);

        assertThat(reputation.windows().openWindow()).isOne();
    }

    @Test
    void onlyVotersReportAndAreRated() {
        assertThat(initial.windows().findViolation(signReport(1, MemberSet.of(4)), configuration))
                .isNull();
        assertThat(initial.windows().findViolation(signReport(9, MemberSet.of(4)), configuration))
                .contains("observer 9");
        assertThat(initial.windows().findViolation(signReport(1, MemberSet.of(2)), configuration))
                .contains("non-member");
    }

    @Test
    void onlyVotersAreEligible() {
        assertThat(initial.computeGate(configuration, MemberSet.EMPTY).eligible())
                .isEqualTo(VOTERS);
    }

    @Test
    void ringKeepsItsOrderAfterTheLeaderRetires() {
        BlockHeader header = chain.startTerm(2).header();
        List<Integer> allCandidates = listCandidates(MemberSet.ofAll(10), header, 10);

        assertThat(listCandidates(VOTERS, header, 4))
                .isEqualTo(allCandidates.stream().filter(VOTERS::contains).toList());
    }

    /** Skips the first round, which follows the header's eligible set. */
    private List<Integer> listCandidates(MemberSet voters, BlockHeader header, int count) {
        LeaderRing ring = new LeaderRing(chain.getOrigin(), voters);
        long firstTerm = header.term() + header.summary().eligible().size() + 1;
        return IntStream.range(0, count)
                .mapToObj(offset -> ring.getCandidate(header, firstTerm + offset))
                .toList();
    }

    private Report signReport(int observer, MemberSet lagging) {
        return new TestReports(cluster, chain)
                .sign(observer, new Observation(0, 0, 0, MemberSet.EMPTY, lagging, 0, false, false));
    }
}
