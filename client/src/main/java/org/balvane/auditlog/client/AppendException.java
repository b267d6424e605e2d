package org.balvane.auditlog.client;

import java.io.IOException;

/** An append that produced no receipt. */
public final class AppendException extends IOException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The client's buffer for the shard is full, or the shard is too overloaded to save the entry in time. */
        OVERLOADED,
        /** No receipt arrived within {@link ClientOptions#timeout}. */
        TIMEOUT,
        /** More than f nodes rejected the client's certificate or bundle, or the client cannot seal, so a retry would fail too. */
        REJECTED,
        /** The log provably holds another entry at this entry's sequence number or an earlier one. */
        CONFLICT,
        /** The client or producer was closed. */
        CLOSED
    }

    private final Reason reason;
    private final boolean mayBeSaved;
    private final String detail;

    AppendException(Reason reason, boolean mayBeSaved, String detail) {
        super(detail + (mayBeSaved ? "; the entry may still be saved" : "; the entry is not saved"));
        this.reason = reason;
        this.mayBeSaved = mayBeSaved;
        this.detail = detail;
    }

    static AppendException createUnsealable(IOException cause, boolean mayBeSaved) {
        return new AppendException(Reason.REJECTED, mayBeSaved, "cannot seal the entry: " + cause);
    }

    /** Returns the message without the statement about whether the entry is saved. */
    public String getDetail() {
        return detail;
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns false if the entry can never enter the log, so that appending it again cannot duplicate it. */
    public boolean mayBeSaved() {
        return mayBeSaved;
    }

    /** An event loop creates most of them, and under overload one for each entry, so a stack trace would only cost time. */
    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    public Throwable fillInStackTrace() {
        return this;
    }
}
