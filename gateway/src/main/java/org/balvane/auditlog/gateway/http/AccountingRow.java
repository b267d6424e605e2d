package org.balvane.auditlog.gateway.http;

import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.Extraction;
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

    private static final int MAX_LISTED_COUNT = 5;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss xxx", Locale.ROOT);
    private static final Map<String, String> ACTIONS =
            Map.of("C", "Create", "R", "Read", "U", "Update", "D", "Delete", "E", "Execute");
    private static final Map<String, String> OUTCOMES =
            Map.of("0", "Success", "4", "Minor failure", "8", "Serious failure", "12", "Major failure");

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

    private AccountingRow() {}

    /** An accounting for {@code subjects}, the ids of one patient, may be handed to that patient, so it shows nothing of the other patients of an event. */
    static List<String> formatCells(Event event, List<PatientId> subjects, ZoneId zone) {
        Extraction extraction = EventExtractor.extractEvents(event.data());
        EventTree tree = Objects.requireNonNull(EventTree.parseOnlyEvent(extraction));
        JsonNode resource = tree.resource();
        List<PatientId> patients = extraction.events().getFirst().patients();
        PatientSet allIds = new PatientSet(patients);
        PatientSet shownIds = subjects.isEmpty() ? allIds : addAliases(tree, subjects);
        List<PatientId> shown = patients.stream().filter(shownIds::contains).toList();
        int hiddenCount = patients.size() - shown.size();
        List<JsonNode> agents = EventTree.selectElements(resource, "agent").stream()
                .filter(agent ->
                        hiddenCount == 0 || !namesPatient(tree, agent, allIds) || namesPatient(tree, agent, shownIds))
                .toList();
        return Stream.of(
                        formatTime(resource, zone),
                        // Who accessed is the purpose of an accounting, so this list is never shortened.
                        agents.stream()
                                .map(agent -> describeParticipant(tree, agent))
                                .filter(text -> !text.isEmpty())
                                .distinct()
                                .collect(Collectors.joining("; ")),
                        joinTexts(Stream.concat(
                                selectTexts(resource, "action").map(code -> ACTIONS.getOrDefault(code, code)),
                                Stream.of("type", "subtype", "category.coding", "code.coding", "purposeOfEvent.coding")
                                        .flatMap(path -> EventTree.selectElements(resource, path).stream())
                                        .map(coding -> selectTexts(coding, "display", "code")
                                                .findFirst()
                                                .orElse("")))),
                        joinTexts(Stream.concat(
                                shown.stream().map(PatientId::toString),
                                Stream.of(hiddenCount == 0 ? "" : "and " + hiddenCount + " other patient ids"))),
                        hiddenCount > 0
                                ? "(not shown: it may concern others)"
                                : joinTexts(EventTree.selectElements(resource, "entity").stream()
                                        .filter(entity -> !namesPatient(tree, entity, allIds))
                                        .map(entity -> describeParticipant(tree, entity))),
                        joinTexts(selectTexts(resource, "outcome", "outcome.code.code")
                                .map(code -> OUTCOMES.getOrDefault(code, code))),
                        joinTexts(Stream.concat(
                                selectTexts(
                                        resource,
                                        "source.site",
                                        "source.observer.display",
                                        "source.observer.reference",
                                        "source.observer.identifier.value",
                                        "source.identifier.value"),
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

    /** Returns {@code subjects} and the other ids that an event gives in the same reference, such as a record number. */
    private static PatientSet addAliases(EventTree tree, List<PatientId> subjects) {
        PatientSet queried = new PatientSet(subjects);
        List<PatientId> aliases = new ArrayList<>(subjects);
        Stream.of("entity", "agent")
                .flatMap(path -> EventTree.selectElements(tree.resource(), path).stream())
                .filter(participant -> namesPatient(tree, participant, queried))
                .forEach(participant -> listIds(tree, participant)
                        .map(PatientId::parse)
                        .filter(id -> !queried.contains(id))
                        .forEach(aliases::add));
        return new PatientSet(aliases);
    }

    private static boolean namesPatient(EventTree tree, JsonNode participant, PatientSet patients) {
        return listIds(tree, participant).map(PatientId::parse).anyMatch(patients::contains);
    }

    private static String describeParticipant(EventTree tree, JsonNode participant) {
        String name = selectTexts(
                        participant, "name", "who.display", "what.display", "reference.display", "description")
                .findFirst()
                .orElse("");
        String ids = listIds(tree, participant).distinct().collect(Collectors.joining(", "));
        String text = name.isEmpty() || ids.isEmpty() ? name + ids : name + " (" + ids + ")";
        return text.isEmpty() && participant.has("query") ? "a search" : text;
    }

    private static Stream<String> listIds(EventTree tree, JsonNode participant) {
        return tree
                .listTokens(participant, List.of("who", "what", "reference", "userId", "identifier", "altId"))
                .stream()
                .map(token -> token.system() == null
                        ? token.value()
                        : token.system() + (token.isReference() ? "/" : "|") + token.value());
    }

    private static Stream<String> selectTexts(JsonNode root, String... paths) {
        return Stream.of(paths)
                .flatMap(path -> EventTree.selectElements(root, path).stream())
                .map(element -> element.asString("").strip())
                .filter(text -> !text.isEmpty());
    }

    private static String joinTexts(Stream<String> texts) {
        List<String> distinct = texts.filter(text -> !text.isEmpty()).distinct().toList();
        return String.join("; ", distinct.subList(0, Math.min(distinct.size(), MAX_LISTED_COUNT)))
                + (distinct.size() > MAX_LISTED_COUNT ? "; and " + (distinct.size() - MAX_LISTED_COUNT) + " more" : "");
    }
}
