package org.balvane.auditlog.archive;

/** A store has refused a request, or is no archive of this log. Unlike after an {@code IOException}, a retry does not help. */
public final class ArchiveRefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ArchiveRefusalException(String message) {
        super(message);
    }
}
