package org.balvane.auditlog.client.input;

import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.Json;

/** Shows the bytes of entries and keys to people. */
public final class PrintableText {
    /** What could move a terminal's cursor, or hide or reorder text. */
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\n\\t]]");

    /** Starts that no spreadsheet takes for a formula or a number, nor for an English date or truth value. */
    private static final Pattern PLAIN_CELL_START = Pattern.compile(
            "(?i)(?!true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\W*\\d)[\\p{L}{\\[<]");

    /** A spreadsheet that splits at semicolons or tabs ignores the quotes of every field but the first, so a cell can also start here. */
    private static final Pattern INNER_FORMULA_START = Pattern.compile("(?<=[;\\t\\n])(?=[ \"]*+[=+@-])");

    private PrintableText() {}

    /** Returns UTF-8 as text, with each control character but tab and line feed as its code, and other bytes as "base64:" and their encoding. */
    public static String formatText(Bytes bytes) {
        try {
            return CONTROL_CHARACTER
                    .matcher(StandardCharsets.UTF_8.newDecoder().decode(bytes.asByteBuffer()))
                    .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
        } catch (CharacterCodingException _) {
            return "base64:" + bytes.toBase64();
        }
    }

    /** Returns {@link #formatText} as a JSON string, which is one line. */
    public static String formatQuoted(Bytes bytes) {
        return Bytes.wrap(Json.formatLine(formatText(bytes))).toUtf8();
    }

    /** Returns {@code text} as a CSV cell that a spreadsheet shows as text. */
    public static String protectCell(String text) {
        return (text.isEmpty() || PLAIN_CELL_START.matcher(text).lookingAt() ? "" : "'")
                + INNER_FORMULA_START.matcher(text).replaceAll("'");
    }
}
