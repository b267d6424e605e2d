package org.balvane.auditlog.client.event;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Stands for an event with many patients under the key of one of them, so that the event is stored once.
 *
 * @param key the routing key under which the event itself is stored
 * @param eventHash the SHA-256 of that entry's original data
 */
public record EventReference(Bytes key, Hash eventHash) {
    private static final String PREFIX = "{\"auditlog_reference\":{\"key\":\"";
    private static final Bytes PREFIX_BYTES = Bytes.fromUtf8(PREFIX);
    private static final Pattern FORMAT =
            Pattern.compile(Pattern.quote(PREFIX) + "([^\"]{0,344})\",\"sha256\":\"([^\"]{44})\"}}");

    /** Returns null unless {@code data} is a result of {@link #encode}. */
    public static @Nullable EventReference parse(Bytes data) {
        Matcher fields = data.startsWith(PREFIX_BYTES) ? FORMAT.matcher(data.toUtf8()) : null;
        try {
            return fields == null || !fields.matches()
                    ? null
                    : new EventReference(
                            Bytes.fromBase64(fields.group(1)), Hash.fromBytes(Bytes.fromBase64(fields.group(2))));
        } catch (FormatException _) {
            return null;
        }
    }

    public Bytes encode() {
        return Bytes.fromUtf8(PREFIX + key.toBase64() + "\",\"sha256\":\""
                + eventHash.toBytes().toBase64() + "\"}}");
    }
}
