package org.balvane.auditlog.client.event;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * An audit event as a FHIR resource, for searches and reports.
 *
 * @param json the stored bytes of {@code resource}, or the conversion of an ATNA message
 * @param bundle the one-event Bundle that states its server and holds what it refers to, or a missing node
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
                return new EventTree(
                        stored,
                        JsonRecords.parse(stored),
                        event.bundleSlices().isEmpty()
                                ? MissingNode.getInstance()
                                : JsonRecords.parse(AuditEvent.joinSlices(event.bundleSlices())));
            }
            JsonNode converted = AtnaConverter.convertMessage(stored);
            return new EventTree(Bytes.fromUtf8(converted.toString()), converted, MissingNode.getInstance());
        } catch (XMLStreamException | RuntimeException _) {
            // An entry cannot be removed, so a parser's failure on it must not fail every later search.
            return null;
        }
    }

    /** Returns null unless {@code record} is one well-formed event. */
    public static @Nullable EventTree parseRecord(Bytes record) {
        return parseOnlyEvent(EventExtractor.extractEvents(record));
    }

    /** Like {@link #parseRecord}. */
    public static @Nullable EventTree parseOnlyEvent(Extraction extraction) {
        return extraction.events().size() == 1 ? parse(extraction.events().getFirst()) : null;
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

    /** Returns the tokens of each element at {@code paths} in {@link #resource}. Those of one element name one thing. */
    public List<List<Token>> listTokensByElement(List<String> paths) {
        return streamElements(paths).map(this::listElementTokens).toList();
    }

    /** Returns whether an element at {@code paths} has no id, but refers to a resource that the record lacks, which may have any id. */
    public boolean hasUnresolvedReference(List<String> paths) {
        return streamElements(paths).anyMatch(element -> {
            String url = getUrl(element);
            return (url.startsWith("#") || url.startsWith("urn:uuid:") || url.contains("?"))
                    && listTargets(url).isEmpty()
                    && listElementTokens(element).stream()
                            .allMatch(token -> token.value().equals(url));
        });
    }

    private Stream<JsonNode> streamElements(List<String> paths) {
        return paths.stream().flatMap(path -> selectElements(resource, path).stream());
    }

    private List<Token> listElementTokens(JsonNode element) {
        List<Token> tokens = new ArrayList<>();
        addTokens(element, tokens);
        return tokens;
    }

    /** Takes a code, Coding, CodeableConcept, Identifier or Reference. A resource that the record holds adds its own names. */
    private void addTokens(JsonNode element, List<Token> tokens) {
        addValue(element.isValueNode() ? element : element.path("code"), element, tokens);
        addValue(element.path("value"), element, tokens);
        selectElements(element, "coding").forEach(coding -> addValue(coding.path("code"), coding, tokens));
        addIdentifiers(element, tokens);
        for (JsonNode extension : selectElements(element, "extension")) {
            if (extension.path("url").asString("").endsWith("/additionalIdentifier")) {
                addValue(extension.at("/valueIdentifier/value"), extension.path("valueIdentifier"), tokens);
            }
        }
        for (JsonNode reference : selectElements(element, "reference")) {
            addReference(reference.asString("").strip(), tokens);
        }
    }

    private void addReference(String url, List<Token> tokens) {
        if (url.isEmpty()) {
            return;
        }
        if (url.startsWith("#")) {
            listTargets(url).forEach(contained -> addIdentifiers(contained, tokens));
            return;
        }
        Token reference = Token.parseReference(url, findServer());
        tokens.add(reference);
        if (url.contains("?")) {
            FhirUrls.listSearchValues(url, "identifier")
                    .forEach(key -> addKey(Hl7Identifiers.convertToKey(key), tokens));
            FhirUrls.listSearchValues(url, "_id")
                    .forEach(id -> tokens.add(
                            Token.parseReference(url.substring(0, url.indexOf('?')) + "/" + id, findServer())));
        }
        for (JsonNode entry : listTargets(url)) {
            Token address = getAddress(entry);
            if (entry.path("resource").has("id") && !address.equals(reference)) {
                tokens.add(address);
            }
            addIdentifiers(entry.path("resource"), tokens);
        }
    }

    /** Returns the contained resources, or else the entries of {@link #bundle}, that {@code url} refers to. */
    private List<JsonNode> listTargets(String url) {
        if (url.startsWith("#")) {
            return selectElements(resource, "contained").stream()
                    .filter(contained -> contained.path("id").asString("").equals(url.substring(1)))
                    .toList();
        }
        Token reference = Token.parseReference(url, findServer());
        return selectElements(bundle, "entry").stream()
                .filter(entry -> entry.path("fullUrl").asString("").equals(url)
                        || getAddress(entry).equals(reference)
                        || (reference.system() == null
                                && getAddress(entry).value().equals(reference.value())))
                .toList();
    }

    private Token getAddress(JsonNode entry) {
        return new Token(
                findServer(entry.path("fullUrl").asString("")),
                entry.at("/resource/resourceType").asString("") + "/"
                        + entry.at("/resource/id").asString(""),
                true);
    }

    private static String getUrl(JsonNode element) {
        return element.path("reference").asString("").strip();
    }

    private static void addIdentifiers(JsonNode owner, List<Token> tokens) {
        selectElements(owner, "identifier")
                .forEach(identifier -> addValue(identifier.path("value"), identifier, tokens));
    }

    /** A value without a system may be an HL7 identifier or a resource's URL, as in ATNA, and then has that reading too. */
    private static void addValue(JsonNode value, JsonNode owner, List<Token> tokens) {
        String text = value.asString("").strip();
        String system = owner.path("system").asString("").strip();
        if (text.isEmpty()) {
            return;
        }
        if (system.isEmpty() && Hl7Identifiers.hasAuthority(text)) {
            Hl7Identifiers.convertToKeys(text).forEach(key -> addKey(key, tokens));
        }
        tokens.add(new Token(system.isEmpty() ? null : system, text, false));
        if (system.isEmpty()
                && text.startsWith("http")
                && Token.parseReference(text, null).system() != null) {
            tokens.add(Token.parseReference(text, null));
        }
    }

    private static void addKey(String key, List<Token> tokens) {
        int separatorIndex = key.indexOf('|');
        if (separatorIndex < key.length() - 1) {
            tokens.add(new Token(
                    separatorIndex <= 0 ? null : key.substring(0, separatorIndex),
                    key.substring(separatorIndex + 1),
                    false));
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
