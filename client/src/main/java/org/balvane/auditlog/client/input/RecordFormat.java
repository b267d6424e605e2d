package org.balvane.auditlog.client.input;

/** How an input divides into records. */
public enum RecordFormat {
    /** One record per line. */
    LINES,
    /** RFC 4180, as in PostgreSQL's csvlog: a newline inside a quoted field belongs to the record. */
    CSV,
    /** The whole input is one record, and no byte of it is removed. */
    WHOLE
}
