package org.balvane.auditlog.gateway.store;

import org.balvane.auditlog.format.Bytes;

/** A stored Unix time before which a queue took none of its unsaved entries. It is written at most once per round trip to the shard. */
final class BacklogStart {
    private final Database database;
    private final Bytes key;

    // Used by the spool's writer thread only. No entry from markedEnd on was taken before markedMillis.
    private long markedEnd;
    private long markedMillis = System.currentTimeMillis();

    BacklogStart(Database database, Bytes key, long recoveredEnd) {
        this.database = database;
        this.key = key;
        markedEnd = recoveredEnd;
    }

    /** Records that {@code batch} adds entry {@code number} to a queue whose first unsaved entry is {@code savedEnd}. */
    void recordEntry(Database.Batch batch, long number, long savedEnd) {
        if (savedEnd >= markedEnd) {
            long nowMillis = System.currentTimeMillis();
            batch.putNumber(key, savedEnd == number ? nowMillis : markedMillis);
            markedEnd = number + 1;
            markedMillis = nowMillis;
        }
    }

    /** Returns the current time for the backlog of a release that stored none. */
    long readMillis() {
        long storedMillis = database.findNumber(key);
        return storedMillis == 0 ? System.currentTimeMillis() : storedMillis;
    }
}
