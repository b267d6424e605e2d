package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;

/** Delimits JSON values by brackets and quotes alone, so that one malformed value does not hide the others. */
final class MalformedJsonSplitter {
    /** {@code remainder} starts at the first value whose end was not found. */
    record Result(List<Bytes> values, Bytes remainder) {}

    private final Bytes text;
    private int offset;
    private boolean isInArray;

    private MalformedJsonSplitter(Bytes text) {
        this.text = text;
    }

    /** Returns the first {@code maxCount} values of {@code text}. A top-level array that starts with an object gives its elements. */
    static Result splitValues(Bytes text, int maxCount) {
        return new MalformedJsonSplitter(text).readValues(maxCount);
    }

    /** Returns whether {@code bracket} is the first character of {@code text} other than white space. */
    static boolean startsWith(Bytes text, char bracket) {
        return new MalformedJsonSplitter(text).findAfterWhitespace(0, bracket) >= 0;
    }

    private boolean isObjectStart(int start) {
        int braceIndex = findAfterWhitespace(start, '{');
        return braceIndex >= 0 && findAfterWhitespace(braceIndex + 1, '"') >= 0;
    }

    /** Returns the index of {@code expected} if only white space lies between {@code start} and it, and otherwise -1. */
    private int findAfterWhitespace(int start, char expected) {
        int index = start;
        while (index < text.length() && isWhitespace(getByte(index))) {
            index++;
        }
        return index < text.length() && getByte(index) == expected ? index : -1;
    }

    private Result readValues(int maxCount) {
        List<Bytes> values = new ArrayList<>();
        while (true) {
            skipSeparators();
            int start = offset;
            if (start == text.length() || values.size() == maxCount || !skipValue()) {
                return new Result(values, text.slice(start, text.length() - start));
            }
            int end = offset;
            while (isWhitespace(getByte(end - 1))) {
                end--;
            }
            values.add(text.slice(start, end - start));
        }
    }

    private void skipSeparators() {
        for (; offset < text.length(); offset++) {
            byte next = getByte(offset);
            // A text line such as "[WARN] ..." keeps its brackets.
            if (isInArray ? next == ']' : next == '[' && isObjectStart(offset + 1)) {
                isInArray = !isInArray;
            } else if (!isWhitespace(next) && !(isInArray && next == ',')) {
                return;
            }
        }
    }

    /** Returns false if the text ends inside the value or a line inside a string, or if the value is neither an object nor an array element. */
    private boolean skipValue() {
        if (!isInArray && !isObjectStart(offset)) {
            return false;
        }
        int depth = 0;
        boolean isInString = false;
        for (; offset < text.length(); offset++) {
            byte next = getByte(offset);
            if (isInString && next == '\n') {
                return false;
            } else if (isInString) {
                offset += next == '\\' ? 1 : 0;
                isInString = next != '"';
            } else if (next == '"') {
                isInString = true;
            } else if (next == '{' || next == '[') {
                depth++;
            } else if (depth == 0 && (next == ',' || next == ']')) {
                return true;
            } else if (depth > 0 && (next == '}' || next == ']') && --depth == 0) {
                offset++;
                return true;
            }
        }
        return depth == 0 && !isInString;
    }

    private byte getByte(int index) {
        return text.array()[text.offset() + index];
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
