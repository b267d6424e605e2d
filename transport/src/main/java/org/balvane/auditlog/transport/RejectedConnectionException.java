package org.balvane.auditlog.transport;

import java.io.IOException;

/** One side refused a connection because of a certificate or the hello message; a retry will fail too. */
public final class RejectedConnectionException extends IOException {
    private static final long serialVersionUID = 1;

    public RejectedConnectionException(String message) {
        super(message);
    }
}
