package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.VerificationException;

/** Bridges between futures, checked exceptions and the monotonic clock. */
final class Futures {
    private Futures() {}

    static long getTimeMillis() {
        return System.nanoTime() / 1_000_000;
    }

    static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    /** Waits for {@code future} and rethrows its failure. A timeout is an {@link UnavailableException}. */
    static <T> T await(CompletableFuture<T> future, long timeoutMillis)
            throws IOException, VerificationException, InterruptedException {
        try {
            return future.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            throw new UnavailableException("no answer within " + timeoutMillis + " ms");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case VerificationException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }
}
