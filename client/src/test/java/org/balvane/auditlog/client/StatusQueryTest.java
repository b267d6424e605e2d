package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.junit.jupiter.api.Test;

final class StatusQueryTest extends ClientTestBase {
    @Test
    void unavailableNodeIsNotSpare() {
        shard.refusals.put(3, Optional.of(RefusalReason.UNAVAILABLE));

        ShardStatus status = client.fetchStatus(0).join();

        assertThat(status.available()).isTrue();
        assertThat(status.toleratedFailures()).isZero();
    }

    @Test
    void revocationByAConfigurationIsNotAnOutage() throws Exception {
        assertThat(client.isCertificateRejected(0)).isFalse();

        shard.revokeClientByConfiguration();

        assertThat(client.isCertificateRejected(0)).isTrue();
    }

    @Test
    void requestForOneMemberFindsItsMovedNode() throws Exception {
        shard.moveMember(0);

        client.requestHandover(0);

        assertThat(client.getConfigurations().getEpoch()).isEqualTo(1);
    }

    @Test
    void firstQueryAfterAMoveFindsTheNode() throws Exception {
        shard.moveMember(3);

        assertThat(client.fetchStatus(0).join().nodes().get(3).state()).isEqualTo(ShardStatus.State.FOLLOWER);
    }
}
