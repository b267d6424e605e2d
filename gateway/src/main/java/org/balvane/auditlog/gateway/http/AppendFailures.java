package org.balvane.auditlog.gateway.http;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.client.AppendException;
import org.jspecify.annotations.Nullable;

/** The shards whose latest unspooled append failed, which no spool's stall reveals. Thread-safe. */
final class AppendFailures {
    /** A load balancer may stop sending requests after a failure, so no success would end it. */
    private static final Duration MAX_AGE = Duration.ofMinutes(1);

    private record Failure(AppendException error, long timeNanos) {}

    private final Map<Integer, Failure> failuresByShard = new ConcurrentHashMap<>();

    void recordResult(int shard, @Nullable Throwable failure) {
        if (failure == null) {
            failuresByShard.remove(shard);
        } else if (HttpError.unwrap(failure) instanceof AppendException error) {
            failuresByShard.put(shard, new Failure(error, System.nanoTime()));
        }
    }

    List<AppendException> listRecentErrors() {
        return failuresByShard.values().stream()
                .filter(failure -> System.nanoTime() - failure.timeNanos() < MAX_AGE.toNanos())
                .map(Failure::error)
                .toList();
    }
}
