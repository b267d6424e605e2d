package org.balvane.auditlog.format.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.Bytes;

class ReedSolomonTest {
    @Property(tries = 200)
    void anyDataChunkCountOfChunksRebuildsThePayload(
            @ForAll @IntRange(max = 100_000) int length,
            @ForAll @IntRange(min = 1, max = 50) int dataChunkCount,
            @ForAll @IntRange(max = 49) int parityCount,
            @ForAll long seed) {
        Random random = new Random(seed);
        Bytes payload = createSlice(random, length);
        Bytes[] chunks = ReedSolomon.encode(payload, dataChunkCount, dataChunkCount + parityCount)
                .toArray(Bytes[]::new);
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, chunks.length).boxed().toList());
        Collections.shuffle(indexes, random);
        indexes.subList(0, parityCount).forEach(index -> chunks[index] = null);

        assertThat(ReedSolomon.decode(chunks, dataChunkCount, length)).isEqualTo(payload);

        byte[] buffer = ReedSolomon.createBuffer(length, dataChunkCount);
        for (int index = 0; index < dataChunkCount; index++) {
            if (chunks[index] != null && random.nextBoolean()) {
                int chunkLength = chunks[index].length();
                chunks[index].asByteBuffer().get(buffer, index * chunkLength, chunkLength);
                chunks[index] = Bytes.wrap(buffer, index * chunkLength, chunkLength);
            }
        }
        assertThat(ReedSolomon.decodeInto(chunks, dataChunkCount, length, buffer))
                .isEqualTo(payload);
    }

    @Property(tries = 50)
    void chunksAreTheValuesOfOnePolynomial(
            @ForAll @IntRange(min = 1, max = 300) int chunkLength,
            @ForAll @IntRange(min = 1, max = 30) int dataChunkCount,
            @ForAll long seed) {
        Bytes[] coefficients = createChunks(new Random(seed), dataChunkCount, chunkLength);
        byte[] values = new byte[44 * chunkLength];
        for (int index = 0; index < values.length; index++) {
            for (Bytes coefficient : coefficients) {
                int product = multiplyBitwise(values[index] & 0xff, index / chunkLength);
                values[index] = (byte) (product ^ getByte(coefficient, index % chunkLength));
            }
        }
        List<Bytes> expected = IntStream.range(0, 44)
                .mapToObj(index -> Bytes.wrap(values, index * chunkLength, chunkLength))
                .toList();

        assertThat(ReedSolomon.encode(Bytes.wrap(values, 0, dataChunkCount * chunkLength), dataChunkCount, 44))
                .isEqualTo(expected);
    }

    @Property(tries = 100)
    void bothKernelsMatchBitwiseMultiplication(
            @ForAll @IntRange(max = 9000) int extraLength,
            @ForAll @IntRange(min = 1, max = 9) int rowCount,
            @ForAll @IntRange(min = 1, max = 9) int columnCount,
            @ForAll long seed) {
        Random random = new Random(seed);
        int length = VectorKernel.STRIPE_LENGTH + extraLength;
        Bytes[] inputs = createChunks(random, columnCount, length);
        byte[][] matrix = new byte[rowCount][columnCount];
        Bytes[] expected = new Bytes[rowCount];
        for (int row = 0; row < rowCount; row++) {
            random.nextBytes(matrix[row]);
            byte[] sum = new byte[length];
            for (int column = 0; column < columnCount; column++) {
                for (int index = 0; index < length; index++) {
                    sum[index] ^= (byte) multiplyBitwise(matrix[row][column] & 0xff, getByte(inputs[column], index));
                }
            }
            expected[row] = Bytes.wrap(sum);
        }
        Bytes[] vectorOutputs = createChunks(random, rowCount, length);
        Bytes[] scalarOutputs = createChunks(random, rowCount, length);

        VectorKernel.multiply(matrix, inputs, vectorOutputs);
        ScalarKernel.multiply(matrix, inputs, scalarOutputs);

        assertThat(vectorOutputs).isEqualTo(expected);
        assertThat(scalarOutputs).isEqualTo(expected);
    }

    @Example
    void dataChunksArePaddedWithZeros() {
        assertThat(ReedSolomon.encode(Bytes.fromUtf8("abcde"), 4, 6).subList(0, 4))
                .extracting(Bytes::toHex)
                .containsExactly("6162", "6364", "6500", "0000");
    }

    @Example
    void rejectsInvalidArguments() {
        Bytes chunk = Bytes.fromUtf8("ab");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReedSolomon.decode(new Bytes[] {null, chunk, null}, 2, 4))
                .withMessageContaining("1 chunks are present");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReedSolomon.decode(new Bytes[] {chunk, chunk, null}, 2, 6))
                .withMessageContaining("has 2 bytes, expected 3");
        assertThatIllegalArgumentException().isThrownBy(() -> ReedSolomon.encode(chunk, 3, 2));
    }

    private static int multiplyBitwise(int left, int right) {
        int product = 0;
        for (int bit = 7; bit >= 0; bit--) {
            product = (product << 1) ^ ((product >> 7) * 0x11d) ^ (((right >> bit) & 1) * left);
        }
        return product;
    }

    private static int getByte(Bytes bytes, int index) {
        return bytes.array()[bytes.offset() + index] & 0xff;
    }

    private static Bytes[] createChunks(Random random, int count, int length) {
        Bytes[] chunks = new Bytes[count];
        Arrays.setAll(chunks, _ -> createSlice(random, length));
        return chunks;
    }

    private static Bytes createSlice(Random random, int length) {
        byte[] array = new byte[length + 20];
        random.nextBytes(array);
        return Bytes.wrap(array, random.nextInt(20), length);
    }
}
