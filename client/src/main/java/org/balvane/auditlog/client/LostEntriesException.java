package org.balvane.auditlog.client;

import org.balvane.auditlog.format.VerificationException;

/** A disaster recovery has restarted the shard from before entries that a {@link LogReader} had returned or was given a checkpoint of. */
public final class LostEntriesException extends VerificationException {
    private static final long serialVersionUID = 1;

    private final long firstIndex;

    LostEntriesException(int shard, long firstIndex) {
        super("shard " + shard + " was restarted after a disaster: the entries from index " + firstIndex
                + " on may be lost, and their indexes reused");
        this.firstIndex = firstIndex;
    }

    /** Returns the lowest index that may hold another entry now. */
    public long getFirstIndex() {
        return firstIndex;
    }
}
