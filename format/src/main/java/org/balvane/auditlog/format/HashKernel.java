package org.balvane.auditlog.format;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The compression function of SHA-256 (FIPS 180-4, section 6.2.2) on one block in each of 16 vector lanes. Word {@code t}
 * of lane {@code i} is at index {@code t * LANE_COUNT + i}. It is fast only with 512-bit vectors, once C2 has compiled it.
 */
final class HashKernel {
    static final int LANE_COUNT = 16;
    static final int BLOCK_BYTES = 64;
    static final int ROUND_COUNT = 64;
    static final int[] INITIAL_STATE = computeRootFractions(8, 2);

    private static final int[] ROUND_CONSTANTS = computeRootFractions(ROUND_COUNT, 3);
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_512;
    private static final int MATRIX_LENGTH = LANE_COUNT * LANE_COUNT;

    /** Selects from two vectors the interleaving of their first halves. */
    private static final int[] INTERLEAVING = IntStream.range(0, LANE_COUNT)
            .map(lane -> lane / 2 + lane % 2 * LANE_COUNT)
            .toArray();

    private HashKernel() {}

    /** Blocks until the kernel is compiled. Returns false if it will never be fast. */
    static boolean runUntilCompiled() {
        int[] state = new int[INITIAL_STATE.length * LANE_COUNT];
        int[] offsets = new int[LANE_COUNT];
        int[] words = new int[ROUND_COUNT * LANE_COUNT];
        byte[][] arrays = new byte[LANE_COUNT][BLOCK_BYTES];
        // Without vector instructions the kernel takes a hundred times as long as the scalar code for its 16 blocks.
        Bytes scalarInput = Bytes.wrap(new byte[4 * LANE_COUNT * BLOCK_BYTES]);
        Runnable compression = () -> compressLanes(state, arrays, offsets, words);
        return IntVector.SPECIES_PREFERRED.length() >= LANE_COUNT
                && VectorWarmup.runUntilCompiled(() -> Hash.compute(scalarInput), compression, () -> {
                    for (int count = 0; count < 10; count++) {
                        compression.run();
                    }
                });
    }

