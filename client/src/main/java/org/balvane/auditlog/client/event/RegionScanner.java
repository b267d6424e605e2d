package org.balvane.auditlog.client.event;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.event.Region.BundleEntry;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Locates the events of a record in one streaming pass, behind any prefix such as a syslog header, and at any depth of JSON. */
final class RegionScanner {
    /** The start of a JSON object, or of an AuditMessage, whose qualified name is the group. */
    private static final Pattern VALUE_START = Pattern.compile("\\{\\s*+\"|<((?:[\\w.-]++:)?AuditMessage)(?![\\w.:-])");

    /** Shows an event where none could be read: malformed or quoted JSON, or FHIR's XML. */
    private static final Pattern UNREAD_EVENT = Pattern.compile(
            "resourceType[\\\\\"]++\\s*+:\\s*+[\\\\\"]++AuditEvent|<(?:[\\w.-]++:)?Audit(?:Event|Message)[\\s>]");

    /** Bounds the tree of one resource. */
    private static final int MAX_TOKEN_COUNT = 1 << 20;

    /** How often an event may be wrapped in a JSON string. */
    private static final int MAX_WRAPPING_DEPTH = 2;

    /** The properties of one JSON object that show a resource, a Bundle, or a Bundle's entry or link. */
    private static final class JsonObject {
        Bytes data = Bytes.EMPTY;
        String resourceType = "";
        String id = "";
        String relation = "";

        @Nullable
        String url;

        @Nullable
        JsonObject resource;

        final List<BundleEntry> entries = new ArrayList<>(0);
    }

    private final Bytes record;
    private final ExtractionBudget budget;
    private final int wrappingDepth;
    private final boolean scansStrings;
    private final List<Region> regions = new ArrayList<>();

    /** The offset in {@code record} at which the current parser has started. */
    private int parserOffset;

    private long tokenCount;

    private RegionScanner(Bytes record, ExtractionBudget budget, int wrappingDepth, boolean scansStrings) {
        this.scansStrings = scansStrings;
        this.record = record;
        this.budget = budget;
        this.wrappingDepth = wrappingDepth;
    }

    /** Returns disjoint regions in the order of their offsets. */
    static List<Region> findRegions(Bytes record, ExtractionBudget budget) {
        return EntryClass.mayHoldEvent(record)
                ? new RegionScanner(record, budget, 0, true).scanText(RecordFraming.decodeText(record))
                : List.of();
    }

    /** Like {@link #findRegions}, but the text of a JSON string has no effect on the result. */
    static List<Region> findUnquotedRegions(Bytes record, ExtractionBudget budget) {
        return new RegionScanner(record, budget, 0, false).scanText(RecordFraming.decodeText(record));
    }

    private List<Region> scanText(String text) {
        Matcher start = VALUE_START.matcher(text);
        Matcher unreadEvent = UNREAD_EVENT.matcher(text);
        int unreadOffset = 0;
        for (int offset = 0; !budget.isExhausted() && start.find(offset); ) {
            int regionCount = regions.size();
            int end = start.group(1) == null ? scanJson(start.start()) : scanXml(text, start.start(), start.group(1));
            offset = Math.max(start.end(), Math.abs(end));
            if (end > 0) {
                checkUnreadText(unreadEvent.region(unreadOffset, start.start()));
                unreadOffset = end;
            } else if (regions.size() > regionCount) {
                budget.markIncomplete();
            }
        }
        checkUnreadText(unreadEvent.region(unreadOffset, text.length()));
        return regions;
    }

    private void checkUnreadText(Matcher unreadEvent) {
        if (unreadEvent.find()) {
            budget.markIncomplete();
        }
    }

    /** Returns the offset after the message, which is the end of {@code text} if it is truncated. */
    private int scanXml(String text, int start, String name) {
        int endTagIndex = findEndTag(text, start, name);
        int bracketIndex = endTagIndex < 0 ? -1 : text.indexOf('>', endTagIndex);
        int end = bracketIndex < 0 ? text.length() : bracketIndex + 1;
        addRegion(new Region.AtnaMessage(record.slice(start, end - start)));
        return end;
    }

    /** Returns the offset of the end tag {@code name} outside comments, CDATA sections and processing instructions, or -1. */
    private static int findEndTag(String text, int start, String name) {
        String endTag = "</" + name;
        int offset = text.indexOf('<', start);
        while (offset >= 0 && !text.startsWith(endTag, offset)) {
            String terminator = text.startsWith("<!--", offset)
                    ? "-->"
                    : text.startsWith("<![CDATA[", offset) ? "]]>" : text.startsWith("<?", offset) ? "?>" : "";
            int end = text.indexOf(terminator, offset + 1);
            offset = end < 0 ? -1 : text.indexOf('<', end);
        }
        return offset;
    }

