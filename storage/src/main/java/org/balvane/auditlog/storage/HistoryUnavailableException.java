package org.balvane.auditlog.storage;

/** This node cannot read a part of the log. Another node or an archive may hold it. */
public final class HistoryUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The position is after the newest checkpoint. */
        NOT_COMMITTED,
        /** The node continued from a snapshot and has not fetched this part. */
        GAP,
        /** An operator archived and pruned it. */
        PRUNED,
        /** It is unreadable and has not been repaired yet. */
        DAMAGED,
        /** A store or the operating system has failed the request, which says nothing about the content. */
        UNAVAILABLE
    }

    private final Reason reason;

    public HistoryUnavailableException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    /** Returns the exception for a local read that failed with {@code cause}. */
    public static HistoryUnavailableException ofReadFailure(String message, Exception cause) {
        return new HistoryUnavailableException(Disk.isOutage(cause) ? Reason.UNAVAILABLE : Reason.DAMAGED, message);
    }

    public Reason getReason() {
        return reason;
    }
}
