package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/**
 * The patients that release 71dec37a found in a JSON record, which it never split. They are part of the hashes that it stored for
 * retries, so this class must not change. It selects the keys of no new entry.
 */
final class EarlierPatientKeys {
    /** No request can hold more entries, so further keys would only take memory. */
    private static final int MAX_KEY_COUNT = 100_002;

    /** A relative or absolute reference, with any segments after the id. Servers use ids that FHIR does not allow. */
    private static final Pattern LITERAL_REFERENCE =
            Pattern.compile("^(?:[^?#]*/)?(Patient/(?!_search|\\$|%24)[^/?#]+)");

    private static final Pattern VALID_REFERENCE =
            Pattern.compile("(?:^|/)(Patient/[A-Za-z0-9.-]{1,64})(?:/_history/[^/]+)?$");

    private static final Pattern CONDITIONAL_REFERENCE = Pattern.compile("(?:^|/)Patient(?:/[^/?#]*)?/?\\?");

    /** In a search value, a comma separates alternatives unless a backslash escapes it. */
    private static final Pattern SEARCH_ALTERNATIVE = Pattern.compile("(?:\\\\.|[^,])++");

    /** The codes for "patient" among the roles of an entity and those of an agent. */
    private static final String ENTITY_ROLE = "1";

    private static final String AGENT_ROLE = "PAT";

    private static final Pattern INVALID_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");

    private final Set<String> keys = new LinkedHashSet<>();

    private EarlierPatientKeys() {}

    /** Returns all of {@code record} as one event, with the patients of {@code value}, which is its tree or that of the text that it wraps. */
    static Extraction extractEvents(Bytes record, JsonNode value) {
        EarlierPatientKeys patients = new EarlierPatientKeys();
        if (value.findValues("resourceType").stream()
                .anyMatch(type -> type.asString("").equals("AuditEvent"))) {
            findFirstEntityKey(value).ifPresent(patients::addKey);
            patients.visitElement("", value);
        }
        List<PatientId> ids =
                patients.keys.stream().map(key -> new PatientId(key, null)).toList();
        return new Extraction(List.of(new AuditEvent(List.of(record), record, ids)), List.of(), List.of(), true);
    }

    /** Returns {@code Patient/ID} of the first entity that refers to a patient by a valid id. */
    static Optional<String> findFirstEntityKey(JsonNode event) {
        return selectTexts(event, "/entity/what/reference")
                .flatMap(reference -> VALID_REFERENCE.matcher(reference).results())
                .map(match -> match.group(1))
                .findFirst();
    }

    private void visitElement(String name, JsonNode element) {
        if (element.isArray()) {
            element.forEach(item -> visitElement(name, item));
        } else if (element.isObject()) {
            readObject(name, element);
            element.forEachEntry(this::visitElement);
        }
    }

    private void readObject(String name, JsonNode element) {
        if (element.has("fullUrl")
                && selectTexts(element, "/resource/resourceType").anyMatch("Patient"::equals)) {
            selectTexts(element, "/fullUrl").forEach(this::addUrl);
        }
        if (selectTexts(element, "/resourceType").anyMatch("Patient"::equals)) {
            // The id of a contained resource has no meaning outside the event.
            if (!name.equals("contained")) {
                selectTexts(element, "/id").forEach(id -> addKey("Patient/" + id));
            }
            addIdentifiers(element);
        } else if (name.equals("patient") || refersToPatient(element)) {
            addReference(element);
        } else if ((name.equals("entity") && hasCode(element, "/role", ENTITY_ROLE))
                || (name.equals("entity") && hasCode(element, "/type", "Patient"))
                || (name.equals("agent")
                        && (hasCode(element, "/role", AGENT_ROLE) || hasCode(element, "/type", AGENT_ROLE)))) {
            selectValues(element, "/what", "/who", "/reference").forEach(this::addReference);
            addIdentifiers(element);
        }
    }

    private boolean refersToPatient(JsonNode reference) {
        return selectTexts(reference, "/type").anyMatch(type -> type.equals("Patient") || type.endsWith("/Patient"))
                || selectTexts(reference, "/reference")
                        .anyMatch(url -> !parseLiteralKeys(url).isEmpty()
                                || CONDITIONAL_REFERENCE.matcher(url).find());
    }

