package org.balvane.auditlog.consensus;

/** A condition that operators should see and count. */
public enum Warning {
    /** A peer sent something that no honest node sends; it is ignored for a few seconds. */
    INVALID_MESSAGE,
    INVALID_BLOCK,
    /** This node started from an old or empty disk. */
    ROLLBACK,
    /** None of this node's keys is in the current configuration. */
    MISSING_KEY
}
