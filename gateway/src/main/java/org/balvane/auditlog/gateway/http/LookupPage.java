package org.balvane.auditlog.gateway.http;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.lookup.LookupCursor;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.MemberNames;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** One response of {@code GET /v1/lookup}: matches as JSON Lines, and a last line with the verdict or the cursor to continue from. */
final class LookupPage {
    private static final int MAX_BYTES = 8 << 20;

    /** Ends a long search before a proxy or the caller times out, and soon after the caller has left. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(20);

    private final KeyLookup lookup;
    private final Opener opener;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private final long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
    private int remainingCount;

    /** {@code complete} says that no match is missing from this page and the earlier ones. */
    private record LastLine(
            String verdict, boolean complete, @Nullable String cursor) {}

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

    Reply findEntries(LookupRequest request, LookupCursor start, MemberNames names)
            throws IOException, VerificationException, InterruptedException {
        lookup.resumeFrom(start);
        LastLine last;
        try {
            LookupVerdict verdict = request.method() == LookupVerdict.Method.SCAN
                    ? lookup.scanRange(this::addMatches)
                    : lookup.searchIndex(this::addMatches);
            last = new LastLine(verdict.formatLine(names::formatMember), verdict.isComplete(), null);
        } catch (PageEndException e) {
            last = new LastLine(
                    "the search is not finished; repeat the request with the cursor in the Lookup-Cursor header",
                    false,
                    request.formatCursor(lookup.getCursor(e.nextIndex)));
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
            EntryFormat.JSON_LINES.writeEntry(entry, opener.open(entry), lines);
        }
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new PageEndException(lookup.getSearchedSize());
        }
    }
}
