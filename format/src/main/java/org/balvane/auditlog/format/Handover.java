package org.balvane.auditlog.format;

/** The end-of-term flag of a header, with its cause. No block of the same term may follow a value other than NONE. */
public enum Handover {
    NONE,
    SHUTDOWN,
    OPERATOR,
    /** The leader measured its own disk or link as slow. */
    DEGRADED,
    /** The scores in the log require it. */
    VERDICT,
    /**
     * A node reported a restored or empty disk, and counts as faulty until a new term begins. The leader is the first
     * candidate for that term.
     */
    ROLLBACK,
    /** The block activates a configuration and is the last of its epoch. */
    CONFIGURATION,
    /** The round trips in the log show a more central member, which is the first candidate for the next term. */
    REMOTE
}
