package org.balvane.auditlog.client;

import java.io.IOException;

/** The nodes that were asked no longer hold a part of the log. Repeating the request does not help; an archive holds the part unless it has expired. */
public final class PrunedException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean isUnanimous;

    PrunedException(String message) {
        this(message, false);
    }

    PrunedException(String message, boolean isUnanimous) {
        super(message);
        this.isUnanimous = isUnanimous;
    }

    /** Returns whether every member of the shard said that it lacks the part. */
    boolean isUnanimous() {
        return isUnanimous;
    }
}
