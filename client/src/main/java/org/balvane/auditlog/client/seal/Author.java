package org.balvane.auditlog.client.seal;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** The member of one cluster that seals or appends an entry. */
public record Author(Hash genesisHash, int member) {
    static final int ID_LENGTH = Long.BYTES + Short.BYTES;

    /** Returns the bytes by which a sealed entry names its author. */
    Bytes encodeId() {
        return new Encoder(ID_LENGTH)
                .writeRaw(genesisHash.toBytes().slice(0, Long.BYTES))
                .writeU16(member)
                .toBytes();
    }
}
