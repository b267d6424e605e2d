package org.balvane.auditlog.client.lookup;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A reason why a lookup may lack matches.
 *
 * @param member the name of the member that appended the entries concerned
 * @param source their source or routing key, as {@link LookupQuery#excludedSources} takes it
 * @param count the number of those entries, or of their events
 * @param shard with {@code index}, the position of the first
 * @param detail a gap's cause and period, a patient's server, or why a part of the log was not read
 */
public record Omission(
        Kind kind,
        @Nullable String member,
        @Nullable String source,
        long count,
        @Nullable Integer shard,
        @Nullable Long index,
        String detail) {
    public enum Kind {
        UNVERIFIED_INDEX(
                "an unverified index can omit entries, and finds sealed ones only under the reader's tag secrets"),
        UNAVAILABLE("a shard did not answer"),
        UNSEARCHED("a part of the log was not searched"),
        UNOPENED("sealed entries were not opened, so matches may be missing"),
        GAP("gap entries say that records may be missing"),
        LOST("a disaster recovery may have lost saved entries"),
        UNKEYED("records were saved without patient keys"),
        NOT_INDEXED("records under other keys contain the key, but not as a patient, and only patients are indexed"),
        NO_EVENT("records that are no well-formed audit events may meet the criteria, and were left out"),
        AMBIGUOUS("records with the queried id may be about another person, and were left out"),
        SHARED(
                "records under the key cannot be separated from other patients' events or only quote an event, and were left out"),
        UNTIMED("matches that state no time were saved after the period, and may have happened in it"),
        OVER_LIMIT("matches exceeded the lookup's memory, and were left out");

        private final String description;

        Kind(String description) {
            this.description = description;
        }

        @JsonValue
        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }

        String getDescription() {
            return description;
        }

        /** Returns whether {@link LookupQuery#excludedSources} can take such an omission out of the scope. */
        public boolean isOfSource() {
            return this == GAP || this == UNKEYED || this == NOT_INDEXED || this == NO_EVENT;
        }
    }

    Omission withoutSource(long newCount) {
        return new Omission(kind, member, null, newCount, shard, index, detail);
    }

    /** Returns an omission that concerns no particular entries. */
    static Omission create(Kind kind, @Nullable Integer shard, String detail) {
        return new Omission(kind, null, null, 0, shard, null, detail);
    }
}
