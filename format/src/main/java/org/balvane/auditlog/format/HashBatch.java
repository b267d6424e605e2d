package org.balvane.auditlog.format;

import org.jspecify.annotations.Nullable;

/**
 * Computes the SHA-256 of many messages. With 512-bit vectors it hashes 16 at a time, in about three quarters of the time that
 * the processor's SHA instructions take (journal/entry-path.md). Not thread-safe.
 */
public final class HashBatch {
    /** A number of equally long messages that leaves no lane idle. */
    public static final int LANE_COUNT = HashKernel.LANE_COUNT;

    /** A message over this fraction of the batch would leave the other lanes idle. */
    private static final int MIN_MESSAGE_COUNT = 24;

    @SuppressWarnings(
            "UnnecessaryLambda") // A method reference would load the kernel before the Vector API is available.
    private static final DeferredKernel KERNEL = new DeferredKernel("hash", () -> HashKernel.runUntilCompiled());

    private final long maxLaneLength;
    private @Nullable LaneHasher lanes;

    /** Starts a batch of {@code messageCount} messages of about {@code totalBytes} together. Both affect only the speed. */
    public HashBatch(int messageCount, long totalBytes) {
        long paddedBytes = totalBytes + (long) messageCount * HashKernel.BLOCK_BYTES;
        long maxLength = paddedBytes / MIN_MESSAGE_COUNT - HashKernel.BLOCK_BYTES;
        maxLaneLength = maxLength > 0 && KERNEL.isReadyFor(paddedBytes) ? maxLength : -1;
    }

    private HashBatch(long maxLaneLength) {
        this.maxLaneLength = maxLaneLength;
    }

    /** Starts a batch of about {@code totalBytes} for a caller that flushes after {@link #LANE_COUNT} messages of one length. */
    public static HashBatch createForFullLanes(long totalBytes) {
        return new HashBatch(KERNEL.isReadyFor(totalBytes) ? Integer.MAX_VALUE : -1);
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
}
