package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.ADDEND_LENGTH;
import static org.balvane.auditlog.format.curve.CurvePoint.ENCODING_LENGTH;
import static org.balvane.auditlog.format.curve.CurvePoint.WORD_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.ARRAY_LENGTH;
import static org.balvane.auditlog.format.curve.FieldKernel.LANE_COUNT;

import java.util.Arrays;
import java.util.List;

/**
 * Computes several sums of addends from {@link PointTable}s at once, with the formula of {@link CurvePoint#add} and one
 * inversion for all. With fewer sums than vector lanes, each is split over several lanes, which are added at the end.
 * Reusable, and not thread-safe.
 */
final class PointSums {
    private static final long[] IDENTITY = CurvePoint.toAddends(List.of(CurvePoint.IDENTITY));
    private static final double[] D = new double[ARRAY_LENGTH];
    private static final double[] ONE = new double[ARRAY_LENGTH];
    private static final int ELEMENT_WORD_COUNT = WORD_COUNT * LANE_COUNT;

    static {
        LaneElements.broadcast(CurvePoint.getCurveConstant(), D);
        Arrays.fill(ONE, 0, LANE_COUNT, 1);
    }

    /** A step adds one addend to each lane. These three describe the addends by step, then by lane. */
    private final long[][] tables;

    private final int[] offsets;
    private final double[] signs;

    private final long[] stepWords = new long[ADDEND_LENGTH * LANE_COUNT];
    private final int[] addendCounts = new int[LANE_COUNT];

    /** A sum has 2^laneBits adjacent lanes. */
    private int laneBits;

    /** Keeps the compiler from removing the loads of {@link #prefetchAddends}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedWords;

    private final double[] x = new double[ARRAY_LENGTH];
    private final double[] y = new double[ARRAY_LENGTH];
    private final double[] z = new double[ARRAY_LENGTH];
    private final double[] t = new double[ARRAY_LENGTH];
    private final double[] a = new double[ARRAY_LENGTH];
    private final double[] b = new double[ARRAY_LENGTH];
    private final double[] c = new double[ARRAY_LENGTH];
    private final double[] d = new double[ARRAY_LENGTH];

    PointSums(int maxAddendCount) {
        tables = new long[maxAddendCount * LANE_COUNT][];
        offsets = new int[tables.length];
        signs = new double[tables.length];
    }

    /** Returns how many calls of {@link FieldKernel#multiply} a single sum of {@code stepCount} steps takes. */
    static int countMultiplications(int stepCount) {
        return 7 * stepCount + 9 * Integer.numberOfTrailingZeros(LANE_COUNT);
    }

