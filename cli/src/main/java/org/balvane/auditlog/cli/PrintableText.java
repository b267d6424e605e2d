package org.balvane.auditlog.cli;

import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.Json;

/** Shows the bytes of entries and keys to people. */
public final class PrintableText {
    /** What could move a terminal's cursor, or hide or reorder text. */
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\n\\t]]");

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
}
