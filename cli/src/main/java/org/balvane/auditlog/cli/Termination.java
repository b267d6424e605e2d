package org.balvane.auditlog.cli;

import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Orders a command's last step against SIGINT, SIGTERM and SIGHUP, which start the JVM's shutdown while its threads run on. */
public final class Termination {
    /** Null unless the process ends with its command, which excludes a command that another runs. */
    private static volatile @Nullable CompletableFuture<Integer> exitCode;

    private Termination() {}

    /** Runs the only command of this process, and returns its exit code. */
    static int runCommand(IntSupplier command) {
        CompletableFuture<Integer> result = new CompletableFuture<>();
        exitCode = result;
        try {
            result.complete(command.getAsInt());
        } finally {
            result.complete(ExitCode.INTERNAL_ERROR);
        }
        return result.join();
    }

    /** Fails if a signal has arrived. */
    public static void checkNoSignal() throws InterruptedIOException {
        try {
            Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
        } catch (IllegalStateException _) {
            throw createInterruption();
        }
    }

    /** Fails if a signal has arrived. A later one neither interrupts the command nor changes its exit code. */
    public static void deferSignals() throws InterruptedIOException {
        CompletableFuture<Integer> result = exitCode;
        if (result == null) {
            return;
        }
        try {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(result.join())));
        } catch (IllegalStateException _) {
            throw createInterruption();
        }
    }

    private static InterruptedIOException createInterruption() {
        return new InterruptedIOException("interrupted by a signal");
    }
}