    private void addReference(JsonNode reference) {
        selectTexts(reference, "/reference").filter(url -> !url.startsWith("#")).forEach(this::addUrl);
        addIdentifiers(reference);
    }

    private void addUrl(String url) {
        List<String> urlKeys = parseLiteralKeys(url);
        if (urlKeys.isEmpty()) {
            urlKeys = parseSearchKeys(url);
        }
        urlKeys.forEach(this::addKey);
        // A search by other parameters names no patient, so its length is no reason to refuse the event.
        boolean isLongSearch = url.contains("?") && Bytes.fromUtf8(url).length() > Limits.MAX_KEY_BYTES;
        if (urlKeys.isEmpty() && !isLongSearch) {
            addKey(url);
        }
    }

    /** An id with percent-encoding has both readings. */
    private List<String> parseLiteralKeys(String url) {
        Matcher encoded = LITERAL_REFERENCE.matcher(url);
        if (encoded.find()) {
            String key = encoded.group(1);
            return List.of(key, createDecoder(key).path());
        }
        Matcher decoded = LITERAL_REFERENCE.matcher(createDecoder(url).path());
        return decoded.find() ? List.of(decoded.group(1)) : List.of();
    }

    private List<String> parseSearchKeys(String url) {
        try {
            return Stream.concat(
                            parseSearchValues(url, "_id").map(id -> id.startsWith("Patient/") ? id : "Patient/" + id),
                            parseSearchValues(url, "identifier")
                                    .map(token -> token.startsWith("|") ? token.substring(1) : token))
                    .distinct()
                    .limit(MAX_KEY_COUNT)
                    .toList();
        } catch (IllegalArgumentException e) {
            return List.of();
        }
    }

    /** Senders use an unencoded plus sign both for a space and for itself, so such a value has both readings. */
    private Stream<String> parseSearchValues(String url, String name) {
        return Stream.of(url, url.replace("+", "%2B"))
                .flatMap(reading -> createDecoder(reading).parameters().getOrDefault(name, List.of()).stream())
                .flatMap(value -> SEARCH_ALTERNATIVE.matcher(value).results())
                .map(alternative -> alternative.group().replaceAll("\\\\([,|$\\\\])", "$1"));
    }

    /** A semicolon, and a percent sign that starts no escape, are ordinary characters. */
    private QueryStringDecoder createDecoder(String url) {
        return new QueryStringDecoder(
                INVALID_ESCAPE.matcher(url).replaceAll("%25").replace(";", "%3B"));
    }

    /** Adds identifiers in the syntax of a FHIR search token. */
    private void addIdentifiers(JsonNode owner) {
        selectValues(owner, "/identifier", "/userId").forEach(identifier -> {
            String prefix = selectTexts(identifier, "/system")
                    .map(system -> system + "|")
                    .findFirst()
                    .orElse("");
            // One key suffices to report an oversize prefix, which each further key would copy.
            selectTexts(identifier, "/value")
                    .limit(prefix.length() > Limits.MAX_KEY_BYTES ? 1 : Long.MAX_VALUE)
                    .forEach(value -> addKey(prefix + value));
        });
    }

    private void addKey(String key) {
        if (keys.size() < MAX_KEY_COUNT) {
            keys.add(key);
        }
    }

    /** Tests the Coding or CodeableConcept at {@code pointer}. */
    private static boolean hasCode(JsonNode element, String pointer, String code) {
        return selectTexts(element, pointer + "/code", pointer + "/coding/code").anyMatch(code::equals);
    }

    private static Stream<String> selectTexts(JsonNode element, String... pointers) {
        return selectValues(element, pointers)
                .map(value -> value.asString("").strip())
                .filter(text -> !text.isEmpty());
    }

    private static Stream<JsonNode> selectValues(JsonNode element, String... pointers) {
        return Stream.of(pointers)
                .flatMap(pointer -> JsonRecords.selectValues(element, JsonPointer.compile(pointer)).stream());
    }
}
