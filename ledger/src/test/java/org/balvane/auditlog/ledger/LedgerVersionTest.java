package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

final class LedgerVersionTest {
    private static final LedgerUpgrade ANNOUNCEMENT = new LedgerUpgrade(0, 2, MemberSignatures.EMPTY);

    private final TestCluster cluster = TestCluster.createAtLedgerVersion1(4, 2);
    private final TestChain chain = new TestChain(cluster, 0);
    private final UpgradeTally tally = new UpgradeTally(cluster.chain.getCommittee(0), 2);

    @Test
    void newClusterStartsAtTheNewestVersion() {
        ConfigurationChain genesis = ConfigurationChain.fromGenesis(
                Configuration.createGenesis(cluster.chain.getNewest().members()));
        assertThat(LedgerState.createGenesis(genesis, 1).getVersion()).isEqualTo(LedgerVersion.NEWEST);
    }

    @Test
    void snapshotsKeepTheVersionOfTheirHeight() throws Exception {
        long height = chain.appendEntries(1, 1).header().height();
        Block activation = chain.appendRecords(List.of(chain.signUpgrade(2)));
        LedgerState before = LedgerState.restore(cluster.chain, 0, chain.createSnapshot(height));
        assertThat(before.getVersion()).isEqualTo(1);
        assertThat(before.apply(activation, Validation.FULL).getVersion()).isEqualTo(2);
        assertThat(LedgerState.restore(cluster.chain, 0, chain.createSnapshot(height + 1))
                        .getVersion())
                .isEqualTo(2);
    }

    @Test
    void withdrawnOfferNoLongerCounts() throws Exception {
        for (int member : List.of(1, 2)) {
            tally.addOffer(member, new LedgerUpgrade(0, 2, MemberSignatures.EMPTY), 0);
        }
        tally.addOffer(1, new LedgerUpgrade(0, 1, MemberSignatures.EMPTY), 0);
        tally.addOffer(3, new LedgerUpgrade(0, 2, MemberSignatures.EMPTY), 0);

        assertThat(tally.createOffer(0, cluster.signingKeys.getFirst(), MemberSet.EMPTY, 0)
                        .signatures())
                .isEqualTo(MemberSignatures.EMPTY);
    }

    @Test
    void upgradeMustNameTheNextVersionAndTheCurrentEpoch() {
        assertThat(IntStream.rangeClosed(0, 3)
                        .filter(version -> chain.getState().isAdmissible(chain.signUpgrade(version))))
                .containsExactly(2);
        LedgerUpgrade ofEpochZero = chain.signUpgrade(2);
        chain.activateConfiguration(cluster.chain.getNewest().members(), List.of());
        assertThat(chain.getState().isAdmissible(ofEpochZero)).isFalse();
    }

    @Test
    void sessionNonceNeedsVersion3() {
        ProducerId producer = new ProducerId(1, 0, 0);
        chain.appendEntries(producer, chain.createEntries(1, 1));
        Bundle bundle = chain.signSessionStart(producer, 7, chain.createEntries(2, 1));
        for (int version = 2; version <= 3; version++) {
            LedgerState state = chain.getState();
            assertThat(state.getSessionStart(producer, 7)).isEqualTo(state.getProducerState(producer));
            assertAdmission(bundle, false);
            chain.appendRecords(List.of(chain.signUpgrade(version)));
        }
        assertThat(chain.getState().getSessionStart(producer, 7)).isEqualTo(bundle.getStart());
        assertAdmission(bundle, true);

        Bundle rival = chain.signSessionStart(producer, 8, bundle.getEntries().subList(0, 1));
        chain.append(List.of(), List.of(rival), Handover.NONE);
        assertAdmission(bundle, false);
    }

    /** The queues and the block rules must agree, or an escalated bundle that no block can hold would depose the leader. */
    private void assertAdmission(Bundle bundle, boolean isAdmitted) {
        LedgerState state = chain.getState();
        assertThat(state.findContinuation(bundle) != null).isEqualTo(isAdmitted);
        assertThat(new BlockBuilder(state, state.getHeader().leadership()).tryAdd(bundle))
                .isEqualTo(isAdmitted);
    }

