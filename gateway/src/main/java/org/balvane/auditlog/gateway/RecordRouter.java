package org.balvane.auditlog.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventReference;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/**
 * Selects the routing keys of every record that the gateway stores, from HTTP, files and syslog, and splits a record that holds
 * several events. Thread-safe.
 *
 * @param keyPointer selects further keys in JSON, or null
 * @param recordPointer selects the content of a shipper's JSON, or null
 */
public record RecordRouter(
        Function<Bytes, Extraction> extractor,
        @Nullable JsonPointer keyPointer,
        @Nullable JsonPointer recordPointer) {
    public static final RecordRouter DEFAULT = create(null, null);

    /** Up to this, an event is copied under each further patient's key, so that an index finds it in one step. */
    private static final int MAX_COPIED_BYTES = 64 * 1024;

    /**
     * A record, or one of the parts into which it is split.
     *
     * @param keys distinct: those of {@code keyPointer} or else the sender's, then the patients. It may be empty
     * @param senderKey the first key that {@code keyPointer} selects, or else the sender's, or null
     * @param references what is stored under some of {@code keys} instead of {@code content}
     * @param isEvent whether it is a well-formed event, and {@code keys} has all its patients
     */
    public record Part(
            AuditEvent content,
            List<Bytes> keys,
            @Nullable Bytes senderKey,
            Map<Bytes, Bytes> references,
            boolean isEvent) {
        /** Returns the class of this part's {@code entry}, which is not sliced, and has a copy under each of {@code keys}. */
        public EntryClass classifyEntry(Entry entry, Bytes sourceKey) {
            if (isEvent) {
                return EntryClass.classifyEvent(entry.key());
            }
            return entry.key().equals(sourceKey)
                    ? EntryClass.classifySourceRecord(entry)
                    : EntryClass.classifyRecord(entry);
        }

        /** Returns the length of the data under all keys. */
        public long computeStoredLength() {
            long length = 0;
            for (Bytes key : keys) {
                Bytes reference = references.get(key);
                length += reference == null ? content.getLength() : reference.length();
            }
            return length;
        }
    }

    /**
     * The result for one record.
     *
     * @param missingKeys why the record may have keys that no part has. No element quotes the record
     */
    public record Routing(List<Part> parts, List<String> missingKeys) {}

    public RecordRouter(Function<Bytes, Extraction> extractor, @Nullable JsonPointer keyPointer) {
        this(extractor, keyPointer, null);
    }

    /** Like {@link #create(JsonPointer, String)}, for records that wrap their content at {@code recordPointer} unless that is null. */
    public static RecordRouter create(
            @Nullable JsonPointer keyPointer, @Nullable JsonPointer recordPointer, @Nullable String fhirServer) {
        return recordPointer == null
                ? create(keyPointer, fhirServer)
                : new RecordRouter(
                        record -> EventExtractor.extractWrappedEvents(record, recordPointer, fhirServer),
                        keyPointer,
                        recordPointer);
    }

    /** {@code fhirServer} is the normalized server that relative references mean, or null. */
    public static RecordRouter create(@Nullable JsonPointer keyPointer, @Nullable String fhirServer) {
        return new RecordRouter(record -> EventExtractor.extractEvents(record, fhirServer), keyPointer);
    }

    /**
     * Routes {@code record}.
     *
     * @param value the tree in which {@code keyPointer} selects, or a missing node
     * @param senderKey the key that the request or source gives all its records, or null
     */
    public Routing routeRecord(Bytes record, JsonNode value, @Nullable Bytes senderKey) {
        Extraction extraction = extractor.apply(record);
        if (keyPointer == null && extraction.events().isEmpty()) {
            // The common case needs none of the collections below.
            List<Bytes> keys = senderKey == null ? List.of() : List.of(senderKey);
            AuditEvent content = new AuditEvent(List.of(record), record, List.of());
            return new Routing(List.of(new Part(content, keys, senderKey, Map.of(), false)), List.of());
        }
        List<AuditEvent> contents = listContents(record, extraction);
        Set<String> missingKeys = new LinkedHashSet<>();
        List<Bytes> recordKeys = selectKeys(value, missingKeys::add);
        Set<Bytes> unusedKeys = new HashSet<>(recordKeys);
        List<Part> parts = new ArrayList<>(contents.size());
        for (AuditEvent content : contents) {
            // A key that belongs to one of several events must not show the others.
            List<Bytes> keys = keyPointer == null || extraction.events().size() < 2 || contents.size() == 1
                    ? new ArrayList<>(recordKeys)
                    : selectKeysOfPart(content, missingKeys::add);
            if (keys.isEmpty() && senderKey != null) {
                keys.add(senderKey);
            }
            Bytes firstKey = keys.isEmpty() ? null : keys.getFirst();
            content.patients().forEach(patient -> addKey(keys, patient.key(), missingKeys::add));
            keys.forEach(unusedKeys::remove);
            List<Bytes> distinctKeys = keys.size() < 2 ? keys : List.copyOf(new LinkedHashSet<>(keys));
            boolean isEvent = extraction.isComplete()
                    && parts.size() < extraction.events().size();
            parts.add(new Part(
                    content,
                    distinctKeys,
                    firstKey,
                    isEvent ? createReferences(content, distinctKeys) : Map.of(),
                    isEvent && missingKeys.isEmpty()));
        }
        if (!unusedKeys.isEmpty()) {
            missingKeys.add(
                    "the record is split into its events, so key_pointer " + keyPointer + " must select in each event");
        }
        return new Routing(parts, List.copyOf(missingKeys));
    }

    /** The event stays under the first key and its first patient's, and under each key that a reader cannot derive from it. */
    private static Map<Bytes, Bytes> createReferences(AuditEvent event, List<Bytes> keys) {
        if ((event.patients().size() - 1L) * event.getLength() <= MAX_COPIED_BYTES
                || event.getLength() > Limits.MAX_ENTRY_BYTES) {
            return Map.of();
        }
        Set<Bytes> patientKeys = event.patients().stream()
                .map(patient -> Bytes.fromUtf8(patient.key()))
                .collect(Collectors.toSet());
        List<Bytes> storedKeys = keys.stream().filter(patientKeys::contains).toList();
        if (storedKeys.isEmpty()) {
            return Map.of();
        }
        Bytes reference = new EventReference(storedKeys.getFirst(), Hash.compute(event.data())).encode();
        return storedKeys.stream().skip(1).collect(Collectors.toMap(key -> key, _ -> reference));
    }

    private static List<AuditEvent> listContents(Bytes record, Extraction extraction) {
        if (extraction.events().isEmpty()) {
            return List.of(new AuditEvent(List.of(record), record, List.of()));
        }
        return Stream.concat(extraction.events().stream(), extraction.remainders().stream())
                .toList();
    }

    private List<Bytes> selectKeysOfPart(AuditEvent content, Consumer<String> missingKeys) {
        JsonNode value;
        try {
            value = JsonRecords.parse(content.resource());
        } catch (FormatException _) {
            return new ArrayList<>();
        }
        return selectKeys(value, missingKeys);
    }

    private List<Bytes> selectKeys(JsonNode value, Consumer<String> missingKeys) {
        List<Bytes> keys = new ArrayList<>(1);
        if (keyPointer == null) {
            return keys;
        }
        for (JsonNode field : JsonRecords.selectValues(value, keyPointer)) {
            if (!field.isString() && !field.isIntegralNumber()) {
                missingKeys.accept(
                        "key_pointer selects an object, a Boolean or a decimal number; expected a string or an integer");
            } else if (!field.asString().isEmpty()) {
                addKey(keys, field.asString(), missingKeys);
                // HTTP removes the white space around a header's value, so a lookup can name only this form.
                String trimmed = field.asString().trim();
                if (!trimmed.isEmpty() && !trimmed.equals(field.asString())) {
                    addKey(keys, trimmed, missingKeys);
                }
            }
        }
        return keys;
    }

    /** Returns {@code key}, or throws if an entry under it would pass for one of the gateway's own notices. */
    public static Bytes checkUnreserved(Bytes key) {
        if (EntryClass.isReservedKey(key)) {
            throw new FormatException(
                    "a routing key starts with 'auditlog:', which is reserved for the gateway's own entries");
        }
        return key;
    }

    private static void addKey(List<Bytes> keys, String text, Consumer<String> missingKeys) {
        try {
            Bytes key = JsonRecords.encodeKey(text);
            FormatException.checkRange("key length in bytes", key.length(), 0, Limits.MAX_KEY_BYTES);
            keys.add(checkUnreserved(key));
        } catch (FormatException e) {
            missingKeys.accept(String.valueOf(e.getMessage()));
        }
    }
}
