package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven member numbers, of which 1, 2, 4 and 5 vote. */
final class VotersTest {
    private static final Bytes MESSAGE = Bytes.fromUtf8("message");

    private final TestCluster cluster = new TestCluster(7, 1);
    private final Configuration configuration = cluster.createConfigurationWith(MemberSet.of(0, 3, 6));
    private final Committee committee = new Committee(cluster.chain.getOrigin(0), configuration, Ed25519.VERIFIER);

    @Test
    void thresholdsCountOnlyVoters() {
        assertThat(configuration.getVoters()).isEqualTo(MemberSet.of(1, 2, 4, 5));
        assertThat(List.of(
                        configuration.getSlotCount(),
                        configuration.getVoterCount(),
                        configuration.getQuorum(),
                        configuration.getFaultLimit()))
                .containsExactly(7, 4, 3, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void signatureOfANonVoterCompletesNoQuorum(int nonVoter) throws VerificationException {
        committee.verifyQuorum(MESSAGE, signMessage(1, 2, 5));

        assertThatThrownBy(() -> committee.verifyQuorum(MESSAGE, signMessage(1, 2, nonVoter)))
                .hasMessageContaining("member " + nonVoter);
        assertThat(committee.isSignedBy(
                        nonVoter, MESSAGE, cluster.signingKeys.get(nonVoter).sign(MESSAGE)))
                .isFalse();
    }

    @Test
    void chunkIndexesAreTheRanksOfTheOtherVoters() {
        assertThat(Arrays.stream(new int[] {1, 4, 5}).map(relay -> committee.getChunkIndex(relay, 2)))
                .containsExactly(0, 1, 2);
    }

    @Test
    void rejectsUnknownRetiredMembersAndTooFewVoters() {
        assertThatThrownBy(() -> cluster.createConfigurationWith(MemberSet.of(7)))
                .hasMessageContaining("below 7");
        assertThatThrownBy(() -> cluster.createConfigurationWith(MemberSet.ofAll(4)))
                .hasMessageContaining("voter count");
    }

    @Test
    void genesisHasNoRetiredMember() {
        assertThatThrownBy(() -> ConfigurationChain.fromGenesis(configuration))
                .hasMessageContaining("voter count of genesis");
    }

    @Test
    void continuingVotersMustBeAQuorumOfTheSuccessor() {
        assertThat(findViolation(7, MemberSet.of(0, 3, 6))).isNull();
        assertThat(findViolation(10, MemberSet.EMPTY)).isNull();
        assertThat(findViolation(11, MemberSet.EMPTY)).contains("only 7 of the 11");
        assertThat(findViolation(10, MemberSet.of(0))).contains("only 6 of the 9");
        assertThat(findViolation(6, MemberSet.EMPTY)).contains("drops a member number");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 63, 64, 65, 100, 128})
    void setOperationsSpanBothWords(int count) {
        MemberSet all = MemberSet.ofAll(count);

        assertThat(all).isEqualTo(MemberSet.select(count, _ -> true));
        assertThat(all.filter(member -> member % 3 == 0)).isEqualTo(MemberSet.select(count, member -> member % 3 == 0));
        assertThat(MemberSet.ofAll(128).getRank(count)).isEqualTo(count);
    }

    private MemberSignatures signMessage(int... signers) {
        Map<Integer, Signature> signatures = new HashMap<>();
        for (int signer : signers) {
            signatures.put(signer, cluster.signingKeys.get(signer).sign(MESSAGE));
        }
        return MemberSignatures.of(signatures);
    }

    private @Nullable String findViolation(int slotCount, MemberSet retired) {
        List<Member> members = new TestCluster(slotCount, 1).chain.getNewest().members();
        return cluster.chain.findSuccessorViolation(new Configuration(
                1,
                cluster.chain.getNewestHash(),
                1,
                members,
                List.of(),
                List.of(),
                ConfigurationExtension.EMPTY.withRetired(retired)));
    }
}
