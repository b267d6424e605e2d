package org.balvane.auditlog.client.event;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One name of a patient. Equal keys with different servers are different persons.
 *
 * @param key the routing key: {@code Patient/ID}, an identifier as {@code SYSTEM|VALUE} or {@code VALUE}, or a URN
 * @param server the normalized base URL of the FHIR server that assigned {@code Patient/ID}; null if the record does not state
 *     it, and for every other kind of key
 */
public record PatientId(String key, @Nullable String server) {
    private static final Pattern REFERENCE =
            Pattern.compile("(?:((?i:https?)://[^?#|]*)/)?(Patient/[^/?#|]+)(?:/_history/[^/]+)?/?");

    private static final Pattern BASE_URL =
            Pattern.compile("(?i:https?)://(?:[^/@]*@)?([^/?#\\p{Cs}]+)([^?#\\p{Cs}]*)");

    /** Returns the patient that {@code text} names as a FHIR reference or an HL7 CX identifier. Any other text is its own key. */
    public static PatientId parse(String text) {
        Matcher reference = REFERENCE.matcher(text);
        return reference.matches()
                ? new PatientId(reference.group(2), normalizeServer(reference.group(1)))
                : new PatientId(Hl7Identifiers.convertToKey(text), null);
    }

    /** Returns {@code url} with the scheme https, a lower-case host, and no default port or final slash; null unless it is an HTTP URL. */
    public static @Nullable String normalizeServer(@Nullable String url) {
        Matcher parts = url == null ? null : BASE_URL.matcher(url);
        if (parts == null || !parts.matches()) {
            return null;
        }
        String path = parts.group(2);
        return "https://" + parts.group(1).toLowerCase(Locale.ROOT).replaceFirst(":(?:80|443)$", "")
                + (path.endsWith("/") ? path.substring(0, path.length() - 1) : path);
    }

    /** Returns the inverse of {@link #parse}. */
    @Override
    public String toString() {
        return server == null ? key : server + "/" + key;
    }
}
