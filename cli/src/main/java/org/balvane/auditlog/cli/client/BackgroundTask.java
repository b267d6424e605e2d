package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** Runs on a virtual thread, and fails its caller with the original exception, which selects the exit code. */
final class BackgroundTask<T extends @Nullable Object> {
    private final FutureTask<T> task;

    BackgroundTask(Callable<T> action) {
        task = new FutureTask<>(action);
        Thread.startVirtualThread(task);
    }

    T await() throws IOException, VerificationException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case VerificationException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }
}
