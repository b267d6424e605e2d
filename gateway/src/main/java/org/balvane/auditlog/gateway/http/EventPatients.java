package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.gateway.http.SearchResult.Event;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Separates the patient of an accounting from the other patients of one event. A patient need not have an id, so whatever may be a
 * patient and has none of the subject's ids is another one. An accounting without subjects has no other patients.
 */
final class EventPatients {
    /** The object roles user, doctor, security user, security user group and provider. */
    private static final List<String> STAFF_ROLES = List.of("6", "7", "11", "12", "15");

    private static final String PATIENT_TYPE = "Patient";
    /** The references of an agent or entity in STU3, R4 and R5. */
    private static final List<String> REFERENCE_PROPERTIES = List.of("who", "what", "reference");

    private static final List<String> ID_PROPERTIES =
            List.of("who", "what", "reference", "userId", "identifier", "altId");
    /** The references that are to a patient unless they state another type. */
    private static final Set<String> PATIENT_PROPERTIES = Set.of("patient", "subject", "beneficiary");

    /** Equal keys are one person unless both state a server and those differ. */
    private record PatientSet(Map<String, List<PatientId>> idsByKey) {
        PatientSet(List<PatientId> ids) {
            this(ids.stream().collect(Collectors.groupingBy(PatientId::key)));
        }

        boolean contains(PatientId id) {
            return idsByKey.getOrDefault(id.key(), List.of()).stream()
                    .anyMatch(other -> other.server() == null || id.server() == null || other.equals(id));
        }
    }

    private final EventTree tree;
    private final List<PatientId> ids;
    private final PatientSet allIds;
    private final PatientSet subjectIds;
    private final boolean hasSubjects;
    /** Whether the entry is this event alone, and all its patients could be read. */
    private final boolean isWholeEntry;
    /** The types of the resources that the record holds, by the reference to each. */
    private final Map<String, String> typesByUrl = new HashMap<>();

    /** {@code subjects} are the ids of one patient, or empty. */
    EventPatients(Event event, List<PatientId> subjects) {
        Extraction extraction = EventExtractor.extractEvents(event.data());
        tree = Objects.requireNonNull(EventTree.parseOnlyEvent(extraction));
        ids = extraction.events().getFirst().patients();
        allIds = new PatientSet(ids);
        hasSubjects = !subjects.isEmpty();
        subjectIds = hasSubjects ? addAliases(tree, subjects) : allIds;
        isWholeEntry = event.entry().eventIndex() == null
                && extraction.isComplete()
                && extraction.remainders().isEmpty()
                && extraction.mentions().isEmpty();
        for (JsonNode contained : EventTree.selectElements(tree.resource(), "contained")) {
            typesByUrl.put("#" + getText(contained, "id"), getText(contained, "resourceType"));
        }
        for (JsonNode entry : EventTree.selectElements(tree.bundle(), "entry")) {
            if (!getText(entry, "fullUrl").isEmpty()) {
                typesByUrl.put(getText(entry, "fullUrl"), getText(entry.path("resource"), "resourceType"));
            }
        }
    }

    EventTree getTree() {
        return tree;
    }

    boolean hasId(PatientId id) {
        return allIds.contains(id);
    }

    List<PatientId> listSubjectIds() {
        return ids.stream().filter(subjectIds::contains).toList();
    }

    int countOtherIds() {
        return ids.size() - listSubjectIds().size();
    }

    /** Returns whether the event, or a resource that its record holds, may describe another patient. */
    boolean hasOtherPatient() {
        return countOtherIds() > 0
                || describesOtherPatient("", tree.bundle().isMissingNode() ? tree.resource() : tree.bundle());
    }

    /** Returns whether the disclosure of the event's entry may hold another patient's data. */
    boolean isSharedEntry() {
        return hasSubjects && (!isWholeEntry || hasOtherPatient());
    }

    /** Returns whether the agent or entity {@code participant} has the id of any patient of the event. */
    boolean namesAnyPatient(JsonNode participant) {
        return listIds(tree, participant).map(PatientId::parse).anyMatch(allIds::contains);
    }

    /** Tests {@code element}, the value of the property {@code name}, and everything in it. */
    boolean describesOtherPatient(String name, JsonNode element) {
        if (!hasSubjects || !element.isContainer()) {
            return false;
        }
        if (element.isArray()) {
            return element.valueStream().anyMatch(item -> describesOtherPatient(name, item));
        }
        List<PatientId> elementIds = listElementIds(tree, name, element);
        boolean isSubject = elementIds.stream().anyMatch(subjectIds::contains);
        if (!isSubject && (elementIds.stream().anyMatch(allIds::contains) || mayBePatient(name, element))) {
            return true;
        }
        return element.propertyStream()
                .filter(property -> !isSubject || !REFERENCE_PROPERTIES.contains(property.getKey()))
                .anyMatch(property -> describesOtherPatient(property.getKey(), property.getValue()));
    }

