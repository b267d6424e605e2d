package org.balvane.auditlog.gateway.store;

import org.balvane.auditlog.client.PrunedException;

/** An entry is in the log, but no node has given its receipt, or the store has deleted that. */
public final class ReceiptUnavailable extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isExpired;

    ReceiptUnavailable(Exception cause) {
        this("no node gives their receipts: " + cause.getMessage(), cause instanceof PrunedException);
    }

    private ReceiptUnavailable(String detail, boolean isExpired) {
        super("the entries are saved, but " + detail, null, false, false);
        this.isExpired = isExpired;
    }

    static ReceiptUnavailable createExpired() {
        return new ReceiptUnavailable("a receipt is older than retention_days", true);
    }

    /** Returns whether no retry will get the receipt. */
    public boolean isExpired() {
        return isExpired;
    }
}
