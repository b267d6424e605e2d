package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;

class LongChainTest {
    private static final int MAX_MESSAGE_BYTES = 33 << 20;

    @Test
    @ExpectedFailure(message = "snapshot length")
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
}
