package org.balvane.auditlog.node.service;

import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;

/** Ends the handling of a request with a refusal. */
final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final RefusalReason reason;

    RefusalException(RefusalReason reason, String detail) {
        super(detail, null, false, false);
        this.reason = reason;
    }

    Response.Refusal toRefusal() {
        return new Response.Refusal(reason, String.valueOf(getMessage()));
    }
}
