package org.balvane.auditlog.format;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Starts the {@link VectorWarmup} of a kernel once the scalar code has had enough input to repay it. Thread-safe. */
public final class DeferredKernel {
    private static final long THRESHOLD_BYTES = 128 << 20;

    private final String name;
    private final BooleanSupplier warmup;
    private final AtomicLong scalarBytes = new AtomicLong();
    private volatile boolean isCompiled;

    /** @param warmup blocks until the kernel is compiled, and returns false if it will never be fast */
    public DeferredKernel(String name, BooleanSupplier warmup) {
        this.name = name;
        this.warmup = warmup;
    }

    /** Returns whether the kernel should process an input of {@code byteCount} bytes. */
    @SuppressWarnings(
            "ThreadPriorityCheck") // The thread would otherwise inherit the raised priority of the event loop.
    public boolean isReadyFor(long byteCount) {
        if (!isCompiled && scalarBytes.get() < THRESHOLD_BYTES) {
            long previousBytes = scalarBytes.getAndAdd(byteCount);
            if (previousBytes < THRESHOLD_BYTES && previousBytes + byteCount >= THRESHOLD_BYTES) {
                Thread.ofPlatform()
                        .daemon()
                        .priority(Thread.NORM_PRIORITY)
                        .name(name + "-warmup")
                        .start(() -> isCompiled = VectorWarmup.isAvailable() && warmup.getAsBoolean());
            }
        }
        return isCompiled;
    }
}
