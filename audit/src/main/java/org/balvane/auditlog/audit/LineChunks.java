package org.balvane.auditlog.audit;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.TextFiles;

/** Splits a file of receipts or disclosures into chunks of whole lines, which end in LF, CRLF or CR. */
public final class LineChunks {
    /** Also the limit on one line of receipts. */
    public static final int CHUNK_BYTES = 1024 * 1024;

    private final InputStream input;
    private final int chunkBytes;
    private Bytes remainder = Bytes.EMPTY;

    private LineChunks(InputStream input, int chunkBytes) {
        this.input = input;
        this.chunkBytes = chunkBytes;
    }

    /**
     * A longer line than {@code chunkBytes} is split, and so fails to parse.
     *
     * @throws FormatException if {@code input}, the content of {@code file}, is a JSON array
     */
    public static Stream<Bytes> stream(InputStream input, Path file, int chunkBytes) {
        LineChunks chunks = new LineChunks(input, chunkBytes);
        Bytes first = chunks.readChunk();
        if (stripLine(first).startsWith(Bytes.fromUtf8("["))) {
            throw new FormatException(
                    file + " is a JSON array; expected one object on each line. Convert it with jq -c '.[]'");
        }
        return Stream.iterate(first, chunk -> chunk.length() > 0, _ -> chunks.readChunk());
    }

    /** Returns each line of {@code chunk}, which is empty if it is blank. An object that its first line does not close is the last element. */
    public static List<Bytes> splitLines(Bytes chunk) {
        // One byte is one character in this charset, and String.indexOf is vectorized. The replacements keep every
        // offset.
        String text = new String(chunk.array(), chunk.offset(), chunk.length(), StandardCharsets.ISO_8859_1)
                .replace("\r\n", " \n")
                .replace('\r', '\n');
        List<Bytes> lines = new ArrayList<>();
        boolean isFirst = true;
        for (int start = 0; start < text.length(); ) {
            int newline = text.indexOf('\n', start);
            int end = newline < 0 ? text.length() : newline;
            Bytes line = stripLine(chunk.slice(start, end - start));
            if (isFirst && line.length() > 0) {
                isFirst = false;
                if (line.array()[line.offset() + line.length() - 1] != '}') {
                    end = text.length();
                    line = stripLine(chunk.slice(start, end - start));
                }
            }
            lines.add(line);
            start = end + 1;
        }
        return lines;
    }

    /** Removes a byte order mark, which concatenated files have on any line, and JSON's white space. */
    private static Bytes stripLine(Bytes line) {
        int start = line.startsWith(TextFiles.BYTE_ORDER_MARK) ? TextFiles.BYTE_ORDER_MARK.length() : 0;
        int end = line.length();
        while (start < end && isWhitespace(line.array()[line.offset() + start])) {
            start++;
        }
        while (start < end && isWhitespace(line.array()[line.offset() + end - 1])) {
            end--;
        }
        return line.slice(start, end - start);
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\n' || value == '\r';
    }

    private Bytes readChunk() {
        byte[] buffer = new byte[chunkBytes];
        int length = remainder.length();
        System.arraycopy(remainder.array(), remainder.offset(), buffer, 0, length);
        try {
            length += input.readNBytes(buffer, length, chunkBytes - length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int end = length;
        // A CR in the last byte may be the first half of a CRLF.
        while (length == chunkBytes
                && end > 0
                && buffer[end - 1] != '\n'
                && (buffer[end - 1] != '\r' || end == length)) {
            end--;
        }
        end = end == 0 ? length : end;
        remainder = Bytes.wrap(buffer, end, length - end);
        return Bytes.wrap(buffer, 0, end);
    }
}
