package org.balvane.auditlog.client.input;

import java.nio.charset.StandardCharsets;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * One record of an input, without its line terminator.
 *
 * @param line the line on which the record starts, from 1
 * @param offset the position of its first byte in the input
 * @param data null if {@code length} is over the entry limit
 * @param problem why the record is too large or malformed, or null
 */
public record InputRecord(
        long line,
        long offset,
        long length,
        @Nullable Bytes data,
        @Nullable String problem) {
    /** Returns whether the data has a CR before its last byte. */
    public boolean hasInnerCarriageReturn() {
        // The search of a String is vectorized.
        return data != null
                && new String(data.array(), data.offset(), data.length() - 1, StandardCharsets.ISO_8859_1).indexOf('\r')
                        >= 0;
    }

    /** Returns the data of a well-formed record, and otherwise throws a {@link FormatException} that names the line. */
    public Bytes requireData() {
        if (problem != null || data == null) {
            throw new FormatException("line " + line + ": " + problem);
        }
        return data;
    }
}
