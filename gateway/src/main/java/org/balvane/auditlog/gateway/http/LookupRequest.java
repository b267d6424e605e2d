package org.balvane.auditlog.gateway.http;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The parameters that all pages of one {@code GET /v1/lookup} share. */
final class LookupRequest {
    private LookupRequest() {}

    /** The keys are headers, since proxies log URLs. */
    static LookupQuery parseQuery(Call call) {
        List<Bytes> keys = call.listRoutingKeys();
        if (keys.isEmpty() || !keys.stream().allMatch(TextBodies::isUtf8)) {
            throw new FormatException("expected the key to look up in the " + Call.ROUTING_KEY + " header, in UTF-8");
        }
        return new LookupQuery(
                keys,
                new Period(parseTime(call, "since"), parseTime(call, "until")),
                new Period(parseTime(call, "saved_since"), parseTime(call, "saved_until")),
                call.uri().parameters().getOrDefault("member", List.of()),
                call.uri().parameters().getOrDefault("exclude_source", List.of()),
                !call.getBooleanParameter("complete", true),
                call.getBooleanParameter("scan", false),
                List.of());
    }

    private static @Nullable Instant parseTime(Call call, String name) {
        String text = call.findParameter(name);
        try {
            return text == null ? null : OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new FormatException(
                    name + " is '" + text + "'; expected a date, time and zone, such as 2027-01-08T09:30Z", e);
        }
    }
}
