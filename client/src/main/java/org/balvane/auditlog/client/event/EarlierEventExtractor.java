package org.balvane.auditlog.client.event;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.event.Region.BundleEntry;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * The parts and patients that release 4850d3b2 read from a record, in which a mention was an event too. Its gateway stored only their
 * hash with an idempotency key, so this serves to recognize a retry, and never to store or to search.
 */
public final class EarlierEventExtractor {
    private static final Bytes PLACEHOLDER = Bytes.fromUtf8("null");
    private static final Pattern SEPARATORS = Pattern.compile("[\\s\\[\\],\\uFEFF]*+");

    private final ExtractionBudget budget = new ExtractionBudget();
    private final @Nullable String defaultServer;
    private final List<AuditEvent> events = new ArrayList<>();
    private final List<AuditEvent> remainders = new ArrayList<>();
    private boolean isSplittable = true;

    private EarlierEventExtractor(@Nullable String defaultServer) {
        this.defaultServer = defaultServer;
    }

    public static Extraction extractEvents(Bytes record, @Nullable String defaultServer) {
        return new EarlierEventExtractor(defaultServer).readRecord(record);
    }

    private Extraction readRecord(Bytes record) {
        List<Region> regions = RegionScanner.findRegions(record, budget);
        if (!regions.isEmpty()) {
            readContainer(record, regions, false);
        }
        if (budget.isExhausted()) {
            return new Extraction(List.of(), List.of(), List.of(), false);
        }
        if (isSplittable) {
            return new Extraction(events, remainders, List.of(), budget.isComplete());
        }
        List<PatientId> patients =
                events.stream().flatMap(event -> event.patients().stream()).toList();
        return new Extraction(List.of(new AuditEvent(List.of(record), record, patients)), List.of(), List.of(), false);
    }

    private void readContainer(Bytes container, List<Region> regions, boolean isString) {
        int eventCount = events.size();
        int remainderCount = remainders.size();
        regions.forEach(this::readRegion);
        List<Bytes> gaps = RecordFraming.listGaps(container, regions);
        boolean hasEnvelope = hasContent(gaps);
        isSplittable &= !(isString ? hasEnvelope : hasContent(gaps.subList(1, regions.size())));
        if (events.size() == eventCount + 1 && remainders.size() == remainderCount) {
            AuditEvent event = events.getLast();
            if (defaultServer != null && event.slices().size() > 1) {
                if (hasEnvelope) {
                    Bytes data = regions.getFirst() instanceof Region.WrappedText
                            ? Bytes.fromUtf8(new StringNode(event.data().toUtf8()).toString())
                            : event.data();
                    events.set(eventCount, event.withSlices(List.of(gaps.getFirst(), data, gaps.getLast())));
                }
            } else if (hasEnvelope || !(regions.getFirst() instanceof Region.Bundle)) {
                events.set(eventCount, event.withSlices(List.of(container)));
            }
        } else if (hasEnvelope) {
            List<Bytes> slices = new ArrayList<>();
            gaps.forEach(gap -> slices.addAll(List.of(PLACEHOLDER, gap)));
            slices.removeFirst();
            remainders.add(new AuditEvent(slices, AuditEvent.joinSlices(slices), List.of()));
        }
    }

    private static boolean hasContent(List<Bytes> gaps) {
        return gaps.stream().anyMatch(gap -> !SEPARATORS.matcher(gap.toUtf8()).matches());
    }

    private void readRegion(Region region) {
        switch (region) {
            case Region.FhirEvent event ->
                events.add(new BundleSplitter(List.of(), defaultServer, budget).readEvent(event.data(), null, false));
            case Region.AtnaMessage message -> events.add(AtnaReader.readEvent(message.data(), budget));
            case Region.WrappedText wrapped -> readContainer(wrapped.text(), wrapped.regions(), true);
            case Region.Bundle bundle -> readBundle(bundle);
        }
    }

    private void readBundle(Region.Bundle bundle) {
        BundleSplitter splitter = BundleSplitter.create(bundle, defaultServer, budget);
        for (BundleEntry entry : bundle.entries()) {
            if (entry.isEvent()) {
                events.add(splitter.readEvent(entry.regions().getFirst().data(), entry.fullUrl(), false));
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
