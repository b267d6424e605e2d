package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.http.SearchResult.Event;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Serves searches for AuditEvents as pages of a FHIR searchset, each with the verdict on the whole search. Thread-safe. */
public final class FhirSearch {
    private static final String PATH = "/fhir/AuditEvent";
    private static final int DEFAULT_COUNT = 100;
    private static final int MAX_COUNT = 10_000;
    private static final int MAX_PAGE_BYTES = 8 << 20;
    /** The page as a tree, as text and as bytes. */
    private static final int PAGE_RESERVATION_BYTES = 4 * MAX_PAGE_BYTES;

    private static final Pattern PAGE = Pattern.compile("([0-9a-f-]{36})\\.([0-9]{1,9})");

    private final Searches searches;
    private final boolean usesTls;

    public FhirSearch(Searches searches, boolean usesTls) {
        this.searches = searches;
        this.usesTls = usesTls;
    }

    Reply findEvents(Call call) throws InterruptedException {
        String format = Objects.requireNonNullElse(call.findParameter("_format"), "json");
        if (!format.contains("json")) {
            throw new FormatException("_format is '" + format + "'; expected json");
        }
        boolean isDescending = selectValue(call, "_sort", "date", "-date").equals("-date");
        int count = selectValue(call, "_summary", "false", "count").equals("count")
                ? 0
                : (int) Math.min(MAX_COUNT, call.getNumberParameter("_count", DEFAULT_COUNT, 0, Integer.MAX_VALUE));
        String page = call.findParameter("_page");
        Matcher position = PAGE.matcher(Objects.requireNonNullElse(page, ""));
        if (page != null && !position.matches()) {
            throw new FormatException("_page is malformed; expected the value in a searchset's link");
        }
        SearchResult result = page == null
                ? searches.runSearch(
                        call, FhirSearchRequest.parseQuery(call.uri().parameters()))
                : searches.readResult(call, position.group(1), "search_page");
        List<Event> events = isDescending ? result.events().reversed() : result.events();
        int firstIndex = page == null ? 0 : Math.min(events.size(), Integer.parseInt(position.group(2)));
        call.reservation().addForRead(PAGE_RESERVATION_BYTES);

        String origin = formatOrigin(call);
        ObjectNode bundle = JsonNodeFactory.instance
                .objectNode()
                .put("resourceType", "Bundle")
                .put("type", "searchset")
                .put("timestamp", result.time().toString())
                .put("total", events.size());
        ArrayNode links = bundle.putArray("link");
        addLink(links, "self", formatUrl(origin, call.uri().parameters()));
        ArrayNode entries = bundle.putArray("entry");
        int index = firstIndex;
        for (long byteCount = 0;
                index < Math.min(events.size(), firstIndex + count) && byteCount < MAX_PAGE_BYTES;
                index++) {
            addMatch(entries, events.get(index), origin);
            byteCount += events.get(index).data().length();
        }
        if (count > 0 && index < events.size()) {
            // The link names no patient, since proxies log URLs.
            addLink(
                    links,
                    "next",
                    origin + PATH + "?_page=" + result.id() + "." + index + "&_count=" + count
                            + (isDescending ? "&_sort=-date" : ""));
        }
        addEntry(entries, result.id(), "outcome").set("resource", createOutcome(result));
        byte[] body = (bundle + "\n").getBytes(StandardCharsets.UTF_8);
        return Reply.createStreamed(Fhir.MEDIA_TYPE, new ByteArrayInputStream(body)::transferTo);
    }

    /** Returns the value of the parameter {@code name}, which must be {@code defaultValue} or {@code otherValue}. */
    private static String selectValue(Call call, String name, String defaultValue, String otherValue) {
        String value = Objects.requireNonNullElse(call.findParameter(name), defaultValue);
        if (!value.equals(defaultValue) && !value.equals(otherValue)) {
            throw new FormatException(name + " is '" + value + "'; expected " + defaultValue + " or " + otherValue);
        }
        return value;
    }