    /** Returns the offset after the object at {@code start}, or the negated offset of its first error. */
    private int scanJson(int start) {
        parserOffset = start;
        // Each parser and each error costs time, so a record of many small objects also exhausts the budget.
        budget.tryAddItem();
        try (JsonParser parser = JsonRecords.createParser(record.slice(start, record.length() - start))) {
            try {
                parser.nextToken();
                return start + scanObject(parser).data.length();
            } catch (JacksonException _) {
                return -Math.min(record.length(), Math.max(getTokenOffset(parser), getEndOfRegions()));
            }
        } catch (FormatException _) {
            return -start;
        }
    }

    private int getEndOfRegions() {
        return regions.isEmpty()
                ? 0
                : regions.getLast().data().offset() + regions.getLast().data().length() - record.offset();
    }

    private JsonObject scanObject(JsonParser parser) {
        JsonObject object = new JsonObject();
        int start = getTokenOffset(parser);
        int firstRegionIndex = regions.size();
        long firstTokenCount = tokenCount;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            tokenCount++;
            parser.nextToken();
            scanValue(parser, object, name);
        }
        object.data = record.slice(start, getTokenOffset(parser) + 1 - start);
        List<Region> innerRegions = regions.subList(firstRegionIndex, regions.size());
        if (tokenCount - firstTokenCount > MAX_TOKEN_COUNT && !object.resourceType.equals("Bundle")) {
            if (object.resourceType.equals("AuditEvent")) {
                budget.markIncomplete();
            }
            object.resourceType = "";
        }
        if (object.resourceType.equals("AuditEvent")) {
            innerRegions.clear();
            addRegion(new Region.FhirEvent(object.data));
        } else if (object.resourceType.equals("Bundle")
                && !innerRegions.isEmpty()
                && !budget.isExhausted()
                && object.entries.stream()
                                .mapToInt(entry -> entry.regions().size())
                                .sum()
                        == innerRegions.size()) {
            innerRegions.clear();
            regions.add(new Region.Bundle(object.data, object.url, object.entries));
        }
        return object;
    }

    /** Scans the value of the property {@code name} of {@code owner}, or an element of that value. */
    private void scanValue(JsonParser parser, JsonObject owner, String name) {
        tokenCount++;
        switch (parser.currentToken()) {
            case START_ARRAY -> {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    scanValue(parser, owner, name);
                }
            }
            case START_OBJECT -> scanChild(parser, owner, name);
            case VALUE_STRING -> scanString(parser, owner, name);
            default -> {}
        }
    }

    private void scanChild(JsonParser parser, JsonObject owner, String name) {
        int firstRegionIndex = regions.size();
        JsonObject child = scanObject(parser);
        if (name.equals("resource")) {
            owner.resource = child;
        } else if (name.equals("link") && child.relation.equals("self")) {
            owner.url = child.url;
        } else if (name.equals("entry") && budget.tryAddItem()) {
            JsonObject resource =
                    child.resource == null || child.resource.resourceType.isEmpty() ? null : child.resource;
            owner.entries.add(new BundleEntry(
                    child.data,
                    child.url,
                    resource == null ? null : resource.data,
                    resource == null ? "" : resource.resourceType + "/" + resource.id,
                    List.copyOf(regions.subList(firstRegionIndex, regions.size()))));
        }
    }

    private void scanString(JsonParser parser, JsonObject owner, String name) {
        int start = getTokenOffset(parser);
        String value = parser.getString();
        switch (name) {
            case "resourceType" -> owner.resourceType = owner.resourceType.equals("AuditEvent") ? "AuditEvent" : value;
            case "id" -> owner.id = value;
            case "relation" -> owner.relation = value;
            case "url", "fullUrl" -> owner.url = name.equals("fullUrl") || owner.url == null ? value : owner.url;
            default -> {
                // The narrative of a resource may quote the resource.
                if (scansStrings && !name.equals("div") && EntryClass.mayHoldEvent(value)) {
                    int end = parserOffset + (int) parser.currentLocation().getByteOffset();
                    scanWrappedText(record.slice(start, end - start), Bytes.fromUtf8(value));
                }
            }
        }
    }

    private void scanWrappedText(Bytes data, Bytes text) {
        if (wrappingDepth == MAX_WRAPPING_DEPTH) {
            checkUnreadText(UNREAD_EVENT.matcher(text.toUtf8()));
            return;
        }
        List<Region> wrappedRegions = new RegionScanner(text, budget, wrappingDepth + 1, true)
                .scanText(new String(text.array(), StandardCharsets.ISO_8859_1));
        if (!wrappedRegions.isEmpty()) {
            addRegion(new Region.WrappedText(data, text, wrappedRegions));
        }
    }

    private void addRegion(Region region) {
        if (budget.tryAddItem()) {
            regions.add(region);
        }
    }

    private int getTokenOffset(JsonParser parser) {
        return parserOffset + (int) parser.currentTokenLocation().getByteOffset();
    }
}
