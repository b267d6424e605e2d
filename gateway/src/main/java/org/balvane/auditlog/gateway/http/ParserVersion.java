package org.balvane.auditlog.gateway.http;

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
    CURRENT
}
