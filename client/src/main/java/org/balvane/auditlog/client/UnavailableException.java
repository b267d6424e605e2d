package org.balvane.auditlog.client;

import java.io.IOException;

/** No node gave a verifiable answer within the timeout. The request changed nothing and is safe to retry. */
public final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    UnavailableException(String message) {
        super(message);
    }
}
