package org.balvane.auditlog.gateway.http;

import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.input.PrintableText;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.gateway.http.SearchResult.Event;
import tools.jackson.databind.JsonNode;

/** Turns one audit event into the cells of an accounting of accesses. */
final class AccountingRow {
    static final List<String> COLUMNS =
            List.of("When", "Who", "Action", "Patient", "What", "Outcome", "From", "Log entry");

    private static final String WITHHELD_AGENT = "(withheld: another patient)";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss xxx", Locale.ROOT);
    private static final Map<String, String> ACTIONS =
            Map.of("C", "Create", "R", "Read", "U", "Update", "D", "Delete", "E", "Execute");
    private static final Map<String, String> OUTCOMES =
            Map.of("0", "Success", "4", "Minor failure", "8", "Serious failure", "12", "Major failure");

    private AccountingRow() {}

    /** An accounting for {@code subjects}, the ids of one patient, may be handed to that patient, so it shows nothing of the other patients of an event. */
    static List<String> formatCells(Event event, List<PatientId> subjects, ZoneId zone) {
        EventPatients patients = new EventPatients(event, subjects);
        EventTree tree = patients.getTree();
        JsonNode resource = tree.resource();
        boolean hasOtherPatient = patients.hasOtherPatient();
        List<JsonNode> allAgents = EventTree.selectElements(resource, "agent");
        List<JsonNode> agents = allAgents.stream()
                .filter(agent -> !patients.describesOtherPatient("agent", agent))
                .toList();
        return Stream.of(
                        formatTime(resource, zone),
                        joinTexts(Stream.concat(
                                agents.stream().map(agent -> describeParticipant(tree, agent)),
                                Stream.of(agents.size() < allAgents.size() ? WITHHELD_AGENT : ""))),
                        joinTexts(Stream.concat(
                                selectTexts(resource, "action").map(code -> ACTIONS.getOrDefault(code, code)),
                                Stream.of("type", "subtype", "category.coding", "code.coding", "purposeOfEvent.coding")
                                        .flatMap(path -> EventTree.selectElements(resource, path).stream())
                                        .map(coding -> selectTexts(coding, "display", "code")
                                                .findFirst()
                                                .orElse("")))),
                        joinTexts(Stream.concat(
                                patients.listSubjectIds().stream().map(PatientId::toString),
                                Stream.of(hasOtherPatient ? describeOtherPatients(patients.countOtherIds()) : ""))),
                        hasOtherPatient
                                ? "(not shown: it may concern others)"
                                : joinTexts(EventTree.selectElements(resource, "entity").stream()
                                        .filter(entity -> !patients.namesAnyPatient(entity))
                                        .map(entity -> describeParticipant(tree, entity))),
                        joinTexts(selectTexts(resource, "outcome", "outcome.code.code")
                                .map(code -> OUTCOMES.getOrDefault(code, code))),
                        joinTexts(Stream.concat(
                                selectSources(resource, patients),
                                agents.stream()
                                        .flatMap(agent -> selectTexts(agent, "network.address", "networkString")))),
                        event.entry().memberName() + " " + event.entry().shard() + "-"
                                + event.entry().index())
                .map(cell -> PrintableText.formatText(Bytes.fromUtf8(cell)))
                .toList();
    }

    /** A time without an offset is shown as the event states it, since its zone is unknown. */
    private static String formatTime(JsonNode resource, ZoneId zone) {
        String stated = selectTexts(resource, "occurredDateTime", "period.start", "occurredPeriod.start", "recorded")
                .findFirst()
                .orElse("not stated");
        TimeSpan time = TimeSpan.parse(stated);
        return time != null && stated.matches(".*T.*(Z|[+-]\\d\\d:\\d\\d)")
                ? TIME_FORMAT.format(time.start().atZone(zone))
                : stated;
    }

    private static String describeOtherPatients(int idCount) {
        return idCount == 0 ? "and possibly another patient" : "and " + idCount + " other patient ids";
    }

    /** The observer of an event may be a patient. */
    private static Stream<String> selectSources(JsonNode resource, EventPatients patients) {
        return patients.describesOtherPatient("source", resource.path("source"))
                ? Stream.empty()
                : selectTexts(
                        resource,
                        "source.site",
                        "source.observer.display",
                        "source.observer.reference",
                        "source.observer.identifier.value",
                        "source.identifier.value");
    }

    private static String describeParticipant(EventTree tree, JsonNode participant) {
        String name = selectTexts(
                        participant, "name", "who.display", "what.display", "reference.display", "description")
                .findFirst()
                .orElse("");
        String ids = EventPatients.listIds(tree, participant).distinct().collect(Collectors.joining(", "));
        String text = name.isEmpty() || ids.isEmpty() ? name + ids : name + " (" + ids + ")";
        return text.isEmpty() && participant.has("query") ? "a search" : text;
    }

    private static Stream<String> selectTexts(JsonNode root, String... paths) {
        return Stream.of(paths)
                .flatMap(path -> EventTree.selectElements(root, path).stream())
                .map(element -> element.asString("").strip())
                .filter(text -> !text.isEmpty());
    }

    private static String joinTexts(Stream<String> texts) {
        return texts.filter(text -> !text.isEmpty()).distinct().collect(Collectors.joining("; "));
    }
}
