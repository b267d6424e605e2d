package org.balvane.auditlog.client;

import java.io.IOException;

/** The nodes that were asked no longer hold a part of the log. An archive holds the part unless it has expired. */
public final class PrunedException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean isPermanent;

    PrunedException(String message, boolean isPermanent) {
        super(message);
        this.isPermanent = isPermanent;
    }

    /** Returns false if some members gave no answer, so that a later request may succeed. Those may also be faulty for good. */
    public boolean isPermanent() {
        return isPermanent;
    }
}
