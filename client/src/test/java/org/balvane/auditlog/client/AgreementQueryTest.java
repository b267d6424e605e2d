package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class AgreementQueryTest extends ClientTestBase {
    @Test
    void nodeThatDelayedAQueryIsAskedOnlyAfterTheNextOneWidens() throws Exception {
        measureDelayUntilHomeIsAsked();

        assertThat(measureDelayUntilHomeIsAsked()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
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
