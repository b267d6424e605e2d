package org.balvane.auditlog.client.lookup;

import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** What a record, or one event of it, means for a lookup. */
sealed interface Finding {
    /** Returns when it happened, or null if the record does not say. */
    @Nullable
    TimeSpan time();

    /**
     * A match, unless it is a copy of another or has an ambiguous {@code origin}.
     *
     * @param eventIndex set if {@code data} is one of the record's several events
     * @param origin set if the query names a patient without a server, and this is one of possibly several such patients
     */
    record Candidate(
            Bytes data,
            @Nullable Integer eventIndex,
            @Nullable TimeSpan time,
            @Nullable Origin origin) implements Finding {}

    /**
     * A record that is no match, but cannot be ruled out.
     *
     * @param data set if the record may be a copy of a match under another key, and is then no omission
     */
    record Caveat(
            Omission.Kind kind,
            @Nullable String source,
            String detail,
            @Nullable TimeSpan time,
            @Nullable Bytes data) implements Finding {
        static Caveat create(Omission.Kind kind, @Nullable String source, @Nullable TimeSpan time) {
            return new Caveat(kind, source, "", time, null);
        }
    }

    /** The namespace of a patient's id: the FHIR server that an event states, or else the member that appended it. */
    record Origin(boolean isServer, String name) {}
}
