package org.balvane.auditlog.client.lookup;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;

/** Finds a key in the text of a record. An occurrence is never a match, because the text does not say what it names. */
final class KeyText {
    private static final Pattern FHIR_BASE = Pattern.compile("^https?://.*/(?=[A-Z][A-Za-z]+/[^/]+$)");

    /** Empty unless the key is an identifier with a system. A record states that apart from the value. */
    private final String system;

    private final String value;

    KeyText(String key) {
        String text = decodeText(Bytes.fromUtf8(FHIR_BASE.matcher(key.strip()).replaceFirst("")));
        int separatorIndex = text.lastIndexOf('|');
        system = text.substring(0, Math.max(separatorIndex, 0));
        value = text.substring(separatorIndex + 1);
    }

    /** Returns one character for each byte of {@code data}, without JSON's optional escape of a slash. */
    static String decodeText(Bytes data) {
        return new String(data.array(), data.offset(), data.length(), StandardCharsets.ISO_8859_1).replace("\\/", "/");
    }

    /** Returns whether {@code text} has the key other than inside a longer word or number. */
    boolean occursAsWord(String text) {
        if (value.isEmpty()) {
            return false;
        }
        for (int index = text.indexOf(value); index >= 0; index = text.indexOf(value, index + 1)) {
            // An identifier's value may equal the id of any resource.
            boolean isResourceId = !system.isEmpty() && getCharacter(text, index - 1) == '/';
            if (!isResourceId
                    && isWordBoundary(text, index, -1)
                    && isWordBoundary(text, index + value.length() - 1, 1)) {
                return text.contains(system);
            }
        }
        return false;
    }

    /**
     * Tests the characters beyond {@code edgeIndex} in the direction of {@code step}, which is 1 or -1. The digits of a time, date,
     * address or decimal fraction are one number.
     */
    private static boolean isWordBoundary(String text, int edgeIndex, int step) {
        char neighbor = getCharacter(text, edgeIndex + step);
        boolean continuesNumber = Character.isDigit(text.charAt(edgeIndex))
                && ".:-".indexOf(neighbor) >= 0
                && Character.isDigit(getCharacter(text, edgeIndex + 2 * step));
        return !continuesNumber && !(neighbor < 0x80 && Character.isLetterOrDigit(neighbor));
    }

    private static char getCharacter(String text, int index) {
        return index >= 0 && index < text.length() ? text.charAt(index) : ' ';
    }
}
