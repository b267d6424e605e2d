package org.balvane.auditlog.format.coding;

import java.util.Arrays;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.VectorWarmup;

/** Warms up {@link VectorKernel} on a short-lived thread. Callers use {@link ScalarKernel} until {@link #isComplete}. */
final class CodingWarmup {
    private static volatile boolean complete;

    static {
        if (VectorWarmup.isAvailable()) {
            Thread.ofPlatform().daemon().name("coding-warmup").start(CodingWarmup::run);
        }
    }

    private CodingWarmup() {}

    static boolean isComplete() {
        return complete;
    }

    private static void run() {
        complete = runUntilCompiled(VectorKernel.MAX_SINGLE_ROW_COUNT) && runUntilCompiled(4);
    }

    private static boolean runUntilCompiled(int rowCount) {
        byte[][] matrix = new byte[rowCount][24];
        Bytes[] inputs = allocateChunks(24, 1);
        Bytes[] outputs = allocateChunks(rowCount, 1);
        Bytes[] longOutputs = allocateChunks(rowCount, 100);
        return VectorWarmup.runUntilCompiled(
                () -> ScalarKernel.multiply(matrix, inputs, outputs),
                () -> VectorKernel.multiply(matrix, inputs, outputs),
                // A product without inputs raises the invocation counter at a fraction of the cost.
                () -> VectorKernel.multiply(matrix, new Bytes[0], longOutputs));
    }

    private static Bytes[] allocateChunks(int count, int stripeCount) {
        Bytes[] chunks = new Bytes[count];
        Arrays.setAll(chunks, _ -> Bytes.wrap(new byte[stripeCount * VectorKernel.STRIPE_LENGTH]));
        return chunks;
    }
}
