package org.balvane.auditlog.format;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * Gets a Vector API kernel compiled. Until C2 compiles it, a kernel allocates every vector and is far slower than scalar
 * code, and on a processor without usable SIMD it stays so. See journal/erasure-coding.md.
 */
public final class VectorWarmup {
    private static final String MODULE_NAME = "jdk.incubator.vector";
    private static final boolean IS_AVAILABLE =
            ModuleLayer.boot().findModule(MODULE_NAME).isPresent() || tryLoadModule();
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(20);

    /** Enough rounds to cross the compilation thresholds; later rounds only poll for the result. */
    private static final int UNPAUSED_ROUND_COUNT = 60;

    private VectorWarmup() {}

    /** Returns false in a JVM without the Vector API, which is how one without C2 is started. */
    public static boolean isAvailable() {
        return IS_AVAILABLE;
    }

    /** Loads the Vector API if conf/common.jvm.options asks for that. */
    private static boolean tryLoadModule() {
        if (!Boolean.getBoolean("auditlog.loadVectorModule")) {
            return false;
        }
        try {
            // No public API adds a module to the boot class loader, and the vector intrinsics work only there.
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, MODULE_NAME);
            return true;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(
                    "cannot load " + MODULE_NAME + "; add the JVM option --add-modules=" + MODULE_NAME, e);
        }
    }

    /**
     * Blocks until {@code vectorTask} is twice as fast as {@code scalarTask}, or returns false after five minutes.
     *
     * @param trainingTask raises the kernel's invocation counter
     */
    public static boolean runUntilCompiled(Runnable scalarTask, Runnable vectorTask, Runnable trainingTask) {
        // Loading another vector type deoptimizes a compiled kernel, so all load before any kernel is compiled.
        var _ = ByteVector.zero(ByteVector.SPECIES_PREFERRED);
        var _ = DoubleVector.zero(DoubleVector.SPECIES_PREFERRED);
        var _ = IntVector.zero(IntVector.SPECIES_PREFERRED);
        var _ = LongVector.zero(LongVector.SPECIES_PREFERRED);
        long startNanos = System.nanoTime();
        long fastestScalarNanos = Long.MAX_VALUE;
        for (int round = 0; System.nanoTime() - startNanos < TIMEOUT.toNanos(); round++) {
            fastestScalarNanos = Math.min(fastestScalarNanos, measureNanos(scalarTask));
            if (2 * measureNanos(vectorTask) < fastestScalarNanos) {
                return true;
            }
            trainingTask.run();
            if (round >= UNPAUSED_ROUND_COUNT) {
                LockSupport.parkNanos(COMPILER_POLL_INTERVAL.toNanos());
            }
        }
        return false;
    }

    private static long measureNanos(Runnable task) {
        long startNanos = System.nanoTime();
        task.run();
        return System.nanoTime() - startNanos;
    }
}
