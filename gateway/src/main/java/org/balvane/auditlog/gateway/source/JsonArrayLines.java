package org.balvane.auditlog.gateway.source;

import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.format.Bytes;

/** The syntax of a JSON array with one object per line, as in MySQL's audit log. Its commas and brackets are separators, like newlines. */
final class JsonArrayLines {
    private static final Bytes ARRAY_START = Bytes.fromUtf8("[");
    private static final Bytes ARRAY_END = Bytes.fromUtf8("]");

    private JsonArrayLines() {}

    static boolean isBracket(InputRecord record) {
        return ARRAY_START.equals(record.data()) || ARRAY_END.equals(record.data());
    }

    /** Removes a comma or bracket after the closing brace. A writer may add that only with its next record. */
    static Bytes removeTerminator(Bytes line) {
        int last = line.offset() + line.length() - 1;
        byte[] array = line.array();
        return line.length() > 1 && array[last - 1] == '}' && (array[last] == ',' || array[last] == ']')
                ? line.slice(0, line.length() - 1)
                : line;
    }

    /** Returns {@code record} without the separators around its object. A line that is a whole array keeps them. */
    static InputRecord extractElement(InputRecord record) {
        Bytes line = record.data();
        if (line == null
                || (line.startsWith(ARRAY_START)
                        && line.slice(line.length() - 1, 1).equals(ARRAY_END))) {
            return record;
        }
        int start = line.startsWith(ARRAY_START) || line.array()[line.offset()] == ',' ? 1 : 0;
        Bytes element = removeTerminator(line.slice(start, line.length() - start));
        return element.length() < line.length() && TornJson.isObject(element)
                ? new InputRecord(record.line(), record.offset(), element.length(), element, record.problem())
                : record;
    }
}
