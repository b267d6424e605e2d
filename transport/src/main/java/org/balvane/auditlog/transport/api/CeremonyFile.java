package org.balvane.auditlog.transport.api;

import java.util.Locale;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;

/**
 * A member's newest file of one step of a configuration's ceremony. Nodes only store it, and its reader verifies it.
 *
 * @param content empty if the member has published none
 */
public record CeremonyFile(Step step, Bytes content) implements Response {
    public static final int MAX_CONTENT_BYTES = 1_000_000;

    public enum Step {
        PROPOSED,
        ENDORSED,
        CONFIRMED,
        SIGNED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public CeremonyFile {
        FormatException.checkRange("the length in bytes of a ceremony's file", content.length(), 0, MAX_CONTENT_BYTES);
    }

    static CeremonyFile readFrom(Decoder decoder) {
        return new CeremonyFile(
                decoder.readEnum(Step.class),
                decoder.readBytes("content", MAX_CONTENT_BYTES).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeEnum(step).write(content);
    }
}
