package org.balvane.auditlog.format.coding;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A systematic Reed-Solomon code over GF(256). With {@code k} data chunks, byte {@code j} of chunk {@code i} is the
 * value at {@code i} of the polynomial of degree below {@code k} through byte {@code j} of each data chunk. Any {@code
 * k} chunks therefore determine all others. Thread-safe.
 */
public final class ReedSolomon {
    public static final int MAX_CHUNK_COUNT = 256;

    private static final int[] INDEXES = IntStream.range(0, MAX_CHUNK_COUNT).toArray();

    private ReedSolomon() {}

    /** Returns L. Data chunk {@code i} is {@code payload[i*L, (i+1)*L)}, padded with zeros. */
    public static int getChunkLength(int payloadLength, int dataChunkCount) {
        return Math.ceilDiv(payloadLength, dataChunkCount);
    }

    /** Returns the data chunks, which are slices of {@code payload} unless padded, and then the parity chunks. */
    public static List<Bytes> encode(Bytes payload, int dataChunkCount, int chunkCount) {
        checkCounts(dataChunkCount, chunkCount);
        int chunkLength = getChunkLength(payload.length(), dataChunkCount);
        int wholeCount = chunkLength == 0 ? 0 : payload.length() / chunkLength;
        int wholeLength = wholeCount * chunkLength;
        Bytes[] chunks = new Bytes[chunkCount];
        for (int index = 0; index < chunkCount; index++) {
            chunks[index] = index < wholeCount
                    ? payload.slice(index * chunkLength, chunkLength)
                    : Bytes.wrap(new byte[chunkLength]);
        }
        if (wholeLength < payload.length()) {
            copy(payload.slice(wholeLength, payload.length() - wholeLength), chunks[wholeCount]);
        }
        computeChunks(
                Arrays.copyOf(chunks, dataChunkCount),
                dataChunkCount,
                Arrays.copyOfRange(chunks, dataChunkCount, chunkCount));
        return List.of(chunks);
    }

    /** Overwrites {@code outputs} with the chunks from {@code firstIndex} on, data or parity. All chunks have one length. */
    public static void computeChunks(Bytes[] dataChunks, int firstIndex, Bytes[] outputs) {
        int endIndex = firstIndex + outputs.length;
        checkCounts(dataChunks.length, Math.max(dataChunks.length, endIndex));
        int copiedCount = Math.clamp(dataChunks.length - firstIndex, 0, outputs.length);
        for (int row = 0; row < copiedCount; row++) {
            copy(dataChunks[firstIndex + row], outputs[row]);
        }
        interpolate(
                Arrays.copyOf(INDEXES, dataChunks.length),
                dataChunks,
                Arrays.copyOfRange(INDEXES, firstIndex + copiedCount, endIndex),
                Arrays.copyOfRange(outputs, copiedCount, outputs.length));
    }

    /**
     * Rebuilds the payload from the first {@code dataChunkCount} chunks that are present. It does not detect corrupt
     * chunks: the caller checks the payload's hash.
     *
     * @param chunks by chunk index, with null for a missing chunk
     * @throws IllegalArgumentException if too few chunks are present or one has the wrong length
     */
    public static Bytes decode(@Nullable Bytes[] chunks, int dataChunkCount, int payloadLength) {
        checkCounts(dataChunkCount, chunks.length);
        return decodeInto(chunks, dataChunkCount, payloadLength, createBuffer(payloadLength, dataChunkCount));
    }

    /** Returns an array that holds all data chunks of a payload, padding included. */
    public static byte[] createBuffer(int payloadLength, int dataChunkCount) {
        return new byte[dataChunkCount * getChunkLength(payloadLength, dataChunkCount)];
    }

    /**
     * Like {@link #decode}, but writes to {@code buffer}, from {@link #createBuffer}. A data chunk that is a slice of
     * {@code buffer} must lie at its own offset, and is not copied.
     */
    @SuppressWarnings("ReferenceEquality")
    public static Bytes decodeInto(@Nullable Bytes[] chunks, int dataChunkCount, int payloadLength, byte[] buffer) {
        checkCounts(dataChunkCount, chunks.length);
        int chunkLength = getChunkLength(payloadLength, dataChunkCount);
        int[] sourceIndexes = new int[dataChunkCount];
        Bytes[] sources = new Bytes[dataChunkCount];
        int sourceCount = 0;
        for (int index = 0; index < chunks.length && sourceCount < dataChunkCount; index++) {
            Bytes chunk = chunks[index];
            if (chunk == null) {
                continue;
            }
            if (chunk.length() != chunkLength) {
                throw new IllegalArgumentException(
                        "chunk %d has %d bytes, expected %d".formatted(index, chunk.length(), chunkLength));
            }
            sourceIndexes[sourceCount] = index;
            sources[sourceCount++] = chunk;
        }
        if (sourceCount < dataChunkCount) {
            throw new IllegalArgumentException(
                    "%d chunks are present, dataChunkCount is %d".formatted(sourceCount, dataChunkCount));
        }

        Bytes output = Bytes.wrap(buffer);
        int[] missingIndexes = new int[dataChunkCount];
        int missingCount = 0;
        for (int index = 0; index < dataChunkCount; index++) {
            if (chunks[index] == null) {
                missingIndexes[missingCount++] = index;
            }
        }
        missingIndexes = Arrays.copyOf(missingIndexes, missingCount);
        for (int source = 0; source < dataChunkCount - missingIndexes.length; source++) {
            if (sources[source].array() != buffer) {
                copy(sources[source], output.slice(sourceIndexes[source] * chunkLength, chunkLength));
            }
        }
        Bytes[] missing = new Bytes[missingIndexes.length];
        for (int row = 0; row < missingCount; row++) {
            missing[row] = output.slice(missingIndexes[row] * chunkLength, chunkLength);
        }
        interpolate(sourceIndexes, sources, missingIndexes, missing);
        return output.slice(0, payloadLength);
    }

    private static void interpolate(int[] sourceIndexes, Bytes[] sources, int[] targetIndexes, Bytes[] targets) {
        if (targets.length == 0) {
            return;
        }
        byte[][] matrix = GaloisField.buildInterpolationMatrix(sourceIndexes, targetIndexes);
        if (CodingWarmup.isComplete() && sources[0].length() >= VectorKernel.STRIPE_LENGTH) {
            VectorKernel.multiply(matrix, sources, targets);
        } else {
            ScalarKernel.multiply(matrix, sources, targets);
        }
    }

    private static void copy(Bytes source, Bytes target) {
        System.arraycopy(source.array(), source.offset(), target.array(), target.offset(), source.length());
    }

    private static void checkCounts(int dataChunkCount, int chunkCount) {
        if (dataChunkCount < 1 || dataChunkCount > chunkCount || chunkCount > MAX_CHUNK_COUNT) {
            throw new IllegalArgumentException("expected 1 <= dataChunkCount (%d) <= chunkCount (%d) <= %d"
                    .formatted(dataChunkCount, chunkCount, MAX_CHUNK_COUNT));
        }
    }
}
