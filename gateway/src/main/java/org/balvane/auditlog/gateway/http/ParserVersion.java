package org.balvane.auditlog.gateway.http;

import org.balvane.auditlog.client.event.EarlierEventExtractor;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a request becomes records and routing keys. Releases up to 4850d3b2 stored only the hash of their result with an
 * {@code Idempotency-Key}, so a retry is also compared under the earlier rules. Those never produce a new entry. Later changes of the
 * rules need no constant, because the hash of the received bytes is stored too.
 */
enum ParserVersion {
    /** Release 0.2.0: each line is a record with one key, and only a comma separates CSV fields. */
    SINGLE_KEY,
    /** Release 71dec37a: no record is split into its events, and only JSON has the patients of {@link EarlierPatientKeys}. */
    UNSPLIT,
    /** Release 4850d3b2: the events are those of {@link EarlierEventExtractor}. */
    MENTIONS_AS_EVENTS,
    CURRENT;

    /** Returns whether this is the current parser, or differs from it only in {@link #extractEvents}. */
    boolean splitsRecords() {
        return this == MENTIONS_AS_EVENTS || this == CURRENT;
    }

    Extraction extractEvents(Bytes record, @Nullable String fhirServer) {
        return this == MENTIONS_AS_EVENTS
                ? EarlierEventExtractor.extractEvents(record, fhirServer)
                : EventExtractor.extractEvents(record, fhirServer);
    }
}
