package org.balvane.auditlog.client.event;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.event.Region.BundleEntry;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * Finds the audit events of a record, and the patients and time of each. It reads FHIR's JSON and ATNA's XML, alone or inside a
 * syslog message, a Bundle, other JSON or a JSON string. The gateway selects routing keys with it, and a lookup applies it to each
 * entry that it opens, so both agree on whom an entry concerns. It accepts any bytes, and is thread-safe.
 */
public final class EventExtractor {
    private static final Bytes PLACEHOLDER = Bytes.fromUtf8("null");

    /** Text between events that holds no information. */
    private static final Pattern SEPARATORS = Pattern.compile("[\\s\\[\\],\\uFEFF]*+");

    /** A FHIR event without these has no JSON, HL7 or URL escape of a letter or digit, and no base64 that is decoded. */
    private static final List<String> ENCODING_MARKERS = List.of("\\u", "\\\\", "%", "\"query\"", "\"detail\"");

    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^A-Za-z0-9]");

    private final ExtractionBudget budget;
    private final @Nullable String defaultServer;
    private final List<AuditEvent> events = new ArrayList<>();
    private final List<AuditEvent> remainders = new ArrayList<>();
    private boolean isSplittable = true;

    private EventExtractor(ExtractionBudget budget, @Nullable String defaultServer) {
        this.budget = budget;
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
        ExtractionBudget budget = new ExtractionBudget();
        List<Region> regions = RegionScanner.findRegions(record, budget);
        if (regions.isEmpty()) {
            return new Extraction(List.of(), budget.isComplete());
        }
        EventExtractor extractor = new EventExtractor(budget, defaultServer);
        extractor.readContainer(record, regions, false);
        // The events after the limit would lack the resources that they refer to.
        return budget.isExhausted()
                ? new Extraction(List.of(), false)
                : new Extraction(extractor.events, extractor.remainders, extractor.isSplittable, budget.isComplete());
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
        List<Region> regions = RegionScanner.findRegions(record, budget);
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

    private void readContainer(Bytes container, List<Region> regions, boolean isString) {
        int eventCount = events.size();
        int remainderCount = remainders.size();
        regions.forEach(this::readRegion);
        List<Bytes> gaps = findGaps(container, regions);
        boolean hasEnvelope = hasContent(gaps);
        isSplittable &= !(isString ? hasEnvelope : hasContent(gaps.subList(1, regions.size())));
        if (events.size() == eventCount + 1 && remainders.size() == remainderCount) {
            AuditEvent event = events.getLast();
            boolean needsDefaultServer = defaultServer != null && event.slices().size() > 1;
            if (hasEnvelope || !(needsDefaultServer || regions.getFirst() instanceof Region.Bundle)) {
                List<Bytes> slices = needsDefaultServer
                        ? List.of(gaps.getFirst(), encodeAs(regions.getFirst(), event.data()), gaps.getLast())
                        : List.of(container);
                events.set(
                        eventCount,
                        new AuditEvent(
                                slices,
                                event.resource(),
                                event.id(),
                                event.time(),
                                event.patients(),
                                event.decodedText(),
                                hasEnvelope ? new EventContext(null, List.of(container)) : event.context()));
            }
        } else if (hasEnvelope) {
            List<Bytes> slices = new ArrayList<>();
            gaps.forEach(gap -> slices.addAll(List.of(PLACEHOLDER, gap)));
            remainders.add(new AuditEvent(slices.subList(1, slices.size()), Bytes.EMPTY, List.of()));
        }
    }

    /** Returns the bytes that replace {@code region} by {@code data}. */
    private static Bytes encodeAs(Region region, Bytes data) {
        return region instanceof Region.WrappedText ? Bytes.fromUtf8(new StringNode(data.toUtf8()).toString()) : data;
    }

    private static boolean hasContent(List<Bytes> gaps) {
        return gaps.stream().anyMatch(gap -> !SEPARATORS.matcher(gap.toUtf8()).matches());
    }

    /** Returns the slices of {@code container} before, between and after {@code regions}. */
    private static List<Bytes> findGaps(Bytes container, List<Region> regions) {
        List<Bytes> gaps = new ArrayList<>();
        int offset = 0;
        for (Region region : regions) {
            int start = region.data().offset() - container.offset();
            gaps.add(container.slice(offset, start - offset));
            offset = start + region.data().length();
        }
        gaps.add(container.slice(offset, container.length() - offset));
        return gaps;
    }

    private void readRegion(Region region) {
        switch (region) {
            case Region.FhirEvent event ->
                events.add(new BundleSplitter(List.of(), defaultServer, budget).readEvent(event.data(), null));
            case Region.AtnaMessage message -> events.add(AtnaReader.readEvent(message.data(), budget));
            case Region.WrappedText wrapped -> readContainer(wrapped.text(), wrapped.regions(), true);
            case Region.Bundle bundle -> readBundle(bundle);
        }
    }

    private void readBundle(Region.Bundle bundle) {
        String server = bundle.selfUrl() == null ? null : FhirUrls.findSearchServer(bundle.selfUrl());
        BundleSplitter splitter = new BundleSplitter(bundle.entries(), server == null ? defaultServer : server, budget);
        for (BundleEntry entry : bundle.entries()) {
            if (entry.regions().size() == 1 && entry.relativeUrl().startsWith("AuditEvent/")) {
                events.add(splitter.readEvent(entry.regions().getFirst().data(), entry.fullUrl()));
            } else if (!entry.regions().isEmpty()) {
                readContainer(entry.data(), entry.regions(), false);
            }
        }
        for (BundleEntry entry : bundle.entries()) {
            if (entry.regions().isEmpty() && !splitter.isReferenced(entry)) {
                remainders.add(splitter.readRemainder(entry));
            }
        }
    }
}
