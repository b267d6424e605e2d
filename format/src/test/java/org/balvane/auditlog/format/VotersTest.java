package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven member numbers, of which 1, 2, 4 and 5 vote. */
final class VotersTest {
    private static final Bytes MESSAGE = Bytes.fromUtf8("message");

    private final TestCluster cluster = new TestCluster(7, 1);
    private final Configuration configuration = cluster.createConfigurationWith(MemberSet.of(6), MemberSet.of(0, 3));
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
    void rejectsOverlappingOrUnknownNonVotersAndTooFewVoters() {
        assertThatThrownBy(() -> cluster.createConfigurationWith(MemberSet.of(1), MemberSet.of(1)))
                .hasMessageContaining("distinct member numbers");
        assertThatThrownBy(() -> cluster.createConfigurationWith(MemberSet.of(7), MemberSet.EMPTY))
                .hasMessageContaining("below 7");
        assertThatThrownBy(() -> cluster.createConfigurationWith(MemberSet.EMPTY, MemberSet.ofAll(4)))
                .hasMessageContaining("voter count");
    }

    @Test
    void chainAcceptsNoLearnerOrRetiredMember() {
        Configuration next = new Configuration(
                1,
                cluster.chain.getNewestHash(),
                1,
                configuration.members(),
                List.of(),
                List.of(),
                configuration.extension());

        assertThat(cluster.chain.findSuccessorViolation(next)).contains("the voters");
        assertThatThrownBy(() -> ConfigurationChain.fromGenesis(configuration))
                .hasMessageContaining("voter count of genesis");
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
}
