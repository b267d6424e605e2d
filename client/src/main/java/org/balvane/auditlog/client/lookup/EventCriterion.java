package org.balvane.auditlog.client.lookup;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Optional;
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
    /** The search parameters of AuditEvent, with their elements in FHIR STU3, R4 and R5. */
    public enum Parameter {
        AGENT("agent", true, "agent.who", "agent.reference", "agent.userId", "agent.altId"),
        AGENT_IDENTIFIER("agent.identifier", false, "agent.who", "agent.reference", "agent.userId", "agent.altId"),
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

        private boolean matchesIds() {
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

    /** Returns the tokens of {@code event} that match, or that would if the event stated the queried system or server. */
    List<Token> findTokens(EventTree event, boolean isCertain) {
        return event.listTokens(event.resource(), parameter.paths).stream()
                .filter(token -> values.stream().anyMatch(value -> matchesValue(token, value, isCertain)))
                .toList();
    }

    /** Returns the origin of the matching {@code tokens}, unless they are codes or the query states the server or system of one. */
    Optional<Origin> findOrigin(List<Token> tokens, String memberName) {
        if (!parameter.matchesIds() || tokens.stream().anyMatch(this::isQualified)) {
            return Optional.empty();
        }
        Token token = tokens.getFirst();
        String system = token.system();
        return values.stream()
                .filter(value -> matchesValue(token, value, true))
                .findFirst()
                .map(value -> new Origin(
                        parameter.label + "=" + value,
                        token.value(),
                        system != null,
                        system == null ? memberName : system));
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

    private static boolean matchesSystem(Token token, Token expected, boolean isCertain) {
        return expected.system() == null
                || expected.system().equals(token.system())
                || (!isCertain && token.system() == null);
    }

    @Override
    public String toString() {
        return parameter.label + "=" + String.join(",", values);
    }
}
