package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.api.Test;

class DialLimiterTest {
    private static final int TASK_COUNT = 3 * DialLimiter.MAX_DIAL_COUNT;

    @Test
    void startsDialsUpToTheLimitAndTheRestInOrderAlthoughNoneEnds() throws Exception {
        try (ClientRuntime runtime = new ClientRuntime(1)) {
            DialLimiter limiter = runtime.getDialLimiter(runtime.selectLoop());
            List<Integer> started = new CopyOnWriteArrayList<>();

            List<Integer> startedAtOnce = runtime.selectLoop()
                    .submit(() -> {
                        IntStream.range(0, TASK_COUNT)
                                .forEach(index -> limiter.runWhenBelowLimit(() -> {
                                    started.add(index);
                                    limiter.countDial(new CompletableFuture<>());
                                }));
                        return new ArrayList<>(started);
                    })
                    .get();

            assertThat(startedAtOnce).hasSize(DialLimiter.MAX_DIAL_COUNT);
            TestNetwork.waitUntil("all dials have started", () -> started.size() == TASK_COUNT);
            assertThat(started).isSorted();
        }
    }
}
