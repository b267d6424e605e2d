package org.balvane.auditlog.format.coding;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;
import org.balvane.auditlog.format.Bytes;

/**
 * Multiplies a matrix by chunks with one in-register table lookup per nibble. Each pass keeps four output rows of two
 * vectors in registers. It is fast only once C2 has compiled it; see {@link CodingWarmup}.
 */
final class VectorKernel {
    private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = SPECIES.length();

    /** The bytes per chunk that one pass covers, and therefore the minimum chunk length. */
    static final int STRIPE_LENGTH = 2 * LANE_COUNT;

    /** The bytes per chunk that all rows process before moving on, so that the inputs stay in the cache. */
    private static final int BLOCK_LENGTH = 1024;

    /** Up to this many rows, as for the parity of a datagram batch, are computed one by one and without gathering. */
    static final int MAX_SINGLE_ROW_COUNT = 2;

    /** Per coefficient, a vector of its products with each low nibble, then one with each high nibble. */
    private static final byte[] TABLES = new byte[256 * STRIPE_LENGTH];

    static {
        for (int coefficient = 0; coefficient < 256; coefficient++) {
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                int index = coefficient * STRIPE_LENGTH + lane;
                TABLES[index] = (byte) GaloisField.multiply(coefficient, lane & 15);
                TABLES[index + LANE_COUNT] = (byte) GaloisField.multiply(coefficient, (lane & 15) << 4);
            }
        }
    }

    /** The gathered inputs. For a batch of datagrams they are as long as the batch, which is coded once per peer. */
    private static final ThreadLocal<byte[]> BLOCK = ThreadLocal.withInitial(() -> new byte[0]);

    private VectorKernel() {}

    /** Has the contract of {@link ScalarKernel#multiply}, for chunks of at least {@link #STRIPE_LENGTH} bytes. */
    static void multiply(byte[][] matrix, Bytes[] inputs, Bytes[] outputs) {
        int length = outputs[0].length();
        if (outputs.length <= MAX_SINGLE_ROW_COUNT) {
            for (int row = 0; row < outputs.length; row++) {
                for (int position = 0; position < length; position += STRIPE_LENGTH) {
                    multiplyRowStripe(matrix[row], inputs, outputs[row], Math.min(position, length - STRIPE_LENGTH));
                }
            }
            return;
        }
        int lastRow = outputs.length - 1;
        int blockLength = Math.min(length, BLOCK_LENGTH);
        byte[] block = BLOCK.get();
        if (block.length < inputs.length * blockLength) {
            block = new byte[inputs.length * BLOCK_LENGTH];
            BLOCK.set(block);
        }
        for (int next = 0; next < length; next += blockLength) {
            int start = Math.min(next, length - blockLength);
            // Received chunks are rarely in the cache, and the prefetcher cannot follow dozens of interleaved streams.
            for (int column = 0; column < inputs.length; column++) {
                System.arraycopy(
                        inputs[column].array(),
                        inputs[column].offset() + start,
                        block,
                        column * blockLength,
                        blockLength);
            }
            for (int row = 0; row <= lastRow; row += 4) {
                // Outputs are overwritten, so the last pass may repeat a row and the last stripe may overlap.
                int row1 = Math.min(row + 1, lastRow);
                int row2 = Math.min(row + 2, lastRow);
                int row3 = Math.min(row + 3, lastRow);
                for (int position = 0; position < blockLength; position += STRIPE_LENGTH) {
                    int offset = Math.min(position, blockLength - STRIPE_LENGTH);
                    multiplyStripe(
                            matrix,
                            block,
                            inputs.length,
                            blockLength,
                            offset,
                            outputs,
                            row,
                            row1,
                            row2,
                            row3,
                            start + offset);
                }
            }
        }
    }

    private static void multiplyRowStripe(byte[] coefficients, Bytes[] inputs, Bytes output, int offset) {
        ByteVector leftSum = ByteVector.zero(SPECIES);
        ByteVector rightSum = leftSum;
        for (int column = 0; column < inputs.length; column++) {
            Bytes input = inputs[column];
            ByteVector left = ByteVector.fromArray(SPECIES, input.array(), input.offset() + offset);
            ByteVector right = ByteVector.fromArray(SPECIES, input.array(), input.offset() + offset + LANE_COUNT);
            int table = (coefficients[column] & 0xff) * STRIPE_LENGTH;
            ByteVector low = ByteVector.fromArray(SPECIES, TABLES, table);
            ByteVector high = ByteVector.fromArray(SPECIES, TABLES, table + LANE_COUNT);
            leftSum = leftSum.lanewise(XOR, left.selectFrom(low))
                    .lanewise(XOR, left.lanewise(LSHR, 4).selectFrom(high));
            rightSum = rightSum.lanewise(XOR, right.selectFrom(low))
                    .lanewise(XOR, right.lanewise(LSHR, 4).selectFrom(high));
        }
        leftSum.intoArray(output.array(), output.offset() + offset);
        rightSum.intoArray(output.array(), output.offset() + offset + LANE_COUNT);
    }

    // No helper method takes or returns a vector: one that C2 does not inline would box it on the heap.
    private static void multiplyStripe(
            byte[][] matrix,
            byte[] block,
            int columnCount,
            int blockLength,
            int blockOffset,
            Bytes[] outputs,
            int row0,
            int row1,
            int row2,
            int row3,
            int offset) {
        byte[] coefficients0 = matrix[row0];
        byte[] coefficients1 = matrix[row1];
        byte[] coefficients2 = matrix[row2];
        byte[] coefficients3 = matrix[row3];
        ByteVector zero = ByteVector.zero(SPECIES);
        ByteVector left0 = zero, left1 = zero, left2 = zero, left3 = zero;
        ByteVector right0 = zero, right1 = zero, right2 = zero, right3 = zero;
        for (int column = 0; column < columnCount; column++) {
            ByteVector left = ByteVector.fromArray(SPECIES, block, column * blockLength + blockOffset);
            ByteVector right = ByteVector.fromArray(SPECIES, block, column * blockLength + blockOffset + LANE_COUNT);
            // The tables repeat every 16 lanes and selectFrom wraps its indexes, so the nibbles need no mask.
            ByteVector leftHigh = left.lanewise(LSHR, 4);
            ByteVector rightHigh = right.lanewise(LSHR, 4);

            int table = (coefficients0[column] & 0xff) * STRIPE_LENGTH;
            ByteVector low = ByteVector.fromArray(SPECIES, TABLES, table);
            ByteVector high = ByteVector.fromArray(SPECIES, TABLES, table + LANE_COUNT);
            left0 = left0.lanewise(XOR, left.selectFrom(low)).lanewise(XOR, leftHigh.selectFrom(high));
            right0 = right0.lanewise(XOR, right.selectFrom(low)).lanewise(XOR, rightHigh.selectFrom(high));

            table = (coefficients1[column] & 0xff) * STRIPE_LENGTH;
            low = ByteVector.fromArray(SPECIES, TABLES, table);
            high = ByteVector.fromArray(SPECIES, TABLES, table + LANE_COUNT);
            left1 = left1.lanewise(XOR, left.selectFrom(low)).lanewise(XOR, leftHigh.selectFrom(high));
            right1 = right1.lanewise(XOR, right.selectFrom(low)).lanewise(XOR, rightHigh.selectFrom(high));

            table = (coefficients2[column] & 0xff) * STRIPE_LENGTH;
            low = ByteVector.fromArray(SPECIES, TABLES, table);
            high = ByteVector.fromArray(SPECIES, TABLES, table + LANE_COUNT);
            left2 = left2.lanewise(XOR, left.selectFrom(low)).lanewise(XOR, leftHigh.selectFrom(high));
            right2 = right2.lanewise(XOR, right.selectFrom(low)).lanewise(XOR, rightHigh.selectFrom(high));

            table = (coefficients3[column] & 0xff) * STRIPE_LENGTH;
            low = ByteVector.fromArray(SPECIES, TABLES, table);
            high = ByteVector.fromArray(SPECIES, TABLES, table + LANE_COUNT);
            left3 = left3.lanewise(XOR, left.selectFrom(low)).lanewise(XOR, leftHigh.selectFrom(high));
            right3 = right3.lanewise(XOR, right.selectFrom(low)).lanewise(XOR, rightHigh.selectFrom(high));
        }
        left0.intoArray(outputs[row0].array(), outputs[row0].offset() + offset);
        right0.intoArray(outputs[row0].array(), outputs[row0].offset() + offset + LANE_COUNT);
        left1.intoArray(outputs[row1].array(), outputs[row1].offset() + offset);
        right1.intoArray(outputs[row1].array(), outputs[row1].offset() + offset + LANE_COUNT);
        left2.intoArray(outputs[row2].array(), outputs[row2].offset() + offset);
        right2.intoArray(outputs[row2].array(), outputs[row2].offset() + offset + LANE_COUNT);
        left3.intoArray(outputs[row3].array(), outputs[row3].offset() + offset);
        right3.intoArray(outputs[row3].array(), outputs[row3].offset() + offset + LANE_COUNT);
    }
}
