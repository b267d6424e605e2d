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
final class LineReader {
    private final RecordReader records;
    private final String name;
    private @Nullable InputRecord last;

    /** {@code name} names the input in error messages. */
    LineReader(InputStream input, String name) {
        this(input, name, RecordFormat.LINES);
    }

    LineReader(InputStream input, String name, RecordFormat format) {
        this.records = new RecordReader(input, format);
        this.name = name;
    }

    /** Returns the next non-empty record, or null at the end. A {@link FormatException} names the line and the cause. */
    @Nullable
    Bytes readLine() throws IOException {
        try {
            InputRecord record = records.readNext();
            if (record == null) {
                return null;
            }
            last = record;
            return record.requireData();
        } catch (FormatException e) {
            throw new FormatException(name + ": " + e.getMessage(), e);
        }
    }

    /** Returns the line, from 1, on which the record that was read last starts. */
    long getLineNumber() {
        return last == null ? 0 : last.line();
    }

    long getEmptyLineCount() {
        return records.getEmptyLineCount();
    }

    /** Returns the stream offset after the record that was read last. */
    long getPosition() {
        return records.getOffset();
    }

    /** Returns whether the record that was read last ended in a newline. */
    boolean isTerminated() {
        return last != null && last.offset() + last.length() < getPosition();
    }
}
