package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How many nodes a client asks for its sequence number. */
final class ProducerStateQueryTest extends ClientTestBase {
    @Test
    void silentNodesAreBypassedBeforeTheirCallsTimeOut() throws Exception {
        // A call times out after 8 s.
        client = shard.openClient(ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(7)));
        setLie(0, Response.ProducerEnd.class, _ -> null);
        setLie(1, Response.ProducerEnd.class, _ -> null);

        assertThat(client.append(createEntry("a")).get().getSequence()).isZero();
    }

    @Test
    void unavailableShardGetsTwoMoreConnectionsPerSecond(@TempDir Path directory) throws Exception {
        int memberCount = 16;
        int requiredCount = 6;
        shard.close();
        shard = new MockShard(directory, memberCount);
        client = shard.openClient(ClientOptions.DEFAULT);
        refuseStateQueries(memberCount);

        long startNanos = System.nanoTime();
        CompletableFuture<SavedEntry> result = client.append(createEntry("a"));
        TestNetwork.waitUntil("the query has widened twice", () -> shard.stateQueryTargets.size() >= requiredCount + 4);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        shard.lies.clear();
        assertThat(result.get().getSequence()).isZero();
    }

    @Test
    void connectionsOutliveTheTimeoutWhileEntriesWait() throws Exception {
        client = shard.openClient(SHORT_TIMEOUT);
        refuseStateQueries(MockShard.MEMBER_COUNT);

        CompletableFuture<SavedEntry> first = client.append(createEntry("a"));
        // Entries keep arriving, so one always waits.
        for (int extraCount = 0; extraCount < 5; extraCount += first.isDone() ? 1 : 0) {
            var _ = client.append(createEntry("b"));
            Thread.sleep(100);
        }
        shard.lies.clear();
        client.append(createEntry("c")).get();

        assertThatThrownBy(first::get).hasCauseInstanceOf(AppendException.class);
        assertThat(shard.stateQueryTargets).doesNotHaveDuplicates();
    }

    private void refuseStateQueries(int memberCount) {
        for (int member = 0; member < memberCount; member++) {
            setLie(
                    member,
                    Response.ProducerEnd.class,
                    _ -> new Response.Refusal(RefusalReason.UNAVAILABLE, "no quorum"));
        }
    }
}
