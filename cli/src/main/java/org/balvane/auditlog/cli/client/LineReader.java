package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.InputStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Reads the non-empty lines of a stream as bytes. A line ends at LF, at CRLF or at the end of the stream; a UTF-8 byte
 * order mark before the first is dropped. It returns a line as soon as it is complete, so the stream may be a pipe.
 */
final class LineReader {
    private static final Bytes BYTE_ORDER_MARK = Bytes.fromUtf8("\uFEFF");
    private static final int MAX_RAW_LINE_BYTES = Limits.MAX_ENTRY_BYTES + BYTE_ORDER_MARK.length() + 1;

    private final InputStream input;
    private final String name;
    private final byte[] buffer = new byte[2 * MAX_RAW_LINE_BYTES];
    private int start;
    private int scanned;
    private int end;
    private boolean atEnd;
    private boolean terminated;
    private long lineNumber;
    private long emptyLineCount;
    private long position;

    LineReader(InputStream input, String name) {
        this.input = input;
        this.name = name;
    }

    /**
     * Returns the next line, which is valid until the next call, or null at the end.
     *
     * @throws FormatException if the line exceeds {@link Limits#MAX_ENTRY_BYTES}
     */
    @Nullable
    Bytes readLine() throws IOException {
        for (Bytes line = readRawLine(); line != null; line = readRawLine()) {
            int markLength = BYTE_ORDER_MARK.length();
            if (lineNumber == 1
                    && line.length() >= markLength
                    && line.slice(0, markLength).equals(BYTE_ORDER_MARK)) {
                line = line.slice(markLength, line.length() - markLength);
            }
            if (terminated && line.length() > 0 && buffer[line.offset() + line.length() - 1] == '\r') {
                line = line.slice(0, line.length() - 1);
            }
            if (line.length() > Limits.MAX_ENTRY_BYTES) {
                throw createLengthError(lineNumber);
            }
            if (line.length() > 0) {
                return line;
            }
            emptyLineCount++;
        }
        return null;
    }

    /** Returns the number, from 1, of the line that was read last. */
    long getLineNumber() {
        return lineNumber;
    }

    long getEmptyLineCount() {
        return emptyLineCount;
    }

    /** Returns the stream offset after the line that was read last. */
    long getPosition() {
        return position;
    }

    /** Returns whether the line that was read last ended in a newline. */
    boolean isTerminated() {
        return terminated;
    }

    private @Nullable Bytes readRawLine() throws IOException {
        while (true) {
            scanned = findNewline(scanned);
            if (scanned < end || (atEnd && start < end)) {
                Bytes line = Bytes.wrap(buffer, start, scanned - start);
                terminated = scanned < end;
                scanned += terminated ? 1 : 0;
                position += scanned - start;
                start = scanned;
                lineNumber++;
                return line;
            }
            if (atEnd) {
                return null;
            }
            fillBuffer();
        }
    }

    private int findNewline(int from) {
        int index = from;
        while (index < end && buffer[index] != '\n') {
            index++;
        }
        return index;
    }

    private void fillBuffer() throws IOException {
        if (end - start > MAX_RAW_LINE_BYTES) {
            throw createLengthError(lineNumber + 1);
        }
        if (end == buffer.length) {
            System.arraycopy(buffer, start, buffer, 0, end - start);
            end -= start;
            scanned = end;
            start = 0;
        }
        int count = input.read(buffer, end, buffer.length - end);
        atEnd = count < 0;
        end += Math.max(count, 0);
    }

    private FormatException createLengthError(long number) {
        return new FormatException(name + ": line " + number + " is longer than the limit of " + Limits.MAX_ENTRY_BYTES
                + " bytes (256 KiB)");
    }
}
