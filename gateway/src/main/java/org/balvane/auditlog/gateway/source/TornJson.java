package org.balvane.auditlog.gateway.source;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** Finds the record boundaries in a line that is not valid JSON. See journal/torn-json-record-has-no-gap.md. */
final class TornJson {
    /** Tracks the strings and brackets of a JSON text. */
    private static final class Scanner {
        private final StringBuilder openBrackets = new StringBuilder();
        private boolean isInString;
        private boolean isEscaped;
        private boolean expectsValue;

        void scanCharacter(char next) {
            if (isInString) {
                isInString = isEscaped || next != '"';
                isEscaped = !isEscaped && next == '\\';
            } else if (!Character.isWhitespace(next)) {
                int depth = openBrackets.length();
                isInString = next == '"';
                expectsValue = next == ':'
                        || next == '['
                        || (next == ',' && depth > 0 && openBrackets.charAt(depth - 1) == '[');
                if (next == '{' || next == '[') {
                    openBrackets.append(next);
                } else if ((next == '}' || next == ']') && depth > 0) {
                    openBrackets.setLength(depth - 1);
                }
            }
        }
    }

    private TornJson() {}

    /**
     * Splits a {@code line} that starts an object and ends with another, whole one: before that object, and before each earlier
     * one with the same first property name. Where a nested value may stand, the torn record must start with that name too.
     */
    static List<Bytes> splitLine(Bytes line) {
        String text = toCharacters(line);
        int lastStart = findLastObject(text);
        if (lastStart <= 0 || !startsObject(text)) {
            return List.of(line);
        }
        int colon = text.indexOf(':', lastStart);
        String opening = text.substring(lastStart, colon < 0 ? text.length() : colon + 1);
        List<Bytes> parts = new ArrayList<>();
        int partStart = 0;
        Scanner scanner = new Scanner();
        int firstStart = text.indexOf('{');
        for (int i = firstStart; i <= lastStart; i++) {
            if (i > firstStart
                    && text.startsWith(opening, i)
                    && (!scanner.expectsValue || (i == lastStart && text.startsWith(opening, partStart)))) {
                parts.add(line.slice(partStart, i - partStart));
                partStart = i;
                scanner = new Scanner();
            }
            scanner.scanCharacter(text.charAt(i));
        }
        parts.add(line.slice(partStart, line.length() - partStart));
        return parts;
    }

    static boolean isObject(Bytes line) {
        String text = toCharacters(line);
        return startsObject(text) && isValidJson(text);
    }

    /** Returns whether {@code line} starts an object that it does not close. */
    static boolean isUnclosed(Bytes line) {
        String text = toCharacters(line);
        Scanner scanner = new Scanner();
        text.chars().forEach(next -> scanner.scanCharacter((char) next));
        return startsObject(text) && !scanner.openBrackets.isEmpty();
    }

    /** Returns the index of the whole object with which {@code text} ends, or -1. Only its syntax counts, not its encoding. */
    private static int findLastObject(String text) {
        int depth = 0;
        boolean isInString = false;
        for (int i = text.length() - 1; i >= 0; i--) {
            char next = text.charAt(i);
            if (next == '"' && !isEscaped(text, i)) {
                isInString = !isInString;
            } else if (!isInString && next == '}') {
                depth++;
            } else if (!isInString && next == '{' && --depth <= 0) {
                return isValidJson(text.substring(i)) ? i : -1;
            }
        }
        return -1;
    }

    private static boolean isEscaped(String text, int index) {
        int start = index;
        while (start > 0 && text.charAt(start - 1) == '\\') {
            start--;
        }
        return (index - start) % 2 == 1;
    }

    private static boolean isValidJson(String text) {
        try {
            JsonRecords.parse(Bytes.fromUtf8(text));
            return true;
        } catch (FormatException _) {
            return false;
        }
    }

    private static boolean startsObject(String text) {
        return text.stripLeading().startsWith("{");
    }

    /** Returns one character for each byte, so that the indexes are the same. */
    private static String toCharacters(Bytes line) {
        return new String(line.array(), line.offset(), line.length(), StandardCharsets.ISO_8859_1);
    }
}
