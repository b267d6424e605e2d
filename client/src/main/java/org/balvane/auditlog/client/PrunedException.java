package org.balvane.auditlog.client;

import java.io.IOException;

/** The nodes that were asked no longer hold a part of the log. Repeating the request does not help; an archive holds the part unless it has expired. */
public final class PrunedException extends IOException {
    private static final long serialVersionUID = 1;

    PrunedException(String message) {
        super(message);
    }
}