    /** An event keeps its own id, which need not be unique. A fullUrl that is a URL would have to end in that id. */
    private static void addMatch(ArrayNode entries, Event event, String origin) {
        EntryMetadata stored = event.entry();
        String position = stored.shard() + "-" + stored.index();
        ObjectNode entry = addEntry(entries, origin + "/" + position + "/" + stored.eventIndex(), "match");
        addLink(entry.putArray("link"), "via", origin + "/v1/shards/" + stored.shard() + "/entries/" + stored.index());
        entry.putRawValue(
                "resource",
                new RawValue(Objects.requireNonNull(EventTree.parseRecord(event.data()))
                        .json()
                        .toUtf8()));
    }

    private static ObjectNode addEntry(ArrayNode entries, String name, String mode) {
        ObjectNode entry = entries.addObject()
                .put("fullUrl", "urn:uuid:" + UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)));
        entry.putObject("search").put("mode", mode);
        return entry;
    }

    private static ObjectNode createOutcome(SearchResult result) {
        ObjectNode outcome = result.isComplete()
                ? Fhir.createOutcome("information", "informational", result.formatVerdict())
                : Fhir.createOutcome("warning", "incomplete", result.formatVerdict());
        Map<String, @Nullable Object> fields = result.verdict().toJsonFields();
        fields.put("verdict", result.formatVerdict());
        fields.put("complete", result.isComplete());
        outcome.putArray("extension")
                .addObject()
                .put("url", "urn:balvane:auditlog:verdict")
                .put("valueString", Bytes.wrap(Json.formatLine(fields)).toUtf8());
        return outcome;
    }

    private static void addLink(ArrayNode links, String relation, String url) {
        links.addObject().put("relation", relation).put("url", url);
    }

    private static String formatUrl(String origin, Map<String, List<String>> parameters) {
        QueryStringEncoder url = new QueryStringEncoder(origin + PATH);
        parameters.forEach((name, values) -> values.forEach(value -> url.addParam(name, value)));
        return url.toString();
    }

    /** Returns the URL at which the caller reaches the gateway. The headers of a reverse proxy affect only that caller's own links. */
    private String formatOrigin(Call call) {
        String host = findForwardedValue(call, "host", "X-Forwarded-Host")
                .or(() -> Optional.ofNullable(call.headers().get(HttpHeaderNames.HOST)))
                .orElseThrow(() -> new HttpError(
                        HttpResponseStatus.BAD_REQUEST, "expected a Host header, for the links of the searchset"));
        boolean isSecure = usesTls
                || findForwardedValue(call, "proto", "X-Forwarded-Proto")
                        .filter("https"::equalsIgnoreCase)
                        .isPresent();
        String prefix = findFirstElement(call, "X-Forwarded-Prefix")
                .filter(path -> path.startsWith("/"))
                .orElse("");
        return (isSecure ? "https://" : "http://") + host + prefix.replaceFirst("/$", "");
    }

    /** Returns {@code parameter} of RFC 7239's {@code Forwarded}, or else the value of {@code header}. */
    private static Optional<String> findForwardedValue(Call call, String parameter, String header) {
        return findFirstElement(call, "Forwarded").stream()
                .flatMap(element -> Stream.of(element.split(";", -1)))
                .map(pair -> pair.strip().split("=", 2))
                .filter(pair -> pair.length == 2 && pair[0].equalsIgnoreCase(parameter))
                .map(pair -> pair[1].replace("\"", ""))
                .findFirst()
                .or(() -> findFirstElement(call, header));
    }

    /** Each proxy appends an element, so the first is that of the proxy nearest to the caller. */
    private static Optional<String> findFirstElement(Call call, String header) {
        return Optional.ofNullable(call.headers().get(header))
                .map(value -> value.split(",", -1)[0].strip())
                .filter(value -> !value.isEmpty());
    }
}
