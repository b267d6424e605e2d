package org.balvane.auditlog.client.event;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the patients, references, id and time of one resource of FHIR STU3, R4 or R5, from any of its elements. */
final class FhirResource {
    /** The codes for "patient" among the roles of an entity and those of an agent. */
    private static final String ENTITY_ROLE = "1";

    private static final String AGENT_ROLE = "PAT";

    private final boolean isQuery;
    private final JsonNode root;
    private final PatientSet patients;
    private final Set<String> references = new LinkedHashSet<>();
    private final DecodedText decodedText = new DecodedText();

    private FhirResource(JsonNode root, PatientSet patients, boolean isQuery) {
        this.isQuery = isQuery;
        this.root = root;
        this.patients = patients;
    }

    /** Adds the patients of the well-formed resource {@code data} to {@code patients}. */
    static FhirResource read(Bytes data, PatientSet patients) {
        FhirResource resource = new FhirResource(JsonRecords.parse(data), patients, false);
        // The receipt of an event is that of its first patient, who should be the one whose data it concerns.
        selectTexts(resource.root, "entity", "what", "reference")
                .forEach(url -> FhirUrls.addLiteralReference(url, null, patients));
        resource.visitElement("", resource.root);
        return resource;
    }

    /** Like {@link #read}, for the body of an audited request. It reads no query inside that, which bounds the recursion. */
    static void readQuery(Bytes data, PatientSet patients) {
        FhirResource query = new FhirResource(JsonRecords.parse(data), patients, true);
        query.visitElement("", query.root);
    }

    /** Returns the text of each reference to a resource of any type. */
    Set<String> getReferences() {
        return references;
    }

    String getDecodedText() {
        return decodedText.toString();
    }

    @Nullable
    String findId() {
        return findText("id");
    }

    /** Returns the period of R4, or what R5 calls occurred, or else the time of recording. */
    @Nullable
    TimeSpan findTime() {
        String period = root.has("period") ? "period" : "occurredPeriod";
        TimeSpan start = TimeSpan.parse(findText(period, "start"));
        TimeSpan end = TimeSpan.parse(findText(period, "end"));
        TimeSpan occurred = TimeSpan.parse(findText("occurredDateTime"));
        if (occurred != null) {
            return occurred;
        }
        // A period without an end was still going on when it was recorded.
        return TimeSpan.computeHull(start, end == null ? findRecordedTime() : end);
    }

    @Nullable
    TimeSpan findRecordedTime() {
        return TimeSpan.parse(findText("recorded"));
    }

    private @Nullable String findText(String... path) {
        List<String> texts = selectTexts(root, path);
        return texts.isEmpty() ? null : texts.getFirst();
    }

    private void visitElement(String name, JsonNode element) {
        if (element.isArray()) {
            element.forEach(item -> visitElement(name, item));
        } else if (element.isObject() && !patients.isFull()) {
            readObject(name, element);
            element.forEachEntry(this::visitElement);
        }
    }