    static Stream<String> listIds(EventTree tree, JsonNode participant) {
        return tree.listTokens(participant, ID_PROPERTIES).stream()
                .map(token -> token.system() == null
                        ? token.value()
                        : token.system() + (token.isReference() ? "/" : "|") + token.value());
    }

    private boolean mayBePatient(String name, JsonNode element) {
        if (element.has("resourceType")) {
            return getText(element, "resourceType").equals(PATIENT_TYPE);
        }
        return switch (name) {
            case "agent" ->
                listCodes(element, "role").contains("PAT")
                        || listCodes(element, "type").contains("PAT");
            case "entity" -> mayBePatientEntity(element);
            default ->
                findType(element).equals(PATIENT_TYPE)
                        || (PATIENT_PROPERTIES.contains(name)
                                && findType(element).isEmpty());
        };
    }

    /** The code 1 is the role "patient" and the type "person". A person that is no staff, and an entity of no stated kind, may be patients too. */
    private boolean mayBePatientEntity(JsonNode entity) {
        List<String> roles = listCodes(entity, "role");
        List<String> types = listCodes(entity, "type");
        if (roles.contains("1") || types.contains(PATIENT_TYPE)) {
            return true;
        }
        return (types.contains("1")
                        ? roles.stream().noneMatch(STAFF_ROLES::contains)
                        : types.isEmpty() && roles.isEmpty())
                && !entity.has("query")
                && Stream.of("what", "reference", "identifier", "name", "description")
                        .anyMatch(entity::has)
                && REFERENCE_PROPERTIES.stream()
                        .allMatch(property -> findType(entity.path(property)).isEmpty());
    }

    /** Returns the type that {@code reference} refers to, which is empty if unknown. A literal patient has an id, so any URL stands for itself. */
    private String findType(JsonNode reference) {
        String url = getText(reference, "reference");
        String type = typesByUrl.getOrDefault(url, getText(reference, "type"));
        return type.isEmpty() && !url.startsWith("#") && !url.startsWith("urn:")
                ? url
                : type.substring(type.lastIndexOf('/') + 1);
    }

    /** Returns the ids of an agent, an entity, a reference or a Patient. */
    private static List<PatientId> listElementIds(EventTree tree, String name, JsonNode element) {
        if (element.has("resourceType")) {
            if (!getText(element, "resourceType").equals(PATIENT_TYPE)) {
                return List.of();
            }
            // The id of a contained resource has no meaning outside the event.
            return Stream.concat(
                            listIds(tree, element),
                            name.equals("contained") || !element.has("id")
                                    ? Stream.empty()
                                    : Stream.of("Patient/" + getText(element, "id")))
                    .map(PatientId::parse)
                    .toList();
        }
        boolean isReference = element.path("reference").isString() || element.has("identifier");
        if (!isReference && !name.equals("agent") && !name.equals("entity")) {
            return List.of();
        }
        JsonNode participant = name.equals("agent") || name.equals("entity")
                ? element
                : JsonNodeFactory.instance.objectNode().set("what", element);
        return listIds(tree, participant).map(PatientId::parse).toList();
    }

    /** Returns {@code subjects} and the other ids that an event gives in the same reference, such as a record number. */
    private static PatientSet addAliases(EventTree tree, List<PatientId> subjects) {
        PatientSet queried = new PatientSet(subjects);
        List<PatientId> aliases = new ArrayList<>(subjects);
        for (String name : List.of("entity", "agent", "patient")) {
            for (JsonNode element : EventTree.selectElements(tree.resource(), name)) {
                List<PatientId> elementIds = listElementIds(tree, name, element);
                if (elementIds.stream().anyMatch(queried::contains)) {
                    elementIds.stream().filter(id -> !queried.contains(id)).forEach(aliases::add);
                }
            }
        }
        return new PatientSet(aliases);
    }

    /** Reads the Coding or CodeableConcept {@code property}. */
    private static List<String> listCodes(JsonNode element, String property) {
        return Stream.of(".code", ".coding.code")
                .flatMap(suffix -> EventTree.selectElements(element, property + suffix).stream())
                .map(code -> code.asString("").strip())
                .toList();
    }

    private static String getText(JsonNode element, String property) {
        return element.path(property).asString("").strip();
    }
}
