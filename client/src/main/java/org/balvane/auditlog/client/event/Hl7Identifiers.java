package org.balvane.auditlog.client.event;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the identifiers of HL7 versions 2 and 3 to FHIR's {@code SYSTEM|VALUE}, so that a patient has one key in all formats. */
final class Hl7Identifiers {
    private static final Pattern OID = Pattern.compile("[0-2]\\.[0-9.]+");
    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** A person's id and name, as in {@code 4^Smith^Ann^B}, is no such identifier. */
    private static final Pattern WITH_AUTHORITY = Pattern.compile("[^^|]++\\^\\d?\\^[^^]{0,3}\\^[^^].*+");

    private Hl7Identifiers() {}

    static boolean hasAuthority(String text) {
        return WITH_AUTHORITY.matcher(text).matches();
    }

    /** Returns the key of each repetition of the CX {@code field}. */
    static List<String> convertToKeys(String field) {
        return Arrays.stream(field.contains("^") ? field.split("~", -1) : new String[] {field})
                .map(identifier -> convertToKey(identifier.strip()))
                .filter(key -> !key.isEmpty() && !key.startsWith("^"))
                .toList();
    }

    /** Converts {@code ID^^^NAMESPACE&UNIVERSAL_ID&TYPE}. Returns any other {@code text} unchanged. */
    static String convertToKey(String text) {
        String[] components = text.split("\\^", 5);
        if (components.length < 4 || components[0].isEmpty() || components[0].contains("|")) {
            return text;
        }
        // Some senders escape the separator twice.
        String[] authority = components[3].replace("&amp;", "&").split("&", 3);
        return createKey(authority.length > 1 && !authority[1].isEmpty() ? authority[1] : authority[0], components[0]);
    }

    static String createKey(@Nullable String authority, String value) {
        if (authority == null || authority.isEmpty()) {
            return value;
        }
        if (OID.matcher(authority).matches()) {
            return "urn:oid:" + authority + "|" + value;
        }
        return (UUID.matcher(authority).matches() ? "urn:uuid:" : "") + authority + "|" + value;
    }
}
