package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.lookup.EventCriterion.Parameter;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** The parameters of a search for AuditEvents, as IHE's ITI-81 uses them. An unknown one is refused, since ignoring it would widen the answer. */
final class FhirSearchRequest {
    static final Set<String> PARAMETERS = listParameters();

    /** A comma separates alternatives unless a backslash escapes it. */
    private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\),");

    private FhirSearchRequest() {}

    private static Set<String> listParameters() {
        Set<String> names = new TreeSet<>(List.of(
                "patient",
                "patient.identifier",
                "date",
                "_lastUpdated",
                "member",
                "exclude_source",
                "_count",
                "_sort",
                "_summary",
                "_total",
                "_page",
                "_format",
                "_pretty"));
        Stream.of(Parameter.values()).map(Parameter::getLabel).forEach(names::add);
        List.copyOf(names).forEach(name -> names.add(name.replace(".identifier", ":identifier")));
        return names;
    }

    static LookupQuery parseQuery(Map<String, List<String>> parameters) {
        List<String> references = parameters.getOrDefault("patient", List.of());
        List<String> identifiers = listValues(parameters, "patient.identifier");
        if (references.size() + identifiers.size() > 1) {
            throw new FormatException(
                    "the query has several patient parameters; expected one, with commas between the names of one person");
        }
        List<Bytes> keys = Stream.concat(
                        references.stream()
                                .flatMap(value -> splitAlternatives("patient", value).stream())
                                .map(FhirSearchRequest::normalizePatient),
                        identifiers.stream().flatMap(value -> splitAlternatives("patient.identifier", value).stream()))
                .map(value -> value.startsWith("|") ? value.substring(1) : value)
                .map(Bytes::fromUtf8)
                .toList();
        List<EventCriterion> criteria = new ArrayList<>();
        for (Parameter parameter : Parameter.values()) {
            listValues(parameters, parameter.getLabel())
                    .forEach(value -> criteria.add(new EventCriterion(parameter, listSpellings(parameter, value))));
        }
        return LookupQuery.forEvents(keys, criteria)
                .withEventOrRecordedPeriod(FhirDates.parsePeriod("date", listValues(parameters, "date")))
                .withSavePeriod(FhirDates.parsePeriod("_lastUpdated", listValues(parameters, "_lastUpdated")))
                .withMembers(parameters.getOrDefault("member", List.of()).toArray(String[]::new))
                .withExcludedSources(listValues(parameters, "exclude_source").toArray(String[]::new));
    }

    /** No event has a patient such as {@code patient/17} or a person's name, so the answer would be complete and empty. */
    private static String normalizePatient(String value) {
        if (value.matches("[^/|:^\\s]+")) {
            return "Patient/" + value;
        }
        if (!value.matches("urn:.*|.*[|^].*") && !PatientId.parse(value).key().matches("Patient/[^/;\\s]+")) {
            throw new FormatException("patient is '" + value + "'; expected Patient/ID, its URL, or SYSTEM|VALUE");
        }
        return value;
    }

    /** An entity that ATNA names by an HL7 identifier is converted to {@code SYSTEM|VALUE}. An agent keeps both forms. */
    private static List<String> listSpellings(Parameter parameter, String value) {
        boolean isEntity = parameter == Parameter.ENTITY || parameter == Parameter.ENTITY_IDENTIFIER;
        return splitAlternatives(parameter.getLabel(), value).stream()
                .flatMap(text -> isEntity && text.contains("^")
                        ? Stream.of(text, PatientId.parse(text).key())
                        : Stream.of(text))
                .distinct()
                .toList();
    }

    /** Clients write an identifier's parameter as a chain or with a modifier. */
    private static List<String> listValues(Map<String, List<String>> parameters, String name) {
        return Stream.of(name, name.replace(".identifier", ":identifier"))
                .distinct()
                .flatMap(spelling -> parameters.getOrDefault(spelling, List.of()).stream())
                .toList();
    }

    private static List<String> splitAlternatives(String name, String value) {
        List<String> alternatives = Arrays.stream(SEPARATOR.split(value, -1))
                .map(alternative ->
                        alternative.replaceAll("\\\\([,|$\\\\])", "$1").strip())
                .toList();
        if (alternatives.stream().anyMatch(alternative -> alternative.isEmpty() || alternative.endsWith("|"))) {
            throw new FormatException(name + " has an empty value; expected a reference, VALUE or SYSTEM|VALUE");
        }
        return alternatives;
    }
}
