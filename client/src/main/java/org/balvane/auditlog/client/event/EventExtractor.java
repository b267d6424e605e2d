package org.balvane.auditlog.client.event;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.Region.BundleEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonPointer;

/**
 * Finds the audit events of a record, and the patients and time of each. It reads FHIR's JSON and ATNA's XML. An event is the entire
 * record, the text after a syslog header, the content of a {@link DeclaredEnvelope}, or an entry of a Bundle that is one of those. Any
 * other is a mention. The gateway selects routing keys with it, and a lookup applies it to each entry that it opens, so both agree on
 * whom an entry concerns. It accepts any bytes, and is thread-safe.
 */
public final class EventExtractor {
    private static final Logger LOG = LoggerFactory.getLogger(EventExtractor.class);
    private static final Extraction NO_EVENT = new Extraction(List.of(), List.of(), List.of(), true);
    private static final Extraction UNREADABLE = new Extraction(List.of(), List.of(), List.of(), false);

    /** A FHIR event without these has no JSON, HL7 or URL escape of a letter or digit, and no base64 that is decoded. */
    private static final List<String> ENCODING_MARKERS = List.of("\\u", "\\\\", "%", "\"query\"", "\"detail\"");

    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^A-Za-z0-9]");

    private final ExtractionBudget budget = new ExtractionBudget();
    private final @Nullable String defaultServer;
    private final List<AuditEvent> events = new ArrayList<>();
    private final List<AuditEvent> remainders = new ArrayList<>();
    private final List<AuditEvent> mentions = new ArrayList<>();

    private EventExtractor(@Nullable String defaultServer) {
        this.defaultServer = defaultServer;
    }

    public static Extraction extractEvents(Bytes record) {
        return extractEvents(record, null);
    }

    /**
     * {@code defaultServer} is the result of {@link PatientId#normalizeServer} for the FHIR server that the record's relative
     * references mean, or null. The data of each FHIR event that depends on it states it.
     */
    public static Extraction extractEvents(Bytes record, @Nullable String defaultServer) {
        if (!EntryClass.mayHoldEvent(record)) {
            return NO_EVENT;
        }
        try {
            EventExtractor extractor = new EventExtractor(defaultServer);
            DeclaredEnvelope envelope = DeclaredEnvelope.parse(record);
            if (!(envelope == null ? extractor.tryReadRecord(record) : extractor.tryReadEnvelope(record, envelope))) {
                extractor = new EventExtractor(defaultServer);
                extractor.readMentions(record);
            }
            // The events after the limit would lack the resources that they refer to.
            return extractor.budget.isExhausted()
                    ? UNREADABLE
                    : new Extraction(
                            extractor.events, extractor.remainders, extractor.mentions, extractor.budget.isComplete());
        } catch (RuntimeException e) {
            // An entry cannot be removed, so a parser's failure on it must not stop a source or every later search.
            LOG.debug("Cannot read the events of a record", e);
            return UNREADABLE;
        }
    }

    /** Like {@link #extractEvents(Bytes)}, for an entry. One under a reserved {@code key} is a notice or a part of a record, and no event. */
    public static Extraction extractStoredEvents(Bytes key, Bytes data) {
        Extraction extraction = extractEvents(data);
        return EntryClass.isReservedKey(key) && !extraction.events().isEmpty()
                ? new Extraction(
                        List.of(),
                        List.of(),
                        Stream.concat(extraction.events().stream(), extraction.mentions().stream())
                                .toList(),
                        extraction.isComplete())
                : extraction;
    }

    /**
     * Like {@link #extractEvents(Bytes, String)}, for the value at {@code recordPointer} of the JSON {@code record}. The data of each
     * event holds the rest of {@code record}, and states the pointer.
     */
    public static Extraction extractWrappedEvents(
            Bytes record, JsonPointer recordPointer, @Nullable String defaultServer) {
        Extraction wrapped = extractEvents(DeclaredEnvelope.encode(record, recordPointer), defaultServer);
        return wrapped.events().isEmpty() ? extractEvents(record, defaultServer) : wrapped;
    }

    /** Returns whether {@code text} starts with a syslog header, a JSON object or XML, as a file of events does and a text log does not. */
    public static boolean hasStructuredStart(Bytes text) {
        return RecordFraming.hasStructuredStart(text);
    }

    /**
     * Returns true only if {@code record} is one well-formed FHIR event that neither names nor contains any of {@code patients}. It
     * takes a fifth of the time of {@link #extractEvents}, and returns false for any record that may encode a key.
     */
    public static boolean isEventWithout(Bytes record, List<PatientId> patients) {
        String text = new String(record.array(), record.offset(), record.length(), StandardCharsets.ISO_8859_1);
        if (!text.startsWith("{")
                || ENCODING_MARKERS.stream().anyMatch(text::contains)
                || patients.stream().map(EventExtractor::findLiteralText).anyMatch(text::contains)) {
            return false;
        }
        ExtractionBudget budget = new ExtractionBudget();
        List<Region> regions = RegionScanner.findUnquotedRegions(record, budget);
        return budget.isComplete()
                && regions.size() == 1
                && regions.getFirst() instanceof Region.FhirEvent event
                && event.data().length() == record.length();
    }

    /** Returns the longest run of ASCII letters and digits in the id or value, which only an encoding can hide. */
    private static String findLiteralText(PatientId patient) {
        String key = patient.key();
        String longest = "";
        for (String word :
                NON_ALPHANUMERIC.split(key.substring(Math.max(key.lastIndexOf('/'), key.lastIndexOf('|')) + 1), -1)) {
            longest = word.length() > longest.length() ? word : longest;
        }
        return longest;
    }

    /** Returns false unless {@code record} consists of events. Each of them keeps its syslog header. */
    private boolean tryReadRecord(Bytes record) {
        Bytes header = record.slice(0, RecordFraming.findHeaderLength(record));
        Bytes body = record.slice(header.length(), record.length() - header.length());
        List<Region> regions = RegionScanner.findUnquotedRegions(body, budget);
        if (!RecordFraming.consistsOf(body, regions)) {
            return false;
        }
        regions.forEach(this::readRegion);
        if (header.length() > 0) {
            addEnvelopeContext(record);
        }
        boolean isUnchanged = events.size() == 1
                && remainders.isEmpty()
                && (defaultServer == null || events.getFirst().bundleSlices().isEmpty())
                && (header.length() > 0 || !(regions.getFirst() instanceof Region.Bundle));
        if (isUnchanged) {
            events.set(0, events.getFirst().withSlices(List.of(record)));
        } else if (header.length() > 0 && budget.tryAddBytes((long) header.length() * events.size())) {
            events.replaceAll(event -> event.withSlices(
                    Stream.concat(Stream.of(header), event.slices().stream()).toList()));
        }
        return true;
    }

    /** Returns false unless the content of {@code envelope} consists of events. Each of them keeps the envelope. */
    private boolean tryReadEnvelope(Bytes record, DeclaredEnvelope envelope) {
        if (!tryReadRecord(envelope.content())) {
            return false;
        }
        addEnvelopeContext(envelope.record());
        if (events.size() == 1 && events.getFirst().data().equals(envelope.content())) {
            events.set(0, events.getFirst().withSlices(List.of(record)));
            return true;
        }
        List<Bytes> gaps = envelope.listGaps();
        Bytes rest = AuditEvent.joinSlices(envelope.joinGaps(gaps, Bytes.fromUtf8("null")));
        if (events.size() + remainders.size() > 1 && !extractEvents(rest).equals(NO_EVENT)) {
            // Each event's copy of this envelope would show the other events.
            remainders.add(new AuditEvent(List.of(rest), rest, List.of()));
            readMentions(rest);
            return true;
        }
        events.replaceAll(event -> budget.tryAddBytes(rest.length() + 2 * event.getLength() * gaps.size())
                ? event.withSlices(envelope.joinGaps(gaps, event.data()))
                : event);
        return true;
    }

    /** The events of a split record keep their own context, so that a sender may regroup them. */
    private void addEnvelopeContext(Bytes record) {
        if (events.size() == 1 && remainders.isEmpty()) {
            events.set(0, events.getFirst().withContext(new EventContext(null, List.of(record))));
        }
    }

    private void readRegion(Region region) {
        if (!(region instanceof Region.Bundle bundle)) {
            events.add(readEvent(region));
            return;
        }
        BundleSplitter splitter = BundleSplitter.create(bundle, defaultServer, budget);
        for (BundleEntry entry : bundle.entries()) {
            if (entry.isEvent()) {
                events.add(splitter.readEvent(entry.regions().getFirst().data(), entry.fullUrl()));
            } else if (entry.isRegion()) {
                readRegion(entry.regions().getFirst());
            }
        }
        for (BundleEntry entry : bundle.entries()) {
            if (!entry.isRegion() && !splitter.isReferenced(entry)) {
                remainders.add(splitter.readRemainder(entry));
                readMentions(entry.data());
            }
        }
    }

    private void readMentions(Bytes text) {
        RegionScanner.findRegions(text, budget).forEach(this::readMention);
    }

    private void readMention(Region region) {
        switch (region) {
            case Region.WrappedText wrapped -> wrapped.regions().forEach(this::readMention);
            case Region.Bundle bundle -> {
                BundleSplitter splitter = BundleSplitter.create(bundle, defaultServer, budget);
                for (BundleEntry entry : bundle.entries()) {
                    if (entry.isEvent()) {
                        mentions.add(
                                splitter.readEvent(entry.regions().getFirst().data(), entry.fullUrl()));
                    } else {
                        entry.regions().forEach(this::readMention);
                    }
                }
            }
            case Region.FhirEvent _, Region.AtnaMessage _ -> mentions.add(readEvent(region));
        }
    }

    private AuditEvent readEvent(Region region) {
        return region instanceof Region.AtnaMessage
                ? AtnaReader.readEvent(region.data(), budget)
                : new BundleSplitter(List.of(), defaultServer, budget).readEvent(region.data(), null);
    }
}
