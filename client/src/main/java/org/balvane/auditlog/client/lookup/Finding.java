package org.balvane.auditlog.client.lookup;

import java.util.List;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** What a record, or one event of it, means for a lookup. */
sealed interface Finding {
    /**
     * A match, unless it is a copy of another or one of its {@code origins} is ambiguous.
     *
     * @param eventIndex set if {@code data} is one of the record's several events
     * @param time when it happened, or null if the record does not say
     * @param origins one for each part of the query that matched an id which other servers, systems or types may have too
     */
    record Candidate(
            Bytes data,
            @Nullable Integer eventIndex,
            @Nullable TimeSpan time,
            List<Origin> origins) implements Finding {}

    /** An event that is no match, but has a queried id, and so shows the {@code origins} of that id. */
    record Mismatch(List<Origin> origins) implements Finding {}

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

    /**
     * The namespace of an id: the FHIR server or the system that an event states, or else the member that appended it.
     *
     * @param queryPart the part of the query that matched; origins are compared within it
     * @param id the id within the namespace, with its type. It is empty for a patient, whose keys all name one person
     */
    record Origin(String queryPart, String id, boolean isServer, String name) {
        private static final String PATIENT_PART = "patient";

        static Origin createForPatient(boolean isServer, String name) {
            return new Origin(PATIENT_PART, "", isServer, name);
        }

        /** Returns the origin of a patient's identifier that states no system. */
        static Origin createForIdentifier(String memberName) {
            return new Origin("patient.identifier", "", false, memberName);
        }

        /** A record that is no event cannot state a server, so its {@code Patient/ID} is compared only by member. */
        static Origin createForRecord(String memberName) {
            return new Origin("routing key", "", false, memberName);
        }

        boolean isOfPatient() {
            return queryPart.equals(PATIENT_PART);
        }

        /** An id without a server means the one that is named in the same way, if there is one. */
        boolean isAmbiguousBeside(Origin other) {
            return !equals(other) && (isServer || !other.isServer || !id.equals(other.id));
        }

        String describe() {
            return (id.isEmpty() ? "" : id + ": ") + (isServer ? "server " + name : "no server or system stated");
        }
    }
}
