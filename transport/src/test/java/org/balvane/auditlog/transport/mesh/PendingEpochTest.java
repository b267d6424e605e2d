package org.balvane.auditlog.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node knows an epoch 1 that replaces member 3. */
class PendingEpochTest {
    private final TestNetwork network = new TestNetwork(4, 1);
    private final CertificateAuthority newcomer = CertificateAuthority.create("newcomer");
    private ConfigurationChain chain;

    @BeforeEach
    void createChain() throws Exception {
        List<Member> members = new ArrayList<>(network.chain.getNewest().members());
        members.set(
                3,
                new Member(
                        "newcomer",
                        Ed25519.generate().getPublicKey(),
                        Ed25519.generate().getPublicKey(),
                        newcomer.getEncodedCertificate(),
                        TestNetwork.findFreeAddresses(1)));
        chain = network.createSuccessor(members, List.of());
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void predecessorIsThePeerUntilTheShardActivatesTheEpoch() throws Exception {
        TestNode node = startNode(network.authorities.get(0), 0, 0);
        TestNode emptyNewcomer = startNode(newcomer, 0, 1);
        waitUntil("the newcomer is rejected", () -> node.getCount(Counter.REJECTED_CONNECTIONS) > 0);
        assertThat(node.connectedPeers).isEmpty();

        TestNode predecessor = startNode(network.authorities.get(3), 0, 0);
        predecessor.waitForPeers(0);

        node.endpoint.setEpochs(1, 1);
        predecessor.waitForPeers();
        emptyNewcomer.waitForPeers(0);
    }

    @Test
    void laggingNodeAcceptsNewcomerThatHasActivatedTheEpoch() throws Exception {
        startNode(newcomer, 1, 1);

        startNode(network.authorities.get(0), 0, 0).waitForPeers(3);
    }

    private TestNode startNode(CertificateAuthority authority, int activeEpoch, int peerEpoch) throws Exception {
        Endpoint endpoint = network.createEndpoint(chain, authority.issueNode(0));
        endpoint.setEpochs(activeEpoch, peerEpoch);
        return new TestNode(network, endpoint, new MeshSettings(null, false));
    }
}