    @Test
    void unknownVersionIsRefused() {
        int version = LedgerVersion.NEWEST + 1;
        TestChain newest = new TestChain(new TestCluster(4, 1), 0);
        assertThat(newest.getState().findViolation(newest.signUpgrade(version))).contains("needs a newer release");
        ConfigurationChain genesis = ConfigurationChain.fromGenesis(new Configuration(
                0,
                LedgerVersion.createGenesisNonce(version, 0, 0),
                2,
                cluster.chain.getNewest().members(),
                List.of(),
                List.of()));
        assertThatThrownBy(() -> LedgerState.createGenesis(genesis, 0))
                .hasMessageContaining("ledger version " + version + " needs a newer release");
    }

    @Test
    void memberVotesOnceAllHaveAnnounced() throws VerificationException {
        tally.addOffer(1, ANNOUNCEMENT, 0);
        tally.addOffer(2, createVote(2), 0);
        tally.addOffer(3, new LedgerUpgrade(0, 3, MemberSignatures.EMPTY), 0);
        assertThat(createOwnOffer(1)).isEqualTo(ANNOUNCEMENT);

        tally.addOffer(3, ANNOUNCEMENT, 1);
        assertThat(createOwnOffer(2)).isEqualTo(createVote(0));
        assertThat(tally.findCertifiedUpgrade()).isNull();
        tally.addOffer(1, createVote(1), 2);
        assertThat(tally.findCertifiedUpgrade()).isEqualTo(chain.signUpgrade(2));
    }

    @Test
    void neitherTimeNorTheVotesOfOthersReplaceAMembersConsent() throws VerificationException {
        tally.addOffer(1, ANNOUNCEMENT, 0);
        tally.addOffer(2, ANNOUNCEMENT, 0);
        assertThat(createOwnOffer(0)).isEqualTo(ANNOUNCEMENT);

        tally.addOffer(1, createVote(1), 1_000_000);
        tally.addOffer(2, createVote(2), 1_000_000);

        assertThat(createOwnOffer(1_000_000)).isEqualTo(ANNOUNCEMENT);
        assertThat(tally.findCertifiedUpgrade()).isNull();
    }

    @Test
    void memberVotesWithoutTheMembersThatItWaives() throws VerificationException {
        tally.addOffer(1, ANNOUNCEMENT, 0);
        tally.addOffer(2, ANNOUNCEMENT, 0);

        assertThat(tally.createOffer(0, cluster.signingKeys.getFirst(), MemberSet.of(2), 0))
                .isEqualTo(ANNOUNCEMENT);
        assertThat(tally.createOffer(0, cluster.signingKeys.getFirst(), MemberSet.of(3), 0))
                .isEqualTo(createVote(0));
    }

    @Test
    void consentOfAMemberThatHasRolledBackLapses() throws VerificationException {
        long window = UpgradeTally.OFFER_LIFETIME_WINDOW_COUNT + 1;
        tally.addOffer(3, ANNOUNCEMENT, 0);
        tally.addOffer(1, ANNOUNCEMENT, window);
        tally.addOffer(2, ANNOUNCEMENT, window);

        assertThat(createOwnOffer(window)).isEqualTo(ANNOUNCEMENT);
    }

    @Test
    void forgedVoteIsRejected() {
        LedgerUpgrade forged = ANNOUNCEMENT.withSignatures(
                new MemberSignatures(MemberSet.of(1), createVote(2).signatures().signatures()));
        assertThatThrownBy(() -> tally.addOffer(1, forged, 0)).isInstanceOf(VerificationException.class);
    }

    private LedgerUpgrade createOwnOffer(long window) {
        return tally.createOffer(0, cluster.signingKeys.getFirst(), MemberSet.EMPTY, window);
    }

    private LedgerUpgrade createVote(int member) {
        Signature signature = cluster.signingKeys.get(member).sign(ANNOUNCEMENT.getSignedMessage(chain.getOrigin()));
        return ANNOUNCEMENT.withSignatures(MemberSignatures.of(Map.of(member, signature)));
    }
}