    /** Starts {@code sumCount} empty sums: at least one, and at most one per lane. */
    void start(int sumCount) {
        laneBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(LANE_COUNT / sumCount));
        Arrays.fill(addendCounts, 0);
    }

    /** Queues the addend at {@code offset}, negated if {@code negationBit} is 1. */
    void add(int sumIndex, long[] table, int offset, int negationBit) {
        int addendIndex = addendCounts[sumIndex]++;
        int slot =
                (addendIndex >> laneBits) * LANE_COUNT + (sumIndex << laneBits) + (addendIndex & ((1 << laneBits) - 1));
        tables[slot] = table;
        offsets[slot] = offset;
        signs[slot] = 1 - 2 * negationBit;
    }

    /** Computes the sums. */
    void finish() {
        int slotCount = padAddends();
        prefetchAddends(slotCount);
        Arrays.fill(x, 0);
        Arrays.fill(t, 0);
        System.arraycopy(ONE, 0, y, 0, ARRAY_LENGTH);
        System.arraycopy(ONE, 0, z, 0, ARRAY_LENGTH);
        for (int firstSlot = 0; firstSlot < slotCount; firstSlot += LANE_COUNT) {
            gatherAddends(firstSlot);
            addAddends(firstSlot);
        }
        for (int distance = 1; distance < 1 << laneBits; distance *= 2) {
            addLanes(distance);
        }
        divideByZ();
    }

    /** Writes the canonical encoding of a finished sum to the first 32 bytes of {@code encoding}. */
    void encode(int sumIndex, byte[] encoding) {
        LaneElements.read(x, sumIndex << laneBits, encoding);
        byte signBit = (byte) (encoding[0] << 7);
        LaneElements.read(y, sumIndex << laneBits, encoding);
        encoding[ENCODING_LENGTH - 1] |= signBit;
    }

    /** Gives every lane the same number of addends, and returns their total. */
    private int padAddends() {
        int stepCount = 0;
        for (int addendCount : addendCounts) {
            stepCount = Math.max(stepCount, Math.ceilDiv(addendCount, 1 << laneBits));
        }
        for (int sumIndex = 0; sumIndex < LANE_COUNT >> laneBits; sumIndex++) {
            while (addendCounts[sumIndex] < stepCount << laneBits) {
                add(sumIndex, IDENTITY, 0, 0);
            }
        }
        return stepCount * LANE_COUNT;
    }

    /** Loads each cache line of every addend. The tables are rarely in the cache, and a short loop overlaps the misses. */
    private void prefetchAddends(int slotCount) {
        long words = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            long[] table = tables[slot];
            int offset = offsets[slot];
            words += table[offset] + table[offset + ADDEND_LENGTH / 2] + table[offset + ADDEND_LENGTH - 1];
        }
        prefetchedWords = words;
    }

    /** Transposes one step's addends. A negation swaps the first two elements, and {@link #addAddends} negates the third. */
    private void gatherAddends(int firstSlot) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            long[] table = tables[firstSlot + lane];
            int offset = offsets[firstSlot + lane];
            int swap = (int) (Double.doubleToRawLongBits(signs[firstSlot + lane]) >>> 63) * WORD_COUNT;
            gatherElement(table, offset + swap, lane);
            gatherElement(table, offset + WORD_COUNT - swap, ELEMENT_WORD_COUNT + lane);
            gatherElement(table, offset + 2 * WORD_COUNT, 2 * ELEMENT_WORD_COUNT + lane);
        }
    }

    private void gatherElement(long[] table, int offset, int targetIndex) {
        for (int word = 0; word < WORD_COUNT; word++) {
            stepWords[targetIndex + word * LANE_COUNT] = table[offset + word];
        }
    }

    /** Adds one addend to each lane. An addend's halved elements stand for the formula's factors of 2. */
    private void addAddends(int firstSlot) {
        FieldKernel.unpack(stepWords, 0, ONE, 0, a);
        FieldKernel.unpack(stepWords, ELEMENT_WORD_COUNT, ONE, 0, b);
        FieldKernel.unpack(stepWords, 2 * ELEMENT_WORD_COUNT, signs, firstSlot, c);
        FieldKernel.multiply(y, -1, x, a, 0, a, a);
        FieldKernel.multiply(y, 1, x, b, 0, b, b);
        FieldKernel.multiply(t, 0, t, c, 0, c, c);
        finishAddition(z);
    }

    /** Adds to each lane the one whose number differs by {@code distance}. */
    private void addLanes(int distance) {
        swapLanes(x, distance, c);
        swapLanes(y, distance, d);
        FieldKernel.multiply(y, -1, x, d, -1, c, a);
        FieldKernel.multiply(y, 1, x, d, 1, c, b);
        swapLanes(t, distance, c);
        swapLanes(z, distance, d);
        FieldKernel.multiply(t, 1, t, c, 0, c, c);
        FieldKernel.multiply(z, 1, z, d, 0, d, d);
        multiply(c, D, c);
        finishAddition(d);
    }

    private void finishAddition(double[] productZ) {
        FieldKernel.multiply(b, -1, a, productZ, -1, c, x);
        FieldKernel.multiply(b, 1, a, productZ, 1, c, y);
        FieldKernel.multiply(b, -1, a, b, 1, a, t);
        FieldKernel.multiply(productZ, -1, c, productZ, 1, c, z);
    }

    /**
     * Makes x and y affine in the first lane of each sum. The inverse of its z is the product of the other sums' z, divided
     * by the product of all. No z is 0, because the formula is complete and every addend is on the curve.
     */
    private void divideByZ() {
        System.arraycopy(ONE, 0, a, 0, ARRAY_LENGTH);
        for (int distance = 1 << laneBits; distance < LANE_COUNT; distance *= 2) {
            swapLanes(z, distance, c);
            multiply(a, c, a);
            multiply(z, c, z);
        }
        byte[] product = new byte[ENCODING_LENGTH];
        LaneElements.read(z, 0, product);
        LaneElements.broadcast(CurvePoint.invertElement(product), c);
        multiply(a, c, a);
        multiply(x, a, x);
        multiply(y, a, y);
    }

    private static void multiply(double[] left, double[] right, double[] product) {
        FieldKernel.multiply(left, 0, left, right, 0, right, product);
    }

    private static void swapLanes(double[] source, int distance, double[] target) {
        for (int index = 0; index < ARRAY_LENGTH; index++) {
            target[index] = source[index ^ distance];
        }
    }
}
