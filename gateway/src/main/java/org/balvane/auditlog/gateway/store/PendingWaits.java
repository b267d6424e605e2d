package org.balvane.auditlog.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The futures that one caller waits for. A pending future retains its dependent stages, so they fail once the caller's result does.
 * Thread-safe.
 */
final class PendingWaits {
    private final List<CompletableFuture<?>> futures = new ArrayList<>();
    private @Nullable Throwable failure;

    /** Returns {@code future}, which no other caller may share. */
    <T> CompletableFuture<T> add(CompletableFuture<T> future) {
        Throwable cause;
        synchronized (this) {
            cause = failure;
            if (cause == null) {
                futures.add(future);
                return future;
            }
        }
        future.completeExceptionally(cause);
        return future;
    }

    /** Returns {@code result}, whose failure or cancellation fails all added futures. */
    <T> CompletableFuture<T> bindTo(CompletableFuture<T> result) {
        var _ = result.whenComplete((_, cause) -> {
            if (cause != null) {
                synchronized (this) {
                    failure = cause;
                }
                futures.forEach(future -> future.completeExceptionally(cause));
            }
        });
        return result;
    }
}