    private void readObject(String name, JsonNode element) {
        List<String> urls = selectTexts(element, "reference");
        references.addAll(urls);
        if (hasText(element, "Patient"::equals, "resourceType")) {
            // The id of a contained resource has no meaning outside the event.
            if (!name.equals("contained")) {
                selectTexts(element, "id").forEach(id -> patients.addResource(id, null));
            }
            addIdentifiers(element);
        } else if (name.equals("patient")
                || hasText(element, type -> type.equals("Patient") || type.endsWith("/Patient"), "type")
                || urls.stream().anyMatch(FhirUrls::refersToPatient)) {
            addReference(element);
        } else if ((name.equals("entity")
                        && (hasCode(element, "role", ENTITY_ROLE) || hasCode(element, "type", "Patient")))
                || (name.equals("agent")
                        && (hasCode(element, "role", AGENT_ROLE) || hasCode(element, "type", AGENT_ROLE)))) {
            for (String property : List.of("what", "who", "reference")) {
                selectValues(element, property).forEach(this::addReference);
            }
            addIdentifiers(element);
        } else {
            urls.stream()
                    .filter(url -> url.contains("?"))
                    .forEach(url -> FhirUrls.addSearchParameters(url, false, patients));
        }
        if (name.equals("request")) {
            selectTexts(element, "url").forEach(url -> FhirUrls.addRequestUrl(url, patients));
        } else if (name.equals("parameter") && hasText(element, "sourceIdentifier"::equals, "name")) {
            selectTexts(element, "valueString").forEach(patients::addIdentifier);
            addIdentifiers(element, "valueIdentifier");
        } else if (name.equals("entity") && !isQuery) {
            selectTexts(element, "query")
                    .forEach(query -> QueryPatients.addPatients(decodedText.addBase64(query), patients));
            selectTexts(element, "detail", "valueBase64Binary").forEach(decodedText::addBase64);
            selectTexts(element, "detail", "value").forEach(decodedText::addBase64);
        }
    }

    private void addReference(JsonNode reference) {
        for (String url : selectTexts(reference, "reference")) {
            if (!url.startsWith("#")) {
                addUrl(url, patients);
            }
        }
        addIdentifiers(reference);
    }

    /** Adds the patients of {@code url}, which is known to refer to one. */
    static void addUrl(String url, PatientSet patients) {
        boolean isSearch = url.contains("?");
        if (FhirUrls.addLiteralReference(url, null, patients)
                || (isSearch && FhirUrls.addSearchParameters(url, true, patients))) {
            return;
        }
        // A search by other parameters names no patient, so its length is no reason to refuse the event.
        if (!isSearch || Bytes.fromUtf8(url).length() <= Limits.MAX_KEY_BYTES) {
            patients.addIdentifier(url);
        }
    }

    /** Adds identifiers in the syntax of a FHIR search token. */
    private void addIdentifiers(JsonNode owner) {
        addIdentifiers(owner, "identifier", "userId");
    }

    private void addIdentifiers(JsonNode owner, String... properties) {
        for (String property : properties) {
            for (JsonNode identifier : selectValues(owner, property)) {
                List<String> systems = selectTexts(identifier, "system");
                for (String value : selectTexts(identifier, "value")) {
                    String key =
                            systems.isEmpty() ? Hl7Identifiers.convertToKey(value) : systems.getFirst() + "|" + value;
                    patients.addIdentifier(key);
                    // One key suffices to report an oversize system, which each further key would copy.
                    if (key.length() - value.length() > Limits.MAX_KEY_BYTES) {
                        break;
                    }
                }
            }
        }
    }

    /** Tests the Coding or CodeableConcept {@code property}. */
    private static boolean hasCode(JsonNode element, String property, String code) {
        return hasText(element, code::equals, property, "code")
                || hasText(element, code::equals, property, "coding", "code");
    }

    private static boolean hasText(JsonNode element, Predicate<String> condition, String... path) {
        return element.has(path[0]) && selectTexts(element, path).stream().anyMatch(condition);
    }

    private static List<String> selectTexts(JsonNode element, String... path) {
        return element.has(path[0])
                ? selectValues(element, path).stream()
                        .map(value -> value.asString("").strip())
                        .filter(text -> !text.isEmpty())
                        .toList()
                : List.of();
    }

    /** An array stands for each of its elements. */
    static List<JsonNode> selectValues(JsonNode element, String... path) {
        List<JsonNode> values = new ArrayList<>(1);
        collectValues(element, path, 0, values);
        return values;
    }

    private static void collectValues(JsonNode node, String[] path, int depth, List<JsonNode> values) {
        if (node.isArray()) {
            node.forEach(item -> collectValues(item, path, depth, values));
        } else if (depth == path.length) {
            values.add(node);
        } else if (node.hasNonNull(path[depth])) {
            collectValues(node.path(path[depth]), path, depth + 1, values);
        }
    }
}
