package org.balvane.auditlog.gateway.http;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.lookup.LookupCursor;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;

/** The parameters that all pages of one {@code GET /v1/lookup} share. */
record LookupRequest(KeyQuery query, LookupVerdict.Method method) {
    /** The key is a header, since proxies log URLs. */
    static LookupRequest parse(Call call) {
        Bytes key = call.findRoutingKey();
        if (key == null) {
            throw new FormatException("expected the key to look up in the " + Call.ROUTING_KEY + " header");
        }
        String complete = Objects.requireNonNullElse(call.findParameter("complete"), "false");
        return new LookupRequest(
                KeyQuery.create(key, parseTime(call, "since", Instant.EPOCH), parseTime(call, "until", Instant.MAX)),
                switch (complete) {
                    case "true" -> LookupVerdict.Method.SCAN;
                    case "false" -> LookupVerdict.Method.INDEX;
                    default -> throw new FormatException("complete is '" + complete + "'; expected true or false");
                });
    }

    /** The result starts with a digest of this request, which confirms a guess of the key. So it is sent as a header too. */
    String formatCursor(LookupCursor cursor) {
        return new Encoder().write(computeDigest()).write(cursor).toBytes().toBase64();
    }

    LookupCursor parseCursor(Call call) {
        String text = call.headers().get("Lookup-Cursor");
        return text == null
                ? LookupCursor.START
                : Decoder.decode(Bytes.fromBase64(text), decoder -> {
                    if (!decoder.readHash().equals(computeDigest())) {
                        throw new FormatException("Lookup-Cursor is of another lookup; expected the same "
                                + Call.ROUTING_KEY + ", since, until and complete");
                    }
                    return LookupCursor.readFrom(decoder);
                });
    }

    private Hash computeDigest() {
        return Hash.compute(new Encoder()
                .write(query.key())
                .writeI64(query.sinceMillis())
                .writeI64(query.untilMillis())
                .writeString(method.name())
                .toBytes());
    }

    private static Instant parseTime(Call call, String name, Instant defaultValue) {
        String text = call.findParameter(name);
        try {
            return text == null ? defaultValue : OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new FormatException(
                    name + " is '" + text + "'; expected a date, time and zone, such as 2027-01-08T09:30Z", e);
        }
    }
}
