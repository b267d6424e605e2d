package org.balvane.auditlog.gateway.http;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.MemberNames;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** One response of {@code GET /v1/lookup}: matches as JSON Lines, and a last line with the verdict or the index to continue from. */
final class LookupPage {
    private static final int MAX_BYTES = 8 << 20;

    /** Ends a long search before a proxy or the caller times out, and soon after the caller has left. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(20);

    private final KeyLookup lookup;
    private final Opener opener;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private final long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
    private int remainingCount;

    /** {@code complete} says that no match from the request's first index on is missing. */
    private record LastLine(
            String verdict, boolean complete, @Nullable Long nextIndex) {}

    private static final class PageEndException extends IOException {
        private static final long serialVersionUID = 1;

        final long nextIndex;

        PageEndException(long nextIndex) {
            this.nextIndex = nextIndex;
        }
    }

    LookupPage(KeyLookup lookup, Opener opener, int limit) {
        this.lookup = lookup;
        this.opener = opener;
        remainingCount = limit;
    }

    /** The key is a header, since proxies log URLs. */
    static KeyQuery parseQuery(Call call) {
        Bytes key = call.findRoutingKey();
        if (key == null) {
            throw new FormatException("expected the key to look up in the " + Call.ROUTING_KEY + " header");
        }
        return KeyQuery.create(key, parseTime(call, "since", Instant.EPOCH), parseTime(call, "until", Instant.MAX));
    }

    static LookupVerdict.Method parseMethod(Call call) {
        String text = Objects.requireNonNullElse(call.findParameter("complete"), "false");
        return switch (text) {
            case "true" -> LookupVerdict.Method.SCAN;
            case "false" -> LookupVerdict.Method.INDEX;
            default -> throw new FormatException("complete is '" + text + "'; expected true or false");
        };
    }

    Reply findEntries(LookupVerdict.Method method, long firstIndex, MemberNames names)
            throws IOException, VerificationException, InterruptedException {
        lookup.setFirstIndex(firstIndex);
        LastLine last;
        try {
            LookupVerdict verdict = method == LookupVerdict.Method.SCAN
                    ? lookup.scanRange(this::addMatches)
                    : lookup.searchIndex(this::addMatches);
            last = new LastLine(
                    verdict.formatLine(names::formatMember, firstIndex == 0 ? "" : ", from index " + firstIndex),
                    verdict.isComplete(),
                    null);
        } catch (PageEndException e) {
            last = new LastLine("the search is not finished; continue with from=" + e.nextIndex, false, e.nextIndex);
        }
        lines.writeBytes(Json.formatLine(last));
        lines.write('\n');
        // Unlike writeTo, transferTo writes in parts, by which a stalled caller is noticed.
        return Reply.createStreamed(Reply.NDJSON, new ByteArrayInputStream(lines.toByteArray())::transferTo);
    }

    private void addMatches(List<LogEntry> entries) throws PageEndException {
        for (LogEntry entry : entries) {
            if (remainingCount-- == 0 || lines.size() >= MAX_BYTES) {
                throw new PageEndException(entry.getIndex());
            }
            EntryFormat.JSON_LINES.writeEntry(entry, opener.open(entry.getLeaf().key(), entry.getData()), lines);
        }
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new PageEndException(lookup.getSearchedSize());
        }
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
