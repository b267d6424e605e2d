package org.balvane.auditlog.archive;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import software.amazon.awssdk.core.sync.RequestBody;

/** Ends one upload that makes no progress. The HTTP client has a timeout for reads, but none for writes. */
final class UploadWatchdog {
    private final String description;
    private final Duration idleTimeout;
    private volatile long lastProgressNanos = System.nanoTime();

    UploadWatchdog(String description, Duration idleTimeout) {
        this.description = description;
        this.idleTimeout = idleTimeout;
    }

    /** Runs {@code upload} on {@code body}, and throws {@link IOException} if it reads nothing of that for the idle timeout. */
    void runUpload(RequestBody body, Consumer<RequestBody> upload) throws IOException {
        RequestBody monitored = RequestBody.fromContentProvider(
                () -> monitorStream(body.contentStreamProvider().newStream()),
                body.optionalContentLength().orElseThrow(),
                body.contentType());
        FutureTask<Boolean> task = new FutureTask<>(() -> upload.accept(monitored), true);
        // Interrupting a virtual thread closes the socket on which it is blocked.
        Thread.ofVirtual().name("s3-upload").start(task);
        try {
            while (true) {
                try {
                    task.get(getRemainingNanos(), TimeUnit.NANOSECONDS);
                    return;
                } catch (TimeoutException e) {
                    if (getRemainingNanos() <= 0) {
                        throw new IOException(
                                "the upload of " + description + " made no progress for " + idleTimeout.toSeconds()
                                        + " s",
                                e);
                    }
                }
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException failure) {
                throw failure;
            }
            throw new IllegalStateException("the upload of " + description + " failed", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the upload of " + description + " was interrupted", e);
        } finally {
            task.cancel(true);
        }
    }

    private long getRemainingNanos() {
        return lastProgressNanos + idleTimeout.toNanos() - System.nanoTime();
    }

    private InputStream monitorStream(InputStream content) {
        // Each attempt opens a stream, and an empty one is never read.
        lastProgressNanos = System.nanoTime();
        return new FilterInputStream(content) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                lastProgressNanos = System.nanoTime();
                return super.read(buffer, offset, length);
            }
        };
    }
}
