package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.ADDEND_LENGTH;
import static org.balvane.auditlog.format.curve.CurvePoint.WORD_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.ARRAY_LENGTH;
import static org.balvane.auditlog.format.curve.FieldKernel.LANE_COUNT;

import java.util.Arrays;
import org.balvane.auditlog.format.Bytes;

/**
 * Sums addends from {@link PointTable}s with the formula of {@link CurvePoint#add}. Each vector lane keeps a partial sum,
 * and the lanes are added at the end. Reusable, and not thread-safe.
 */
final class PointSum {
    private static final long[] IDENTITY = CurvePoint.createIdentityAddend();
    private static final double[] D = new double[ARRAY_LENGTH];

    static {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            LaneElements.write(CurvePoint.getCurveConstant(), 0, 1, D, lane);
        }
    }

    private final long[][] tables;
    private final int[] offsets;
    private final long[] addends;
    private final boolean[] negated;
    private int addendCount;

    private final double[] x = new double[ARRAY_LENGTH];
    private final double[] y = new double[ARRAY_LENGTH];
    private final double[] z = new double[ARRAY_LENGTH];
    private final double[] t = new double[ARRAY_LENGTH];
    private final double[] a = new double[ARRAY_LENGTH];
    private final double[] b = new double[ARRAY_LENGTH];
    private final double[] c = new double[ARRAY_LENGTH];
    private final double[] d = new double[ARRAY_LENGTH];

    PointSum(int maxAddendCount) {
        negated = new boolean[maxAddendCount + LANE_COUNT];
        tables = new long[negated.length][];
        offsets = new int[negated.length];
        addends = new long[negated.length * ADDEND_LENGTH];
    }

    /** Returns how many calls of {@link FieldKernel#multiply} a sum of {@code addendCount} addends takes. */
    static int countMultiplications(int addendCount) {
        return 7 * Math.ceilDiv(addendCount, LANE_COUNT) + 9 * Integer.numberOfTrailingZeros(LANE_COUNT);
    }

    /** Queues the addend at {@code offset}. */
    void add(long[] table, int offset, boolean isNegated) {
        tables[addendCount] = table;
        offsets[addendCount] = offset;
        negated[addendCount++] = isNegated;
    }

    /** Returns the canonical encoding of the sum, and starts a new one. */
    Bytes finish() {
        while (addendCount % LANE_COUNT != 0) {
            add(IDENTITY, 0, false);
        }
        gatherAddends();
        setIdentity();
        for (int first = 0; first < addendCount; first += LANE_COUNT) {
            addAddends(first);
        }
        addendCount = 0;
        for (int distance = LANE_COUNT / 2; distance > 0; distance /= 2) {
            addLanes(distance);
        }
        return CurvePoint.encode(LaneElements.read(x, 0), LaneElements.read(y, 0), LaneElements.read(z, 0));
    }

    /** Copies one word of every addend at a time. The tables are rarely in the cache, and this order overlaps the misses. */
    private void gatherAddends() {
        for (int word = 0; word < ADDEND_LENGTH; word++) {
            for (int index = 0; index < addendCount; index++) {
                addends[index * ADDEND_LENGTH + word] = tables[index][offsets[index] + word];
            }
        }
    }

    private void setIdentity() {
        Arrays.fill(x, 0);
        Arrays.fill(t, 0);
        Arrays.fill(y, 0);
        Arrays.fill(y, 0, LANE_COUNT, 1);
        System.arraycopy(y, 0, z, 0, ARRAY_LENGTH);
    }

    /** Adds one addend to each lane. An addend's halved elements stand for the formula's factors of 2. */
    private void addAddends(int first) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int offset = (first + lane) * ADDEND_LENGTH;
            int swap = negated[first + lane] ? 1 : 0;
            LaneElements.write(addends, offset + swap * WORD_COUNT, 1, a, lane);
            LaneElements.write(addends, offset + (1 - swap) * WORD_COUNT, 1, b, lane);
            LaneElements.write(addends, offset + 2 * WORD_COUNT, 1 - 2 * swap, c, lane);
        }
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
        FieldKernel.multiply(c, 0, c, D, 0, D, c);
        finishAddition(d);
    }

    private void finishAddition(double[] productZ) {
        FieldKernel.multiply(b, -1, a, productZ, -1, c, x);
        FieldKernel.multiply(b, 1, a, productZ, 1, c, y);
        FieldKernel.multiply(b, -1, a, b, 1, a, t);
        FieldKernel.multiply(productZ, -1, c, productZ, 1, c, z);
    }

    private static void swapLanes(double[] source, int distance, double[] target) {
        for (int index = 0; index < ARRAY_LENGTH; index++) {
            target[index] = source[index ^ distance];
        }
    }
}
