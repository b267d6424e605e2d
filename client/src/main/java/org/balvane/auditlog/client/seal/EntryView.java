package org.balvane.auditlog.client.seal;

import org.balvane.auditlog.format.Bytes;

/** The routing key and data of an entry: the original ones if it is {@link Seal#OPENED}, and otherwise as stored. */
public record EntryView(Seal seal, Bytes key, Bytes data) {
    public enum Seal {
        /** The entry is plaintext. */
        NONE,
        OPENED,
        /** The reader has no identity that opens it. */
        CLOSED,
        /** It starts like a sealed entry, but its producer did not seal it correctly. */
        INVALID
    }
}
