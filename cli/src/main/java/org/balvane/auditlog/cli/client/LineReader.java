package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.InputStream;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Reads the records of a named input, and fails at the first that is too large or malformed. */
public final class LineReader {
    private final RecordReader records;
    private final String name;
    private final RecordFormat format;
    private @Nullable InputRecord last;
    private long carriageReturnLineCount;

    /** {@code name} names the input in error messages. */
    public LineReader(InputStream input, String name) {
        this(input, name, RecordFormat.LINES);
    }

    public LineReader(InputStream input, String name, RecordFormat format) {
        this.records = new RecordReader(input, format);
        this.name = name;
        this.format = format;
    }

    /** Returns the next non-empty record, or null at the end. A {@link FormatException} names the line and the cause. */
    public @Nullable Bytes readLine() throws IOException {
        try {
            InputRecord record = records.readNext();
            if (record == null) {
                return null;
            }
            last = record;
            if (format == RecordFormat.LINES) {
                checkLineEnds(record);
            }
            return record.requireData();
        } catch (FormatException e) {
            throw new FormatException(name + ": " + e.getMessage(), e);
        }
    }

    /** Returns the line, from 1, on which the record that was read last starts. */
    public long getLineNumber() {
        return last == null ? 0 : last.line();
    }

    /** Returns how many lines hold a carriage return that does not end them. */
    public long getCarriageReturnLineCount() {
        return carriageReturnLineCount;
    }

    public long getEmptyLineCount() {
        return records.getEmptyLineCount();
    }

    /** Returns the stream offset after the record that was read last. */
    public long getPosition() {
        return records.getOffset();
    }

    /** Returns whether the record that was read last ended in a newline. */
    public boolean isTerminated() {
        return last != null && last.offset() + last.length() < getPosition();
    }

    /** Where LF ends the lines, a CR is data, as in an HL7 v2 message. In an input with no LF, it is ambiguous. */
    private void checkLineEnds(InputRecord record) {
        Bytes data = record.data();
        boolean lacksLineFeed = record.line() == 1 && !isTerminated();
        if (data == null && lacksLineFeed) {
            throw new FormatException(
                    "line 1: " + record.problem() + ". The input has no line feed; expected LF or CRLF line ends");
        }
        if (record.problem() == null && record.hasInnerCarriageReturn()) {
            if (lacksLineFeed) {
                throw new FormatException(
                        "line 1: the input has carriage returns but no line feed; expected LF or CRLF line ends. "
                                + "Convert it with tr '\\r' '\\n', or append it as one entry with --format whole");
            }
            carriageReturnLineCount++;
        }
    }
}
