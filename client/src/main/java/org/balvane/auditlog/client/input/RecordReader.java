package org.balvane.auditlog.client.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.TextFiles;
import org.jspecify.annotations.Nullable;

/**
 * Splits an input into records in bounded memory. It removes a leading UTF-8 byte order mark and each record's LF or
 * CRLF, skips empty lines, and keeps every other byte. The input may grow after its end was reached. Not thread-safe.
 */
public final class RecordReader {
    private static final int INITIAL_BUFFER_BYTES = 16 * 1024;
    private static final int MAX_BUFFER_BYTES = 2 * Limits.MAX_ENTRY_BYTES;

    /** An input that may never end is abandoned at a record of this length. */
    private static final long MAX_SKIPPED_BYTES = 64 << 20;

    private final InputStream input;
    private final boolean isWhole;
    private final long maxSkippedBytes;
    private final @Nullable CsvScanner csv;
    private ToIntFunction<Bytes> findLastStart = _ -> 0;
    /** Why the current record was malformed before the scan of its quotes was restarted. */
    private @Nullable String problemBeforeRestart;

    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    // The buffer holds the current record from start; it is scanned up to position, and filled up to limit.
    private int start;
    private int position;
    private int limit;
    private long discardedLength;
    private long offset;
    private long line;
    private long innerNewlineCount;
    private long emptyLineCount;

    public RecordReader(InputStream input, RecordFormat format) {
        this(input, format, 0, 1, MAX_SKIPPED_BYTES);
    }

    /** Continues a finite input at an earlier {@link #getOffset} and {@link #getLine}, where it is positioned. */
    public RecordReader(InputStream input, RecordFormat format, long offset, long line) {
        this(input, format, offset, line, Long.MAX_VALUE);
    }

    private RecordReader(InputStream input, RecordFormat format, long offset, long line, long maxSkippedBytes) {
        this.input = input;
        this.isWhole = format == RecordFormat.WHOLE;
        this.maxSkippedBytes = maxSkippedBytes;
        this.csv = format == RecordFormat.CSV ? new CsvScanner() : null;
        this.offset = offset;
        this.line = line;
    }

    /**
     * Makes a malformed CSV record end where the last record that starts inside it does.
     *
     * @param findLastStart returns the index of that start in the record's bytes so far, or 0 if there is none
     */
    public RecordReader setStartFinder(ToIntFunction<Bytes> findLastStart) {
        this.findLastStart = findLastStart;
        return this;
    }

    /** Returns the position after the last record or empty line that was consumed. */
    public long getOffset() {
        return offset;
    }

    public long getEmptyLineCount() {
        return emptyLineCount;
    }

    public long getLine() {
        return line;
    }

    /** Returns the next record, or null at the end of the input. The last record needs no newline. */
    public @Nullable InputRecord readNext() throws IOException {
        InputRecord record = readTerminated();
        return record != null || start == limit ? record : takeRecord(0);
    }

    /** Returns the next record that ends in a newline, or null if the input has none yet. */
    public @Nullable InputRecord readTerminated() throws IOException {
        while (position < limit || fillBuffer()) {
            int newline = isWhole ? limit : position;
            while (newline < limit && buffer[newline] != '\n') {
                newline++;
            }
            if (csv != null) {
                csv.scan(buffer, position, newline);
            }
            position = newline;
            if (newline == limit) {
                continue;
            }
            position++;
            if (csv != null && csv.isMalformed() && discardedLength == 0) {
                int lastStart = findLastStart.applyAsInt(Bytes.wrap(buffer, start, newline - start));
                if (lastStart > 0) {
                    problemBeforeRestart = csv.finishRecord();
                    csv.scan(buffer, start + lastStart, newline);
                }
            }
            if (csv != null && csv.isInsideQuotes()) {
                innerNewlineCount++;
                continue;
            }
            InputRecord record = takeRecord(1);
            if (record != null) {
                return record;
            }
        }
        return null;
    }

    /** Consumes the bytes up to {@code position}, and returns null for an empty line. */
    private @Nullable InputRecord takeRecord(int newlineLength) {
        int end = position - newlineLength;
        if (newlineLength > 0 && end > start && buffer[end - 1] == '\r') {
            end--;
        }
        long length = discardedLength + end - start;
        String problem = csv == null ? null : csv.finishRecord();
        if (problem == null) {
            problem = problemBeforeRestart;
        }
        problemBeforeRestart = null;
        if (!isWhole && offset == 0 && discardedLength == 0) {
            problem = UnsplittableInputs.findProblem(Bytes.wrap(buffer, start, limit - start))
                    .orElse(problem);
        }
        InputRecord record = null;
        if (length > Limits.MAX_ENTRY_BYTES) {
            record = new InputRecord(line, offset, length, null, describeOversize(length));
        } else if (length > 0) {
            record = new InputRecord(line, offset, length, Bytes.wrap(Arrays.copyOfRange(buffer, start, end)), problem);
        } else {
            emptyLineCount++;
        }
        offset += discardedLength + position - start;
        line += innerNewlineCount + newlineLength;
        start = position;
        discardedLength = 0;
        innerNewlineCount = 0;
        return record;
    }

    public static String describeOversize(long length) {
        return describeOversize(Long.toString(length));
    }

    private static String describeOversize(String length) {
        return "the record has " + length + " bytes; the limit of an entry is " + Limits.MAX_ENTRY_BYTES
                + " bytes (256 KiB)";
    }

    /** Reads until there is a byte to scan, and returns false if the input ends first. */
    private boolean fillBuffer() throws IOException {
        if (limit - start == MAX_BUFFER_BYTES) {
            // The last byte stays, because it may be the CR of a CRLF.
            discardedLength += MAX_BUFFER_BYTES - 1;
            start = limit - 1;
            if (discardedLength > maxSkippedBytes) {
                throw new FormatException("line " + line + ": " + describeOversize("over " + maxSkippedBytes));
            }
        }
        if (limit == buffer.length) {
            byte[] target = start == 0 ? new byte[2 * buffer.length] : buffer;
            System.arraycopy(buffer, start, target, 0, limit - start);
            buffer = target;
            limit -= start;
            position = limit;
            start = 0;
        }
        int count = input.read(buffer, limit, buffer.length - limit);
        if (count < 0) {
            return false;
        }
        limit += count;
        if (!isWhole
                && offset == 0
                && discardedLength == 0
                && Bytes.wrap(buffer, 0, limit).startsWith(TextFiles.BYTE_ORDER_MARK)) {
            start = position = TextFiles.BYTE_ORDER_MARK.length();
            offset = start;
            if (csv != null) {
                var _ = csv.finishRecord();
            }
        }
        return position < limit || fillBuffer();
    }
}