    /**
     * Updates {@code state} with the block at {@code offsets[lane]} in {@code arrays[lane]} of each lane.
     *
     * @param words scratch space of {@code ROUND_COUNT * LANE_COUNT} elements
     */
    static void compressLanes(int[] state, byte[][] arrays, int[] offsets, int[] words) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            ByteVector.fromArray(ByteVector.SPECIES_512, arrays[lane], offsets[lane])
                    .reinterpretAsInts()
                    .lanewise(REVERSE_BYTES)
                    .intoArray(words, lane * LANE_COUNT);
        }
        // Four perfect shuffles transpose a matrix of 16 rows. They alternate between two parts of words.
        for (int pass = 0; pass < 4; pass++) {
            shuffleLanes(words, pass % 2 * MATRIX_LENGTH, (pass + 1) % 2 * MATRIX_LENGTH);
        }
        mixLanes(state, words);
    }

    private static void shuffleLanes(int[] words, int source, int target) {
        IntVector low = IntVector.fromArray(SPECIES, INTERLEAVING, 0);
        IntVector high = low.add(LANE_COUNT / 2);
        for (int row = 0; row < MATRIX_LENGTH / 2; row += LANE_COUNT) {
            IntVector first = IntVector.fromArray(SPECIES, words, source + row);
            IntVector second = IntVector.fromArray(SPECIES, words, source + row + MATRIX_LENGTH / 2);
            low.selectFrom(first, second).intoArray(words, target + 2 * row);
            high.selectFrom(first, second).intoArray(words, target + 2 * row + LANE_COUNT);
        }
    }

    private static void mixLanes(int[] state, int[] words) {
        IntVector a = IntVector.fromArray(SPECIES, state, 0);
        IntVector b = IntVector.fromArray(SPECIES, state, LANE_COUNT);
        IntVector c = IntVector.fromArray(SPECIES, state, 2 * LANE_COUNT);
        IntVector d = IntVector.fromArray(SPECIES, state, 3 * LANE_COUNT);
        IntVector e = IntVector.fromArray(SPECIES, state, 4 * LANE_COUNT);
        IntVector f = IntVector.fromArray(SPECIES, state, 5 * LANE_COUNT);
        IntVector g = IntVector.fromArray(SPECIES, state, 6 * LANE_COUNT);
        IntVector h = IntVector.fromArray(SPECIES, state, 7 * LANE_COUNT);
        for (int round = 0; round < ROUND_COUNT; round++) {
            // The message schedule and the rounds are each one chain of dependent instructions, so they overlap in one
            // loop.
            int index = MATRIX_LENGTH + round * LANE_COUNT;
            if (index < ROUND_COUNT * LANE_COUNT) {
                IntVector early = IntVector.fromArray(SPECIES, words, index - 15 * LANE_COUNT);
                IntVector late = IntVector.fromArray(SPECIES, words, index - 2 * LANE_COUNT);
                early.lanewise(ROR, 7)
                        .lanewise(XOR, early.lanewise(ROR, 18))
                        .lanewise(XOR, early.lanewise(LSHR, 3))
                        .add(IntVector.fromArray(SPECIES, words, index - 16 * LANE_COUNT))
                        .add(IntVector.fromArray(SPECIES, words, index - 7 * LANE_COUNT))
                        .add(late.lanewise(ROR, 17)
                                .lanewise(XOR, late.lanewise(ROR, 19))
                                .lanewise(XOR, late.lanewise(LSHR, 10)))
                        .intoArray(words, index);
            }
            IntVector t1 = IntVector.fromArray(SPECIES, words, round * LANE_COUNT)
                    .add(ROUND_CONSTANTS[round])
                    .add(h)
                    .add(g.lanewise(XOR, e.lanewise(AND, f.lanewise(XOR, g))))
                    .add(e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25)));
            IntVector t2 = a.lanewise(ROR, 2)
                    .lanewise(XOR, a.lanewise(ROR, 13))
                    .lanewise(XOR, a.lanewise(ROR, 22))
                    .add(a.lanewise(AND, b).lanewise(XOR, c.lanewise(AND, a.lanewise(XOR, b))));
            h = g;
            g = f;
            f = e;
            e = d.add(t1);
            d = c;
            c = b;
            b = a;
            a = t1.add(t2);
        }
        IntVector.fromArray(SPECIES, state, 0).add(a).intoArray(state, 0);
        IntVector.fromArray(SPECIES, state, LANE_COUNT).add(b).intoArray(state, LANE_COUNT);
        IntVector.fromArray(SPECIES, state, 2 * LANE_COUNT).add(c).intoArray(state, 2 * LANE_COUNT);
        IntVector.fromArray(SPECIES, state, 3 * LANE_COUNT).add(d).intoArray(state, 3 * LANE_COUNT);
        IntVector.fromArray(SPECIES, state, 4 * LANE_COUNT).add(e).intoArray(state, 4 * LANE_COUNT);
        IntVector.fromArray(SPECIES, state, 5 * LANE_COUNT).add(f).intoArray(state, 5 * LANE_COUNT);
        IntVector.fromArray(SPECIES, state, 6 * LANE_COUNT).add(g).intoArray(state, 6 * LANE_COUNT);
        IntVector.fromArray(SPECIES, state, 7 * LANE_COUNT).add(h).intoArray(state, 7 * LANE_COUNT);
    }

    /** Returns the first 32 fractional bits of the root of {@code degree} of each of the first {@code primeCount} primes. */
    private static int[] computeRootFractions(int primeCount, int degree) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(number -> IntStream.range(2, number).allMatch(divisor -> number % divisor != 0))
                .limit(primeCount)
                .map(prime -> (int) (long) Math.scalb(StrictMath.pow(prime, 1.0 / degree), 32))
                .toArray();
    }
}
