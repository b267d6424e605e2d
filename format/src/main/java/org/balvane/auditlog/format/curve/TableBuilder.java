package org.balvane.auditlog.format.curve;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.VectorWarmup;

/**
 * Runs the tasks that build tables on an on-demand thread, once {@link FieldKernel} is compiled. It drops them on a
 * processor where that kernel does not beat AWS-LC.
 */
final class TableBuilder implements Executor {
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(PrecomputingVerifier.MAX_TABLE_COUNT),
            Thread.ofPlatform().name("table-builder").daemon().factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    /** Initialized by the first task. */
    private static final class Warmup {
        static final boolean IS_KERNEL_FASTER = VectorWarmup.isAvailable() && runWarmup();
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> {
            if (Warmup.IS_KERNEL_FASTER) {
                task.run();
            }
        });
    }

    private static boolean runWarmup() {
        Ed25519 key = Ed25519.generate();
        Signature signature = key.sign(Bytes.EMPTY);
        double[] element = new double[FieldKernel.ARRAY_LENGTH];
        long[] words = new long[FieldKernel.ARRAY_LENGTH];
        int stepCount = Math.ceilDiv(LaneVerifier.ADDEND_COUNT, FieldKernel.LANE_COUNT);
        return VectorWarmup.runUntilCompiled(
                () -> Ed25519.VERIFIER.verify(key.getPublicKey(), Bytes.EMPTY, signature),
                () -> {
                    for (int count = 0; count < 3 * stepCount; count++) {
                        FieldKernel.unpack(words, 0, element, 0, element);
                    }
                    for (int count = 0; count < PointSums.countMultiplications(stepCount); count++) {
                        FieldKernel.multiply(element, 1, element, element, -1, element, element);
                    }
                },
                () -> {});
    }
}
