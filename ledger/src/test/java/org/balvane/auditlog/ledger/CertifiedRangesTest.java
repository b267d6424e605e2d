package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertifiedRangesTest {
    private static final Map<String, Long> POLICY = new HistoryPolicy(4000, 1 << 20).toSettings();

    private TestCluster cluster;
    private TestChain chain;
    private TestCertificates certificates;

    @ParameterizedTest
    @CsvSource({"4, 2, 4", "7, 3, 6", "45, 17, 38"})
    void aCertificateNeedsTheMarginBeyondAQuorum(int memberCount, int dataCount, int holderCount) throws Exception {
        Custody custody = createDueCustody(memberCount, POLICY);
        assertThat(custody.code().dataCount()).isEqualTo(dataCount);
        assertThat(findViolation(certificates.signCustody(custody, holderCount - 1)))
                .contains("holders");

        chain.appendRecords(List.of(certificates.signCustody(custody, holderCount)));

        CertifiedRanges ranges = LedgerState.restore(cluster.chain, 0, chain.createSnapshot(chain.getHeight()))
                .getRanges();
        assertThat(ranges.coded().endIndex()).isEqualTo(5);
        assertThat(ranges.holders()).isEqualTo(MemberSet.ofAll(holderCount));
        assertThat(findViolation(certificates.signCustody(custody, holderCount)))
                .contains("expected range 1");
    }

    @Test
    void aCertificateWithOneFalseSignatureEntersNoBlock() {
        Custody custody = createDueCustody(4, POLICY);
        Custody otherRoot = new Custody(
                custody.range(), custody.epoch(), custody.code(), custody.contentLength(), Hash.compute(Bytes.EMPTY));
        MemberSignatures genuine = certificates.signCustody(custody, 4).signatures();

        for (Signature forged : List.of(
                genuine.signatures().getFirst(),
                certificates.signCustody(otherRoot, 4).signatures().signatures().getLast(),
                certificates
                        .signExpiry(custody.range(), 4)
                        .signatures()
                        .signatures()
                        .getLast(),
                cluster.signingKeys
                        .getLast()
                        .sign(custody.getSignedMessage(
                                new Origin(chain.getOrigin().genesisHash(), 1))),
                cluster.adminKeys.getLast().sign(custody.getSignedMessage(chain.getOrigin())))) {
            List<Signature> signatures = new ArrayList<>(genuine.signatures());
            signatures.set(3, forged);
            CustodyCertificate certificate =
                    new CustodyCertificate(custody, new MemberSignatures(genuine.signers(), signatures));

            assertThat(chain.getState().isAuthentic(certificate)).isFalse();
            assertThatThrownBy(() -> new Transition(
                                    chain.getState(),
                                    chain.getState().getHeader().leadership(),
                                    Validation.FULL)
                            .addRecord(certificate))
                    .isInstanceOf(VerificationException.class)
                    .hasMessageContaining("signature");
        }
        chain.appendRecords(List.of(new CustodyCertificate(custody, genuine)));
        assertThat(chain.getState().getRanges().coded().getCount()).isEqualTo(1);
    }

    @Test
    void custodyNeedsAPolicy() {
        Custody custody = createDueCustody(4, Map.of("other", 1L));

        assertThat(findViolation(certificates.signCustody(custody, 4))).contains("does not allow");
    }

    @Test
    void anExpiryNeedsARetentionThatHasEndedAndNoHold() {
        Custody first = createDueCustody(4, POLICY);
        chain.appendRecords(List.of(certificates.signCustody(first, 4)));
        Custody second = certificates.createCustody(chain.getHeight());
        appendWindows(2);
        chain.appendRecords(List.of(certificates.signCustody(second, 4)));
        long ageMillis = chain.getState().getHeader().summary().timeMillis()
                - first.range().timeMillis();

        for (Map<String, Long> settings : List.of(
                POLICY,
                Map.of("hold_case", Long.MAX_VALUE >> 1),
                Map.of("retention_millis", ageMillis),
                Map.of("retention_millis", 1L, "hold_case", first.range().timeMillis()))) {
            chain.appendRecords(List.of(chain.signSettings(settings)));
            assertThat(findViolation(certificates.signExpiry(first.range(), 4))).contains("does not allow");
        }

        chain.appendRecords(List.of(chain.signSettings(
                Map.of("retention_millis", 1L, "hold_case", second.range().timeMillis() + 1))));
        assertThat(findViolation(certificates.signExpiry(second.range(), 4))).contains("expected a range from 0 to 0");
        assertThat(chain.getState().isAuthentic(certificates.signExpiry(first.range(), 2)))
                .isFalse();
        chain.appendRecords(List.of(certificates.signExpiry(first.range(), 3)));
        assertThat(chain.getState().getRanges().expired())
                .isEqualTo(new CertifiedRanges.Prefix(1, first.range().lastHeight(), 5));
    }

    @ParameterizedTest
    @CsvSource({"4, 1, '', 4", "5, 0, 4, 4", "6, 1, '', 5", "7, 1, 0, 6", "45, 0, 0, 38", "45, 1, '', 40"})
    void aChangeOfTheVotersWaitsForFreshClaimsOfEnoughHolders(
            int memberCount, int addedCount, String removed, int holderCount) {
        Custody custody = createDueCustody(memberCount, POLICY);
        chain.appendRecords(List.of(certificates.signCustody(custody, memberCount)));
        SignedConfiguration change = chain.signMemberChange(
                addedCount, removed.isEmpty() ? MemberSet.EMPTY : MemberSet.of(Integer.parseInt(removed)));
        chain.appendRecords(List.of(new PendingConfiguration(change)));
        appendWindows(1);
        chain.getState().getLearners().forEach(learner -> chain.appendRecords(List.of(chain.signReadiness(learner))));
        int[] voters = change.configuration().getVoters().toArray();

        for (int position = 1; position <= holderCount; position++) {
            assertThat(findViolation(change)).contains("hold their fragments", "expected " + holderCount);
            certificates.appendClaims(voters[voters.length - position]);
        }

        assertThat(findViolation(change)).isNull();
    }

    @Test
    void aRangeStaysFullyReplicatedForThePeriod() {
        createDueCustody(4, POLICY);
        CustodyCertificate certificate = certificates.signCustody(certificates.createCustody(chain.getHeight()), 4);
        appendWindows(1);
        assertThat(findViolation(certificate)).contains("does not allow");
        appendWindows(1);
        assertThat(findViolation(certificate)).isNull();
    }

    @Test
    void aWeakerCodeOrAnEarlierEpochIsRejected() {
        Custody custody = createDueCustody(7, POLICY);
        Custody weaker = new Custody(custody.range(), custody.epoch(), new CodeParameters(4), 1, Hash.ZERO);
        assertThat(findViolation(certificates.signCustody(weaker, 7))).contains("dataCount=4");
        chain.appendRecords(List.of(chain.signSettings(POLICY)));
        assertThat(findViolation(certificates.signCustody(custody, 7))).contains("in epoch 2");
    }

    @Test
    void theSignersOfARangeMustClaimAgainWhileAChangeIsPending() {
        Custody custody = createDueCustody(7, POLICY);
        chain.appendRecords(List.of(new PendingConfiguration(chain.signMemberChange(0, MemberSet.of(0, 1, 2)))));

        chain.appendRecords(List.of(certificates.signCustody(custody, 7)));

        assertThat(chain.getState().getRanges().holders()).isEmpty();
    }

    @Test
    void aReplacedMemberIsNoHolder() {
        Custody custody = createDueCustody(4, POLICY);
        chain.appendRecords(List.of(certificates.signCustody(custody, 4)));
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        Member old = members.get(2);
        members.set(2, new Member("newcomer", old.adminKey(), old.signingKey(), old.tlsAuthority(), old.addresses()));

        chain.activateConfiguration(members, List.of());

        assertThat(chain.getState().getRanges().holders()).isEqualTo(MemberSet.of(0, 1, 3));
    }

    private Custody createDueCustody(int memberCount, Map<String, Long> settings) {
        cluster = new TestCluster(memberCount, 1);
        chain = new TestChain(cluster, 0);
        certificates = new TestCertificates(cluster, chain);
        chain.appendRecords(List.of(chain.signSettings(settings)));
        chain.appendEntries(5, 20);
        Custody custody = certificates.createCustody(chain.getHeight());
        appendWindows(1);
        return custody;
    }

    private void appendWindows(int windowCount) {
        new TestReports(cluster, chain).appendWindows(windowCount, MemberSet.EMPTY);
    }

    private @Nullable String findViolation(ControlRecord record) {
        return chain.getState().findViolation(record);
    }
}
