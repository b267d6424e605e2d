package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;

final class AgreementQueryTest extends ClientTestBase {
    @Test
    void nodeThatDelayedAQueryIsAskedOnlyAfterTheNextOneWidens() throws Exception {
        measureDelayUntilHomeIsAsked();

        assertThat(measureDelayUntilHomeIsAsked()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void timeoutSaysThatTheAnswersDiffered() throws Exception {
        client = shard.openClient(ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)));
        AgreementQuery.Question<Integer> question = new AgreementQuery.Question<>(
                "the member", connection -> CompletableFuture.completedFuture(connection.getMember()));

        assertThatThrownBy(() -> AgreementQuery.awaitAnswer(client.getShard(0), question))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("nodes gave different answers");
    }

    @Test
    void onlyTheNamedShardsArePrepared() throws Exception {
        IntStream.range(0, MockShard.MEMBER_COUNT)
                .forEach(member -> setLie(member, Response.ProducerEnd.class, _ -> null));

        assertThat(client.prepareAppends(List.of())).isCompleted();
        assertThat(client.prepareAppends(List.of(0))).isNotDone();
        assertThatThrownBy(() -> client.prepareAppends(List.of(1))).hasMessageContaining("shard");
    }

    /** Runs a query that member 0 never answers. The result is the maximum if that member is not asked. */
    private Duration measureDelayUntilHomeIsAsked() throws Exception {
        long startNanos = System.nanoTime();
        AtomicLong delayNanos = new AtomicLong(Long.MAX_VALUE);
        AgreementQuery.awaitAnswer(
                client.getShard(0), new AgreementQuery.Question<Boolean>("a constant", connection -> {
                    if (connection.getMember() != 0) {
                        return CompletableFuture.completedFuture(true);
                    }
                    delayNanos.set(System.nanoTime() - startNanos);
                    return new CompletableFuture<>();
                }));
        return Duration.ofNanos(delayNanos.get());
    }
}
