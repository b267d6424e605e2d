package org.balvane.auditlog.gateway.store;

import org.balvane.auditlog.client.PrunedException;

/** An entry is in the log, but no node has given its receipt. */
public final class ReceiptUnavailable extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean isExpired;

    ReceiptUnavailable(Exception cause) {
        super("the entries are saved, but no node gives their receipts: " + cause.getMessage(), null, false, false);
        isExpired = cause instanceof PrunedException;
    }

    /** Returns whether all nodes but a tolerated number of faulty ones have dropped the entry's index. */
    public boolean isExpired() {
        return isExpired;
    }
}
