package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StatusQueryTest extends ClientTestBase {
    @Test
    void unavailableNodeIsNotSpare() {
        shard.refusals.put(3, Optional.of(RefusalReason.UNAVAILABLE));

        ShardStatus status = client.fetchStatus(0).join();

        assertThat(status.available()).isTrue();
        assertThat(status.toleratedFailures()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, RECOVERING,", "false, UNAVAILABLE, the member is joining"})
    void votingProblemOfAnEarlierEpochIsIgnored(
            boolean isWiped, ShardStatus.State expectedState, @Nullable String expectedError) throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        shard.rotateSigningKeys();
        shard.closeWindow(5000);
        client.fetchConfigurations(0);
        setLie(
                3,
                NodeStatus.class,
                status -> new NodeStatus(
                        false,
                        false,
                        0,
                        -1,
                        status.reachablePeers(),
                        isWiped ? null : status.checkpoint(),
                        List.of(),
                        List.of(),
                        "the member is joining"));

        ShardStatus.Node node = client.fetchStatus(0).join().nodes().get(3);

        assertThat(node.state()).isEqualTo(expectedState);
        assertThat(node.error()).isEqualTo(expectedError);
    }

    @Test
    void rangesAreMissingOnlyIfAnHonestNodeSaysSo() {
        LogSpan first = new LogSpan(1, 10, 0, 50);
        LogSpan second = new LogSpan(11, 20, 50, 90);
        LogSpan invented = new LogSpan(21, 30, 90, 99);
        Map.of(1, List.of(first, second), 2, List.of(second, first, invented, invented))
                .forEach((member, ranges) ->
                        shard.custodies.put(member, new CustodyStatus(99, 0, ranges.size(), MemberSet.EMPTY, ranges)));

        assertThat(client.fetchStatus(0).join().missingSpans()).containsExactly(new LogSpan(1, 20, 0, 90));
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
