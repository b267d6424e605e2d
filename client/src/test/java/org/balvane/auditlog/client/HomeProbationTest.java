package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.junit.jupiter.api.Test;

final class HomeProbationTest extends ClientTestBase {
    @Test
    void homeNodeThatFallsBehindAgainGetsNoBundleUntilItStaysCurrent() throws Exception {
        shard.refusals.put(0, Optional.of(RefusalReason.UNAVAILABLE));
        client.append(createEntry("a")).get();
        AtomicInteger answerCount = new AtomicInteger();
        CompletableFuture<NodeStatus> firstStatus = new CompletableFuture<>();
        setLie(0, NodeStatus.class, status -> {
            firstStatus.complete(status);
            return answerCount.incrementAndGet() % 4 == 0 ? firstStatus.join() : status;
        });
        shard.refusals.clear();

        TestNetwork.waitUntil("the home node has answered six probes", () -> {
            client.append(createEntry("b")).get();
            return answerCount.get() >= 6;
        });
        assertThat(shard.appendTargets).containsOnlyOnce(0);

        shard.lies.clear();
        TestNetwork.waitUntil("the home node gets a bundle", () -> {
            client.append(createEntry("c")).get();
            return shard.appendTargets.getLast() == 0;
        });
    }
}
