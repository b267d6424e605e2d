package org.balvane.auditlog.cli.append;

/** What the caller has stated about the earlier append with the same receipts file or id. */
enum StartMode {
    /** There must be none. */
    UNSTATED,
    RESUME,
    NEW
}
