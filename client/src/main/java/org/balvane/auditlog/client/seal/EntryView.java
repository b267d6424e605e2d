package org.balvane.auditlog.client.seal;

import org.balvane.auditlog.format.Bytes;

/** The routing key and data of an entry: the original ones if it {@link #isReadable}, and otherwise as stored. */
public record EntryView(Seal seal, Bytes key, Bytes data) {
    public enum Seal {
        /** The entry is plaintext. */
        NONE,
        OPENED,
        /** It opened, but has seal version 1, which names no author: it may be a copy of another member's entry. */
        AUTHOR_UNVERIFIED,
        /** The reader has no identity that opens it. */
        CLOSED,
        /** It starts like a sealed entry, but its producer did not seal it correctly. */
        INVALID
    }

    public boolean isReadable() {
        return seal != Seal.CLOSED && seal != Seal.INVALID;
    }
}
