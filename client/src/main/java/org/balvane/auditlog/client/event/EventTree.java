package org.balvane.auditlog.client.event;

import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLStreamException;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * An audit event as a FHIR resource, for searches and reports.
 *
 * @param json the stored bytes of {@code resource}, or the conversion of an ATNA message
 * @param bundle the stored Bundle that states its server and holds what it refers to, or a missing node
 */
public record EventTree(Bytes json, JsonNode resource, JsonNode bundle) {
    /**
     * A code or identifier, or a reference as {@code Type/id}.
     *
     * @param system of a reference, its normalized server. Null if the event does not state it
     */
    public record Token(@Nullable String system, String value, boolean isReference) {
        /** Parses a literal reference, which is of {@code defaultServer} if it is relative. */
        public static Token parseReference(String url, @Nullable String defaultServer) {
            FhirUrls.Address address = FhirUrls.parseAddress(url, defaultServer);
            return new Token(address.server(), address.url(), true);
        }
    }

    /** Returns null if {@code event} is malformed. */
    public static @Nullable EventTree parse(AuditEvent event) {
        Bytes stored = event.resource();
        try {
            if (stored.length() > 0 && stored.array()[stored.offset()] == '{') {
                Bytes data = event.data();
                return new EventTree(
                        stored,
                        JsonRecords.parse(stored),
                        data.length() == stored.length() ? MissingNode.getInstance() : findBundle(data));
            }
            JsonNode converted = AtnaConverter.convertMessage(stored);
            return new EventTree(Bytes.fromUtf8(converted.toString()), converted, MissingNode.getInstance());
        } catch (FormatException | XMLStreamException _) {
            return null;
        }
    }

    /** Returns null unless {@code record} is one well-formed event. */
    public static @Nullable EventTree parseRecord(Bytes record) {
        return parseOnlyEvent(EventExtractor.extractEvents(record));
    }

    /** Like {@link #parseRecord}. Whoever can make a database log a statement can quote an event in it, so that is none. */
    public static @Nullable EventTree parseOnlyEvent(Extraction extraction) {
        return extraction.events().size() == 1 && extraction.isSplittable()
                ? parse(extraction.events().getFirst())
                : null;
    }

    private static JsonNode findBundle(Bytes data) {
        try {
            JsonNode container = JsonRecords.parse(data);
            return container.path("resourceType").asString("").equals("Bundle") ? container : MissingNode.getInstance();
        } catch (FormatException _) {
            return MissingNode.getInstance();
        }
    }

    /** Returns the elements at {@code path}, whose names are separated by dots. An array stands for each of its elements. */
    public static List<JsonNode> selectElements(JsonNode root, String path) {
        return FhirResource.selectValues(root, path.split("\\.", -1));
    }

    /** Returns the tokens of the elements at {@code paths} in {@code root}, which is {@link #resource} or a part of it. */
    public List<Token> listTokens(JsonNode root, List<String> paths) {
        List<Token> tokens = new ArrayList<>();
        paths.forEach(path -> selectElements(root, path).forEach(element -> addTokens(element, tokens)));
        return tokens;
    }

    /** Takes a code, Coding, CodeableConcept, Identifier or Reference. A resource that the record holds adds its own names. */
    private void addTokens(JsonNode element, List<Token> tokens) {
        addValue(element.isValueNode() ? element : element.path("code"), element, tokens);
        addValue(element.path("value"), element, tokens);
        selectElements(element, "coding").forEach(coding -> addValue(coding.path("code"), coding, tokens));
        addIdentifiers(element, tokens);
        String url = element.path("reference").asString("").strip();
        if (url.startsWith("#")) {
            selectElements(resource, "contained").stream()
                    .filter(contained -> contained.path("id").asString("").equals(url.substring(1)))
                    .forEach(contained -> addIdentifiers(contained, tokens));
        } else if (!url.isEmpty()) {
            Token reference = Token.parseReference(url, findServer());
            tokens.add(reference);
            for (JsonNode entry : selectElements(bundle, "entry")) {
                JsonNode target = entry.path("resource");
                String fullUrl = entry.path("fullUrl").asString("");
                Token address = new Token(
                        findServer(fullUrl),
                        target.path("resourceType").asString("") + "/"
                                + target.path("id").asString(""),
                        true);
                if (fullUrl.equals(url) || address.equals(reference)) {
                    if (target.has("id") && !address.equals(reference)) {
                        tokens.add(address);
                    }
                    addIdentifiers(target, tokens);
                }
            }
        }
    }

    private static void addIdentifiers(JsonNode owner, List<Token> tokens) {
        selectElements(owner, "identifier")
                .forEach(identifier -> addValue(identifier.path("value"), identifier, tokens));
    }

    private static void addValue(JsonNode value, JsonNode owner, List<Token> tokens) {
        String text = value.asString("").strip();
        String system = owner.path("system").asString("").strip();
        if (!text.isEmpty()) {
            tokens.add(new Token(system.isEmpty() ? null : system, text, false));
        }
    }

    /** Returns the server of the event's relative references. The event is the first entry of a Bundle that the gateway made. */
    private @Nullable String findServer() {
        return findServer(bundle.at("/entry/0/fullUrl").asString(""));
    }

    private @Nullable String findServer(String fullUrl) {
        String server = FhirUrls.parseAddress(fullUrl, null).server();
        return server != null
                ? server
                : selectElements(bundle, "link").stream()
                        .filter(link -> link.path("relation").asString("").equals("self"))
                        .findFirst()
                        .map(link -> FhirUrls.findSearchServer(link.path("url").asString("")))
                        .orElse(null);
    }
}
