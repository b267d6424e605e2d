package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

class LongChainTest {
    private static final int MAX_MESSAGE_BYTES = 33 << 20;

    @Test
    void snapshotFitsAMessageAfterManyEpochs() throws Exception {
        TestCluster cluster = new TestCluster(4, 1);
        TestChain chain = new TestChain(cluster, 0);
        List<ClientId> revoked = IntStream.range(1, 65_536)
                .mapToObj(number -> new ClientId(0, number))
                .toList();
        for (int epoch = 0; epoch < 110; epoch++) {
            chain.activateConfiguration(cluster.chain.getNewest().members(), revoked);
        }

        assertThat(chain.createSnapshot(chain.getHeight()).encode().length())
                .as("snapshot length")
                .isLessThanOrEqualTo(MAX_MESSAGE_BYTES);
    }

    @Test
    void theConfigurationThatWouldNotFitASnapshotIsRefused() {
        TestCluster cluster = new TestCluster(4, 1);
        TestChain chain = new TestChain(cluster, 0);
        List<Member> members = cluster.chain.getNewest().members();
        assertThatThrownBy(() -> {
                    for (int epoch = 1; epoch < 100; epoch++) {
                        List<ClientId> revoked = IntStream.range(epoch << 16, (epoch + 1) << 16)
                                .mapToObj(number -> new ClientId(0, number))
                                .toList();
                        chain.getState()
                                .getConfigurations()
                                .checkCapacity(chain.signConfiguration(members, revoked)
                                        .configuration());
                        chain.activateConfiguration(members, revoked);
                    }
                })
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("all configuration changes");
        assertThat(chain.createSnapshot(chain.getHeight()).encode().length()).isLessThan(MAX_MESSAGE_BYTES / 2);
    }

    @Test
    @ExpectedFailure(message = "all configuration changes")
    void smallChangeCanFollowALongChain() {
        TestCluster cluster = new TestCluster(4, 1);
        TestChain chain = new TestChain(cluster, 0);
        List<Member> members = cluster.chain.getNewest().members();
        for (int epoch = 1; epoch <= 33; epoch++) {
            chain.activateConfiguration(
                    members,
                    IntStream.range(epoch << 16, (epoch + 1) << 16)
                            .mapToObj(number -> new ClientId(0, number))
                            .toList());
        }

        chain.getState()
                .getConfigurations()
                .checkCapacity(chain.signConfiguration(members, List.of()).configuration());
    }

    @Test
    void everyAlteredDeltaFailsVerification() throws Exception {
        TestCluster cluster = new TestCluster(4, 1);
        TestChain chain = new TestChain(cluster, 0);
        SignedConfiguration signed =
                chain.signConfiguration(cluster.chain.getNewest().members(), List.of(new ClientId(1, 7)));
        Encoder delta = new Encoder();
        delta.writeU32(1).writeU32(0).writeU32(4).writeU32(0); // One run copies the members.
        delta.writeU32(0); // There is no auditor.
        delta.writeU32(1)
                .writeU32(0)
                .writeU32(0)
                .writeList(signed.configuration().revokedClients());
        byte[] bytes = delta.write(signed.signatures()).toBytes().toByteArray();
        Successors successors = new Successors.Deltas(1, Bytes.wrap(bytes));
        assertThat(cluster.chain.extendAll(successors).getSuccessors()).containsExactly(signed);
        for (int offset = 0; offset < bytes.length; offset++) {
            bytes[offset] ^= 4;
            assertThatThrownBy(() -> cluster.chain.extendAll(successors)).isInstanceOf(VerificationException.class);
            bytes[offset] ^= 4;
        }
    }
}
