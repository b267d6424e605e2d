package org.balvane.auditlog.format.coding;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import org.balvane.auditlog.format.Bytes;

/**
 * Gets {@link VectorKernel} compiled on a short-lived background thread. Until C2 compiles it, the Vector API allocates
 * every vector and is far slower than {@link ScalarKernel}, so callers use that one until {@link #isComplete}. See
 * journal/erasure-coding.md.
 */
final class VectorWarmup {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(20);
    /** Enough rounds to cross the compilation thresholds; later rounds only poll for the result. */
    private static final int UNPAUSED_ROUND_COUNT = 60;

    private static volatile boolean complete;

    static {
        // A JVM without C2 is started without the module, and keeps the scalar kernel.
        if (ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()) {
            Thread.ofPlatform().daemon().name("coding-warmup").start(VectorWarmup::runUntilCompiled);
        }
    }

    private VectorWarmup() {}

    static boolean isComplete() {
        return complete;
    }

    private static void runUntilCompiled() {
        byte[][] matrix = new byte[4][24];
        Bytes[] inputs = allocateChunks(24, 1);
        Bytes[] outputs = allocateChunks(4, 1);
        Bytes[] longOutputs = allocateChunks(4, 100);
        long startNanos = System.nanoTime();
        long fastestScalarNanos = Long.MAX_VALUE;
        for (int round = 0; System.nanoTime() - startNanos < TIMEOUT.toNanos(); round++) {
            fastestScalarNanos =
                    Math.min(fastestScalarNanos, measureNanos(() -> ScalarKernel.multiply(matrix, inputs, outputs)));
            if (2 * measureNanos(() -> VectorKernel.multiply(matrix, inputs, outputs)) < fastestScalarNanos) {
                complete = true;
                return;
            }
            // A product without inputs raises the invocation counter at a fraction of the cost.
            VectorKernel.multiply(matrix, new Bytes[0], longOutputs);
            if (round >= UNPAUSED_ROUND_COUNT) {
                LockSupport.parkNanos(COMPILER_POLL_INTERVAL.toNanos());
            }
        }
    }

    private static Bytes[] allocateChunks(int count, int stripeCount) {
        Bytes[] chunks = new Bytes[count];
        Arrays.setAll(chunks, _ -> Bytes.wrap(new byte[stripeCount * VectorKernel.STRIPE_LENGTH]));
        return chunks;
    }

    private static long measureNanos(Runnable task) {
        long startNanos = System.nanoTime();
        task.run();
        return System.nanoTime() - startNanos;
    }
}
