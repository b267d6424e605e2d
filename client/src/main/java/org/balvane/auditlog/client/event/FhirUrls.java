package org.balvane.auditlog.client.event;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/** Finds the patients in FHIR references and search URLs. */
final class FhirUrls {
    /** A relative or absolute reference, with any segments after the id. Servers use ids that FHIR does not allow. */
    private static final Pattern LITERAL_REFERENCE =
            Pattern.compile("^(?:([^?#]*)/)?Patient/(?!_search|_history|\\$|%24)([^/?#]+)");

    private static final Pattern PATIENT_SEARCH = Pattern.compile("(?:^|/)Patient(?:/[^/?#]*)?/?\\?");

    /** The end of a search URL's path after its base: an optional resource type and id, then an optional operation. */
    private static final Pattern SEARCH_PATH = Pattern.compile(
            "(?:/[A-Z][a-z][A-Za-z]*+(?:/(?![A-Z][a-z])[^/]++(?=/[_$]))?)?(?:/_search|/_history|/\\$[^/]*+)?/?$");

    /** The groups are the optional base and {@code TYPE/ID}. */
    private static final Pattern RESOURCE_URL =
            Pattern.compile("(?:([^?#]*?)/)?([A-Z][A-Za-z]++/[^/?#\\p{Cs}]++)(?:/_history/[^/\\p{Cs}]++)?");

    /** A resource's {@code TYPE/ID} on a normalized {@code server}, or else any URL with a null server. */
    record Address(@Nullable String server, String url) {}

    /** A search parameter that refers to a patient. The group is present if its value is an identifier. */
    private static final Pattern PATIENT_PARAMETER =
            Pattern.compile("(?:^|[.:])(?:patient|subject(?::Patient)?|[\\w-]++:Patient)(?:\\._id|([.:]identifier))?$");

    /** In a search value, a comma separates alternatives unless a backslash escapes it. */
    private static final Pattern SEARCH_ALTERNATIVE = Pattern.compile("(?:\\\\.|[^,])++");

    private static final Pattern SEARCH_ESCAPE = Pattern.compile("\\\\([,|$\\\\])");
    private static final Pattern INVALID_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");

    private FhirUrls() {}

    /** Returns whether {@code url} refers to a Patient, or searches for one. */
    static boolean refersToPatient(String url) {
        return LITERAL_REFERENCE.matcher(decodePath(url)).find()
                || PATIENT_SEARCH.matcher(url).find();
    }

    /** {@code defaultServer} applies if {@code url} is a relative reference. */
    static Address parseAddress(String url, @Nullable String defaultServer) {
        Matcher parts = RESOURCE_URL.matcher(url);
        return parts.matches()
                ? new Address(
                        parts.group(1) == null ? defaultServer : PatientId.normalizeServer(parts.group(1)),
                        parts.group(2))
                : new Address(null, url);
    }

    static boolean isRelativeReference(String url) {
        Matcher parts = RESOURCE_URL.matcher(url);
        return parts.matches() && parts.group(1) == null;
    }

    /** Returns the normalized base of the search {@code url}, or null if that is no absolute HTTP URL. */
    static @Nullable String findSearchServer(String url) {
        Matcher compartment = LITERAL_REFERENCE.matcher(url);
        return PatientId.normalizeServer(
                compartment.find()
                        ? compartment.group(1)
                        : SEARCH_PATH.matcher(getPath(url)).replaceFirst(""));
    }

    /** Adds the patient in the path of {@code url}, and returns whether it has one. An id with percent-encoding has both readings. */
    static boolean addLiteralReference(String url, @Nullable String defaultServer, PatientSet patients) {
        Matcher reference = LITERAL_REFERENCE.matcher(url);
        boolean isEncoded = reference.find();
        if (!isEncoded && !reference.reset(decodePath(url)).find()) {
            return false;
        }
        String statedServer = PatientId.normalizeServer(reference.group(1));
        String server = statedServer == null ? defaultServer : statedServer;
        patients.addResource(reference.group(2), server);
        if (isEncoded) {
            patients.addResource(decodePath(reference.group(2)), server);
        }
        return true;
    }

    /** Adds the patients that the search parameters of {@code url} select by id or identifier, and returns whether there are any. */
    static boolean addSearchParameters(String url, boolean isPatientSearch, PatientSet patients) {
        String server = findSearchServer(url);
        boolean hasPatient = false;
        for (String parameter : url.substring(url.indexOf('?') + 1).split("[&#]", -1)) {
            String[] nameAndValue = parameter.split("=", 2);
            if (nameAndValue.length < 2) {
                continue;
            }
            String name = decodePath(nameAndValue[0]);
            for (String value : splitAlternatives(nameAndValue[1])) {
                hasPatient |= value.length() <= Limits.MAX_KEY_BYTES
                        && name.length() <= Limits.MAX_KEY_BYTES
                        && addSearchValue(name, value, isPatientSearch, server, patients);
            }
        }
        return hasPatient;
    }

    /** Returns the values of the parameter {@code name} of the search {@code url}. */
    static List<String> listSearchValues(String url, String name) {
        return Stream.of(url.substring(url.indexOf('?') + 1).split("[&#]", -1))
                .filter(parameter -> parameter.startsWith(name + "="))
                .flatMap(parameter -> splitAlternatives(parameter.substring(name.length() + 1)).stream())
                .toList();
    }

    /** Senders use an unencoded plus sign both for a space and for itself, so such a value has both readings. */
    private static List<String> splitAlternatives(String encodedValue) {
        return Stream.of(encodedValue.replace('+', ' '), encodedValue)
                .distinct()
                .flatMap(value -> SEARCH_ALTERNATIVE.matcher(decodeText(value)).results())
                .map(match -> SEARCH_ESCAPE.matcher(match.group()).replaceAll("$1"))
                .toList();
    }

    /** Adds the patients in the path and the parameters of {@code url}, which may also be parameters alone. */
    static void addRequestUrl(String url, PatientSet patients) {
        if (url.contains("?") || !url.contains("=")) {
            addLiteralReference(url, null, patients);
        }
        addSearchParameters(url, PATIENT_SEARCH.matcher(url).find(), patients);
    }

    private static boolean addSearchValue(
            String name, String value, boolean isPatientSearch, @Nullable String server, PatientSet patients) {
        Matcher parameter = PATIENT_PARAMETER.matcher(name);
        boolean isReference = parameter.find();
        if (isReference
                ? parameter.group(1) != null
                : isPatientSearch && (name.equals("identifier") || name.equals("sourceIdentifier"))) {
            // "SYSTEM|" selects every identifier of the system.
            if (value.endsWith("|")) {
                return false;
            }
            patients.addIdentifier(value.startsWith("|") ? value.substring(1) : Hl7Identifiers.convertToKey(value));
            return true;
        }
        if (name.endsWith(":not") || value.contains("|")) {
            return false;
        }
        if (!value.contains("/") && (isReference || (isPatientSearch && name.equals("_id")))) {
            patients.addResource(value, server);
            return true;
        }
        return addLiteralReference(value, server, patients);
    }

    private static String getPath(String url) {
        int queryIndex = url.indexOf('?');
        return queryIndex < 0 ? url : url.substring(0, queryIndex);
    }

    private static String decodePath(String url) {
        return decodeText(getPath(url));
    }

    /** A plus sign, and a percent sign that starts no escape, are ordinary characters. */
    static String decodeText(String text) {
        return text.contains("%")
                ? URLDecoder.decode(
                        INVALID_ESCAPE.matcher(text).replaceAll("%25").replace("+", "%2B"), StandardCharsets.UTF_8)
                : text;
    }
}
