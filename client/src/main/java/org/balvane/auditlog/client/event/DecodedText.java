package org.balvane.auditlog.client.event;

import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.balvane.auditlog.format.Bytes;

/** Decodes the base64 fields of one event, and collects their text. */
final class DecodedText {
    private final StringBuilder lines = new StringBuilder();

    /** Decodes UTF-8, or else ISO-8859-1, which is the other encoding that senders use. */
    static String decodeCharacters(Bytes text) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(text.asByteBuffer())
                    .toString();
        } catch (CharacterCodingException _) {
            return StandardCharsets.ISO_8859_1.decode(text.asByteBuffer()).toString();
        }
    }

    /** Returns the bytes that {@code field} encodes, or its own if it is not valid base64. */
    Bytes addBase64(String field) {
        Bytes bytes;
        try {
            bytes = Bytes.wrap(Base64.getDecoder()
                    .decode(field.replaceAll("\\s", "").replace('-', '+').replace('_', '/')));
        } catch (IllegalArgumentException _) {
            bytes = Bytes.fromUtf8(field);
        }
        lines.append(FhirUrls.decodeText(decodeCharacters(bytes))).append('\n');
        return bytes;
    }

    @Override
    public String toString() {
        return lines.toString();
    }
}
