package org.balvane.auditlog.gateway.http;

import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The whole answer to one search. Its pages are of one state of the log, and only {@code caller} may read them.
 *
 * @param events by the time at which they happened
 * @param otherMatchCount the matches that are no audit events, and so not in {@code events}
 */
record SearchResult(
        String id, String caller, Instant time, List<Event> events, long otherMatchCount, LookupVerdict verdict) {
    /** The objects of one event, besides its data. */
    static final int EVENT_OVERHEAD_BYTES = 256;

    /** {@code data} is a record of one event, and {@code time} is null if that does not state it. */
    record Event(EntryMetadata entry, Bytes data, @Nullable Instant time) {}

    long computeByteCount() {
        return events.stream()
                        .mapToLong(event -> event.data().length() + EVENT_OVERHEAD_BYTES)
                        .sum()
                + 16L * EVENT_OVERHEAD_BYTES * (1 + verdict.omissions().size());
    }

    boolean isComplete() {
        return verdict.isComplete() && otherMatchCount == 0;
    }

    /** Returns this result without the keys in its verdict that may be other patients'. */
    SearchResult withoutUndeclaredSources() {
        return new SearchResult(id, caller, time, events, otherMatchCount, verdict.withoutUndeclaredSources());
    }

    String formatVerdict() {
        return (otherMatchCount == 0
                        ? ""
                        : "incomplete: " + otherMatchCount
                                + " of the matches are no audit events, and only /v1/lookup returns them. That finds ")
                + verdict.formatLine();
    }
}
