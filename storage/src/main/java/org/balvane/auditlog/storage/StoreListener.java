package org.balvane.auditlog.storage;

import java.io.IOException;

/** Receives a store's faults, on any thread. The methods must not block or close the store. */
public interface StoreListener {
    /** Called once, after a failed write or sync. No write is acknowledged afterwards; close the store and reopen it. */
    void onFailure(IOException cause);

    /** Reports that synced data was found damaged or missing. It is never served. */
    void onDamage(String description);
}
