package org.balvane.auditlog.gateway.store;

/** The spool took none of a request's entries. */
public final class SpoolRefusal extends Exception {
    private static final long serialVersionUID = 1;

    public enum Reason {
        FULL,
        /** The entries exceed the capacity of an empty spool. */
        TOO_LARGE,
        STALLED,
        /** The idempotency key belongs to a different request. */
        KEY_REUSED
    }

    private final Reason reason;

    SpoolRefusal(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
