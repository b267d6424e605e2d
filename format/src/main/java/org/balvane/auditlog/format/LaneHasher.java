package org.balvane.auditlog.format;

import static org.balvane.auditlog.format.HashKernel.BLOCK_BYTES;
import static org.balvane.auditlog.format.HashKernel.LANE_COUNT;

import java.util.Arrays;

/** Pads messages and feeds them to {@link HashKernel}. A lane takes the next message as soon as it is free. Not thread-safe. */
final class LaneHasher {
    private static final int TAIL_BYTES = 2 * BLOCK_BYTES;
    private static final int ALL_LANES = (1 << LANE_COUNT) - 1;

    private final int[] state = new int[HashKernel.INITIAL_STATE.length * LANE_COUNT];
    private final int[] words = new int[HashKernel.ROUND_COUNT * LANE_COUNT];

    /** Per lane, the bytes after the last whole block, and the padding. A free lane compresses its part for nothing. */
    private final byte[] tails = new byte[LANE_COUNT * TAIL_BYTES];

    // Per lane, the next block and the end of the current range: first the whole blocks, and then the tail.
    private final byte[][] arrays = new byte[LANE_COUNT][];
    private final int[] offsets = new int[LANE_COUNT];
    private final int[] endOffsets = new int[LANE_COUNT];

    /** Per lane, the length of its message while it reads the whole blocks, and otherwise -1. */
    private final int[] lengths = new int[LANE_COUNT];

    private final byte[][] outputs = new byte[LANE_COUNT][];
    private final int[] outputOffsets = new int[LANE_COUNT];
    private int busyLanes;

    /** Keeps the compiler from removing the loads that prefetch a message. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    LaneHasher() {
        Arrays.fill(arrays, tails);
    }

    /** Has the contract of {@link HashBatch#addMessage}. */
    void addMessage(Bytes message, byte[] output, int outputOffset) {
        byte[] array = message.array();
        int offset = message.offset();
        int length = message.length();
        // The processor prefetches what is read in order, but not the interleaved reads of 16 lanes.
        int sum = 0;
        for (int position = 0; position < length; position += BLOCK_BYTES) {
            sum += array[offset + position];
        }
        prefetchedSum = sum;
        while (busyLanes == ALL_LANES) {
            compressBlocks();
        }
        int lane = Integer.numberOfTrailingZeros(~busyLanes);
        busyLanes |= 1 << lane;
        for (int word = 0; word < HashKernel.INITIAL_STATE.length; word++) {
            state[word * LANE_COUNT + lane] = HashKernel.INITIAL_STATE[word];
        }
        outputs[lane] = output;
        outputOffsets[lane] = outputOffset;
        lengths[lane] = length;
        arrays[lane] = array;
        offsets[lane] = offset;
        endOffsets[lane] = offset + length / BLOCK_BYTES * BLOCK_BYTES;
        if (length < BLOCK_BYTES) {
            startTail(lane);
        }
    }

    void flush() {
        while (busyLanes != 0) {
            compressBlocks();
        }
    }

    private void compressBlocks() {
        HashKernel.compressLanes(state, arrays, offsets, words);
        for (int lanes = busyLanes; lanes != 0; lanes &= lanes - 1) {
            int lane = Integer.numberOfTrailingZeros(lanes);
            offsets[lane] += BLOCK_BYTES;
            if (offsets[lane] == endOffsets[lane]) {
                if (lengths[lane] >= 0) {
                    startTail(lane);
                } else {
                    finishMessage(lane);
                }
            }
        }
    }

    private void startTail(int lane) {
        int start = lane * TAIL_BYTES;
        int restLength = lengths[lane] % BLOCK_BYTES;
        int end = start + (restLength < BLOCK_BYTES - Long.BYTES ? BLOCK_BYTES : TAIL_BYTES);
        Arrays.fill(tails, start, start + TAIL_BYTES, (byte) 0);
        System.arraycopy(arrays[lane], offsets[lane], tails, start, restLength);
        tails[start + restLength] = (byte) 0x80;
        BigEndian.LONG.set(tails, end - Long.BYTES, (long) lengths[lane] * Byte.SIZE);
        lengths[lane] = -1;
        arrays[lane] = tails;
        offsets[lane] = start;
        endOffsets[lane] = end;
    }

    private void finishMessage(int lane) {
        for (int word = 0; word < HashKernel.INITIAL_STATE.length; word++) {
            BigEndian.INT.set(
                    outputs[lane], outputOffsets[lane] + word * Integer.BYTES, state[word * LANE_COUNT + lane]);
        }
        offsets[lane] = lane * TAIL_BYTES;
        busyLanes &= ~(1 << lane);
    }
}
