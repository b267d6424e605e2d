package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateCutoffsTest {
    private static final CertificateHolder NODE = CertificateHolder.ofNode(1, 0);

    private final TestCluster cluster = new TestCluster(4, 1);
    private final TestChain chain = new TestChain(cluster, 0);

    @Test
    void cutoffOnlyRisesAndAffectsOneHolder() throws Exception {
        chain.appendRecords(List.of(signRevocation(100)));
        LedgerState state = LedgerState.restore(cluster.chain, 0, chain.createSnapshot(chain.getHeight()));

        assertThat(state.isInEffect(signRevocation(99))).isTrue();
        assertThat(state.isAdmissible(signRevocation(100))).isFalse();
        assertThat(state.isInEffect(signRevocation(101))).isFalse();
        assertThat(state.isAdmissible(signRevocation(101))).isTrue();
        assertThat(List.of(CertificateHolder.ofOperator(1), CertificateHolder.ofNode(2, 0)))
                .allMatch(holder -> state.getCertificateCutoffs().getCutoffSeconds(holder) == 0);
    }

    @ParameterizedTest
    @CsvSource({"false,100", "true,0"})
    void cutoffSurvivesARotationAndEndsWithItsMember(boolean isReplaced, long expectedSeconds) {
        chain.appendRecords(List.of(signRevocation(100)));
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        Member old = members.get(1);
        members.set(
                1,
                new Member(
                        isReplaced ? "newcomer" : old.name(),
                        Ed25519.generate().getPublicKey(),
                        old.signingKey(),
                        old.tlsAuthority(),
                        old.addresses()));
        chain.activateConfiguration(members, List.of());

        assertThat(chain.getState().getCertificateCutoffs().getCutoffSeconds(NODE))
                .isEqualTo(expectedSeconds);
        assertThat(chain.getState().findViolation(signRevocation(200))).contains("admin key of epoch 1");
    }

    private CertificateRevocation signRevocation(long cutoffSeconds) {
        return CertificateRevocation.sign(
                cluster.chain.getGenesisHash(), NODE, cutoffSeconds, cluster.adminKeys.get(1));
    }
}
