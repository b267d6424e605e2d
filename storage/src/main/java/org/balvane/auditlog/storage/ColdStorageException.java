package org.balvane.auditlog.storage;

import java.io.IOException;

/** An archived file cannot be read until its store has restored it from a cold storage class. */
public final class ColdStorageException extends IOException {
    private static final long serialVersionUID = 1;

    public ColdStorageException(String message) {
        super(message);
    }
}
