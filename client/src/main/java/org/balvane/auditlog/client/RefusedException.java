package org.balvane.auditlog.client;

import java.io.IOException;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;

/** A node's refusal of one request. It is that node's claim, not a proof. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final RefusalReason reason;

    RefusedException(int member, Response.Refusal refusal) {
        super("member " + member + " refused (" + refusal.reason() + "): " + refusal.detail());
        this.reason = refusal.reason();
    }

    public RefusalReason getReason() {
        return reason;
    }

    boolean isHistoryMissing() {
        return reason == RefusalReason.HISTORY_MISSING || reason == RefusalReason.PRUNED;
    }
}
