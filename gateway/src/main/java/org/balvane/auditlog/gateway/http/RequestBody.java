package org.balvane.auditlog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/** A growing request body, within the size limit and the memory budget. */
final class RequestBody {
    static final int MAX_BYTES = 16 << 20;
    /** The body, its records and their sealed forms are alive together. */
    private static final int COPY_COUNT = 3;

    // A typical value, for the estimate of a request's memory.
    private static final int RECORD_BYTES = 128;

    private final MemoryBudget.Reservation reservation;
    private byte[] array = new byte[0];
    private int length;
    private int firstCapacity;
    private int maxCapacity = MAX_BYTES;
    private @Nullable Bytes decompressed;

    RequestBody(MemoryBudget.Reservation reservation) {
        this.reservation = reservation;
    }

    /** A body of {@code expectedLength} bytes gets its array in one step, unless it is long. */
    void expectLength(long expectedLength) {
        firstCapacity = (int) Math.min(expectedLength, Limits.MAX_ENTRY_BYTES / 4);
        maxCapacity = expectedLength > 0 ? (int) Math.min(expectedLength, MAX_BYTES) : MAX_BYTES;
    }

    /**
     * Estimates what a body of {@code length} bytes needs together with its entries. A compressed one waits for the rest once it has
     * arrived, so that a slow upload holds memory only in proportion to its length.
     */
    static long estimateMemoryBytes(long length) {
        long entryCount = Math.min(length / RECORD_BYTES, Batch.MAX_ENTRY_COUNT);
        return COPY_COUNT * length + entryCount * BatchBuilder.ENTRY_OVERHEAD_BYTES;
    }

    int getLength() {
        return length;
    }

    static void checkLength(long length) {
        if (length > MAX_BYTES) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the body has at least " + length + " bytes; the limit is " + MAX_BYTES
                            + " bytes for a request and " + Limits.MAX_ENTRY_BYTES + " for an entry");
        }
    }

    void append(ByteBuf content) {
        int count = content.readableBytes();
        ensureCapacity(length + count);
        content.readBytes(array, length, count);
        length += count;
    }

    Bytes toBytes() {
        return Bytes.wrap(array, 0, length);
    }

    void clear() {
        array = new byte[0];
        length = 0;
        decompressed = null;
    }

    Bytes decompressGzip() {
        if (decompressed != null) {
            return decompressed;
        }
        RequestBody result = new RequestBody(reservation);
        // The JDK's GZIPInputStream takes a damaged or foreign header after the first member for the end of the input.
        try (InputStream input = GzipCompressorInputStream.builder()
                .setInputStream(new ByteArrayInputStream(array, 0, length))
                .setDecompressConcatenated(true)
                .get()) {
            for (byte[] part = input.readNBytes(64 * 1024); part.length > 0; part = input.readNBytes(64 * 1024)) {
                result.append(Unpooled.wrappedBuffer(part));
            }
        } catch (IOException e) {
            throw new HttpError(HttpResponseStatus.BAD_REQUEST, "the body is not valid gzip: " + e);
        }
        decompressed = result.toBytes();
        return decompressed;
    }

    private void ensureCapacity(int needed) {
        checkLength(needed);
        if (needed > array.length) {
            int capacity =
                    Math.clamp(Math.max(firstCapacity, 2L * array.length), needed, Math.max(needed, maxCapacity));
            reservation.add((long) COPY_COUNT * (capacity - array.length));
            array = Arrays.copyOf(array, capacity);
        }
    }
}
