package org.balvane.auditlog.gateway.source;

import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** The records of a file before offset {@code end}. {@code hash} depends on the bytes and the offset of each. */
record FilePrefix(long end, long hash) {
    static final FilePrefix EMPTY = new FilePrefix(0, 0);

    /** Returns this prefix and the record that has {@code fingerprint}. */
    FilePrefix addRecord(long fingerprint, long newEnd) {
        Encoder input = new Encoder(2 * Long.BYTES).writeI64(hash).writeI64(fingerprint);
        return new FilePrefix(newEnd, Hash.compute(input.toBytes()).word0());
    }
}
