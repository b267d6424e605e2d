package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.gateway.JsonRecords;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** Finds the routing key of every patient that an AuditEvent of FHIR STU3, R4 or R5 names, in any of its elements. */
final class FhirPatients {
    /** A relative or absolute reference, also with a version, operation or compartment. Servers use ids that FHIR does not allow. */
    private static final Pattern LITERAL_REFERENCE = Pattern.compile(
            "^(?:[^?#]*/)?(Patient/(?!_search|\\$)[^/?#]+)(?:/_history(?:/[^/?#]+)?|/[$*A-Z][^/?#]*)?/?(?:$|[?#])");

    private static final Pattern VALID_REFERENCE =
            Pattern.compile("(?:^|/)(Patient/[A-Za-z0-9.-]{1,64})(?:/_history/[^/]+)?$");

    private static final Pattern CONDITIONAL_REFERENCE = Pattern.compile("(?:^|/)Patient(?:/|/_search)?\\?");

    /** In a search value, a comma separates alternatives unless a backslash escapes it. */
    private static final Pattern SEARCH_ALTERNATIVE = Pattern.compile("(?:\\\\.|[^,])++");

    /** The codes for "patient" among the roles of an entity and those of an agent. */
    private static final String ENTITY_ROLE = "1";

    private static final String AGENT_ROLE = "PAT";

    private final Set<String> keys = new LinkedHashSet<>();

    private FhirPatients() {}

    /** Returns distinct keys, starting with that of {@link #findFirstEntityKey}. */
    static List<String> findKeys(JsonNode event) {
        FhirPatients patients = new FhirPatients();
        findFirstEntityKey(event).ifPresent(patients.keys::add);
        patients.visitElement("", event);
        return List.copyOf(patients.keys);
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
        if (selectTexts(element, "/resourceType").anyMatch("Patient"::equals)) {
            // The id of a contained resource has no meaning outside the event.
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

    private static boolean refersToPatient(JsonNode reference) {
        return selectTexts(reference, "/type").anyMatch(type -> type.equals("Patient") || type.endsWith("/Patient"))
                || selectTexts(reference, "/reference")
                        .anyMatch(LITERAL_REFERENCE.asPredicate().or(CONDITIONAL_REFERENCE.asPredicate()));
    }

    private void addReference(JsonNode reference) {
        selectTexts(reference, "/reference")
                .filter(url -> !url.startsWith("#"))
                .forEach(url -> keys.addAll(parseUrl(url)));
        addIdentifiers(reference);
    }

    private static List<String> parseUrl(String url) {
        Matcher literal = LITERAL_REFERENCE.matcher(url);
        if (literal.find()) {
            return List.of(literal.group(1));
        }
        try {
            List<String> keys = Stream.concat(
                            parseSearchValues(url, "_id").map(id -> "Patient/" + id),
                            parseSearchValues(url, "identifier")
                                    .map(token -> token.startsWith("|") ? token.substring(1) : token))
                    .toList();
            return keys.isEmpty() ? List.of(url) : keys;
        } catch (IllegalArgumentException e) {
            return List.of(url);
        }
    }

    /** Senders use an unencoded plus sign both for a space and for itself, so such a value has both readings. */
    private static Stream<String> parseSearchValues(String url, String name) {
        return Stream.of(url, url.replace("+", "%2B"))
                .flatMap(reading -> new QueryStringDecoder(reading).parameters().getOrDefault(name, List.of()).stream())
                .flatMap(value -> SEARCH_ALTERNATIVE.matcher(value).results())
                .map(alternative -> alternative.group().replaceAll("\\\\([,|$\\\\])", "$1"));
    }

    /** Adds identifiers in the syntax of a FHIR search token. */
    private void addIdentifiers(JsonNode owner) {
        selectValues(owner, "/identifier", "/userId").forEach(identifier -> {
            String prefix = selectTexts(identifier, "/system")
                    .map(system -> system + "|")
                    .findFirst()
                    .orElse("");
            selectTexts(identifier, "/value").forEach(value -> keys.add(prefix + value));
        });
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
