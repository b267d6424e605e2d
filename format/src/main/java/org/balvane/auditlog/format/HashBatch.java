package org.balvane.auditlog.format;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes the SHA-256 of many messages. With 512-bit vectors it hashes 16 at a time, in two thirds of the time that
 * the processor's SHA instructions take (journal/entry-path.md). Not thread-safe.
 */
public final class HashBatch {
    /** Compiling the kernel takes about as long as it saves on this much input, so a process hashes that much without it. */
    private static final long WARMUP_THRESHOLD_BYTES = 128 << 20;

    /** A message over this fraction of the batch would leave the other lanes idle. */
    private static final int MIN_MESSAGE_COUNT = 24;

    private static final AtomicLong SCALAR_BYTES = new AtomicLong();
    private static volatile boolean isKernelCompiled;

    private final long maxLaneLength;
    private @Nullable LaneHasher lanes;

    /** Starts a batch of {@code messageCount} messages of about {@code totalBytes} together. Both affect only the speed. */
    public HashBatch(int messageCount, long totalBytes) {
        long paddedBytes = totalBytes + (long) messageCount * HashKernel.BLOCK_BYTES;
        maxLaneLength = isKernelCompiled ? paddedBytes / MIN_MESSAGE_COUNT - HashKernel.BLOCK_BYTES : -1;
        if (!isKernelCompiled && messageCount >= MIN_MESSAGE_COUNT) {
            long previousBytes = SCALAR_BYTES.getAndAdd(paddedBytes);
            if (previousBytes < WARMUP_THRESHOLD_BYTES && previousBytes + paddedBytes >= WARMUP_THRESHOLD_BYTES) {
                startWarmup();
            }
        }
    }

    /** Writes the hash of {@code message} at {@code outputOffset} by the end of {@link #flush}. */
    public void addMessage(Bytes message, byte[] output, int outputOffset) {
        if (message.length() > maxLaneLength) {
            Hash.computeInto(message.array(), message.offset(), message.length(), output, outputOffset);
            return;
        }
        if (lanes == null) {
            lanes = new LaneHasher();
        }
        lanes.addMessage(message, output, outputOffset);
    }

    public void flush() {
        if (lanes != null) {
            lanes.flush();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The thread would otherwise inherit the raised priority of the event loop.
    private static void startWarmup() {
        Thread.ofPlatform()
                .daemon()
                .priority(Thread.NORM_PRIORITY)
                .name("hash-warmup")
                .start(() -> isKernelCompiled = VectorWarmup.isAvailable() && HashKernel.runUntilCompiled());
    }
}
