package org.balvane.auditlog.ledger;

/** Which signatures {@link LedgerState#apply} verifies. Both values enforce every other rule. */
public enum Validation {
    /** Verifies every signature inside the payload: the election, the records and the bundles. */
    FULL,
    /** For a block that this node built or validated before, or that a quorum certified. */
    TRUSTED
}
