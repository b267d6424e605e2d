package org.balvane.auditlog.client.lookup;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.EventTree.Token;
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.format.FormatException;

/**
 * A condition on audit events, as one parameter of a FHIR search states it.
 *
 * @param values alternatives: references, or tokens as {@code VALUE}, {@code SYSTEM|VALUE} or {@code |VALUE}
 */
public record EventCriterion(Parameter parameter, List<String> values) {
    /** The code systems that R4 has moved from the first base, which STU3 and ITI-81 use, to the second. */
    private static final Pattern HL7_SYSTEM_BASE =
            Pattern.compile("^http://(?:hl7\\.org/fhir|terminology\\.hl7\\.org/CodeSystem)/");

    private static final Set<String> DICOM_SYSTEMS = Set.of(
            "http://dicom.nema.org/resources/ontology/DCM",
            "http://nema.org/dicom/dicm",
            "urn:oid:1.2.840.10008.2.16.4");

    /** Only {@code MISMATCH} rules an event out. */
    enum Comparison {
        MATCH,
        MISMATCH,
        /** The value is equal, but the event does not show whether its system or server is. */
        UNKNOWN_SYSTEM,
        /** The event refers to a resource that its record lacks. */
        UNRESOLVED
    }

    /** The search parameters of AuditEvent, with their elements in FHIR STU3, R4 and R5. */
    public enum Parameter {
        AGENT("agent", true, "agent.who", "agent.reference", "agent.userId"),
        AGENT_IDENTIFIER("agent.identifier", false, "agent.who", "agent.reference", "agent.userId"),
        ENTITY("entity", true, "entity.what", "entity.reference", "entity.identifier"),
        ENTITY_IDENTIFIER("entity.identifier", false, "entity.what", "entity.reference", "entity.identifier"),
        ENTITY_ROLE("entity-role", false, "entity.role"),
        ENTITY_TYPE("entity-type", false, "entity.type"),
        SOURCE("source", true, "source.observer", "source.identifier"),
        SOURCE_IDENTIFIER("source.identifier", false, "source.observer", "source.identifier"),
        ADDRESS("address", false, "agent.network.address", "agent.networkString"),
        ACTION("action", false, "action"),
        OUTCOME("outcome", false, "outcome", "outcome.code"),
        TYPE("type", false, "type", "category"),
        SUBTYPE("subtype", false, "subtype", "code");

        private final String label;
        private final boolean takesReferences;

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<String> paths;

        Parameter(String label, boolean takesReferences, String... paths) {
            this.label = label;
            this.takesReferences = takesReferences;
            this.paths = List.of(paths);
        }

        @JsonValue
        public String getLabel() {
            return label;
        }

        public boolean isAgent() {
            return this == AGENT || this == AGENT_IDENTIFIER;
        }

        public boolean matchesIds() {
            return takesReferences || label.endsWith(".identifier");
        }

        public List<String> getPaths() {
            return paths;
        }
    }

    public EventCriterion {
        values = List.copyOf(values);
        if (values.isEmpty() || values.stream().anyMatch(value -> value.isBlank() || value.endsWith("|"))) {
            throw new FormatException(parameter.label + " has an empty value; expected VALUE or SYSTEM|VALUE");
        }
    }

    /** Returns whether {@code event} certainly meets this criterion. */
    public boolean matchesEvent(EventTree event) {
        return compareEvent(event) == Comparison.MATCH;
    }

    Comparison compareEvent(EventTree event) {
        List<Token> tokens = event.listTokens(event.resource(), parameter.paths);
        if (tokens.stream().anyMatch(token -> matchesAnyValue(token, true))) {
            return Comparison.MATCH;
        }
        if (tokens.stream().anyMatch(token -> matchesAnyValue(token, false))) {
            return Comparison.UNKNOWN_SYSTEM;
        }
        return parameter.matchesIds() && event.hasUnresolvedReference(parameter.paths)
                ? Comparison.UNRESOLVED
                : Comparison.MISMATCH;
    }

    /** Returns the origin of each matching element of {@code event}, unless that is a code or the query states its server or system. */
    List<Origin> listOrigins(EventTree event, String memberName) {
        return parameter.matchesIds()
                ? event.listTokensByElement(parameter.paths).stream()
                        .map(tokens -> tokens.stream()
                                .filter(token -> matchesAnyValue(token, true))
                                .toList())
                        .filter(tokens -> !tokens.isEmpty() && tokens.stream().noneMatch(this::isQualified))
                        .map(tokens -> createOrigin(tokens.getFirst(), memberName))
                        .toList()
                : List.of();
    }

    private Origin createOrigin(Token token, String memberName) {
        String system = token.system();
        String matchingValue = values.stream()
                .filter(value -> matchesValue(token, value, true))
                .findFirst()
                .orElseThrow();
        return new Origin(
                parameter.label + "=" + matchingValue,
                token.value(),
                system != null,
                system == null ? memberName : system);
    }

    private boolean matchesAnyValue(Token token, boolean isCertain) {
        return values.stream().anyMatch(value -> matchesValue(token, value, isCertain));
    }

    private boolean isQualified(Token token) {
        if (!token.isReference()) {
            return values.stream().anyMatch(value -> !value.equals(token.value()) && matchesValue(token, value, true));
        }
        // A reference without a type is a URN, which is unique.
        return !token.value().contains("/")
                || values.stream()
                        .map(value -> Token.parseReference(value, null))
                        .anyMatch(value -> value.system() != null && value.equals(token));
    }

    private boolean matchesValue(Token token, String value, boolean isCertain) {
        if (parameter == Parameter.ADDRESS) {
            return token.value().toLowerCase(Locale.ROOT).contains(value.toLowerCase(Locale.ROOT));
        }
        if (token.isReference()) {
            Token expected = Token.parseReference(value, null);
            return parameter.takesReferences
                    && (token.value().equals(expected.value()) || token.value().endsWith("/" + value))
                    && matchesSystem(token, expected, isCertain);
        }
        int separatorIndex = value.indexOf('|');
        if (token.value().equals(value) || separatorIndex <= 0) {
            return token.value().equals(value)
                    || (separatorIndex == 0
                            && token.system() == null
                            && token.value().equals(value.substring(1)));
        }
        Token expected = new Token(value.substring(0, separatorIndex), value.substring(separatorIndex + 1), false);
        // The system of a bare code follows from its element.
        boolean isBareCode =
                token.system() == null && (parameter == Parameter.ACTION || parameter == Parameter.OUTCOME);
        return token.value().equals(expected.value()) && (isBareCode || matchesSystem(token, expected, isCertain));
    }

    private boolean matchesSystem(Token token, Token expected, boolean isCertain) {
        String system = token.system();
        String expectedSystem = expected.system();
        if (expectedSystem == null || system == null) {
            return expectedSystem == null || !isCertain;
        }
        if (parameter.matchesIds()) {
            return system.equals(expectedSystem);
        }
        // A code system may have both an OID and a URL.
        return normalizeCodeSystem(system).equals(normalizeCodeSystem(expectedSystem))
                || (!isCertain && system.startsWith("urn:oid:") != expectedSystem.startsWith("urn:oid:"));
    }

    private static String normalizeCodeSystem(String system) {
        return DICOM_SYSTEMS.contains(system)
                ? "DCM"
                : HL7_SYSTEM_BASE.matcher(system).replaceFirst("HL7/");
    }

    @Override
    public String toString() {
        return parameter.label + "=" + String.join(",", values);
    }
}
