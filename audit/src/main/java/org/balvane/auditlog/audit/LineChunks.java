package org.balvane.auditlog.audit;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;

/** Splits a stream into chunks of whole lines. */
final class LineChunks {
    /** Also the limit on one line. */
    static final int CHUNK_BYTES = 1024 * 1024;

    private final InputStream input;
    private Bytes remainder = Bytes.EMPTY;

    private LineChunks(InputStream input) {
        this.input = input;
    }

    /** A longer line than {@link #CHUNK_BYTES} is split, and so fails to parse. */
    static Stream<Bytes> stream(InputStream input) {
        return Stream.generate(new LineChunks(input)::readChunk).takeWhile(chunk -> chunk.length() > 0);
    }

    private Bytes readChunk() {
        byte[] buffer = new byte[CHUNK_BYTES];
        int length = remainder.length();
        System.arraycopy(remainder.array(), remainder.offset(), buffer, 0, length);
        try {
            length += input.readNBytes(buffer, length, CHUNK_BYTES - length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int end = length;
        while (length == CHUNK_BYTES && end > 0 && buffer[end - 1] != '\n') {
            end--;
        }
        end = end == 0 ? length : end;
        remainder = Bytes.wrap(buffer, end, length - end);
        return Bytes.wrap(buffer, 0, end);
    }
}
