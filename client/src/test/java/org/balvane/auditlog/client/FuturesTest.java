package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FuturesTest {
    @Test
    void timeoutIsSafeToRetry() {
        assertThatThrownBy(() -> Futures.await(new CompletableFuture<>(), 0)).isInstanceOf(UnavailableException.class);
    }
}
