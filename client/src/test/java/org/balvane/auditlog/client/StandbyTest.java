package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.api.Test;

final class StandbyTest extends ClientTestBase {
    @Test
    void onlyABusyProducerDialsAStandby() throws Exception {
        Standby standby = new Standby(client.getShard(0));
        Runnable recordReceipt = () -> client.getShard(0).getLoop().execute(() -> standby.maintainConnection(0));
        for (int receiptCount = 0; receiptCount < 2; receiptCount++) {
            recordReceipt.run();
            Thread.sleep(1500);
        }
        assertThat(shard.connectionCount).hasValue(0);

        TestNetwork.waitUntil("a node accepts a connection", () -> {
            recordReceipt.run();
            return shard.connectionCount.get() > 0;
        });
    }
}
