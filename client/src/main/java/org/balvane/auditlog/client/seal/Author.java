package org.balvane.auditlog.client.seal;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;

/**
 * The member of one cluster that seals or appends an entry.
 *
 * @param tlsAuthority distinguishes the occupants of one member number. A credential is valid under only one authority, so a
 *     client cannot append as another author than the one for which it seals
 */
public record Author(Hash genesisHash, int member, Bytes tlsAuthority) {
    static final int ID_LENGTH = 16;

    /** Returns the occupant of the number {@code member} in {@code epoch}. */
    public static Author fromEpoch(ConfigurationChain chain, int epoch, int member) {
        List<Member> members = chain.getConfiguration(epoch).members();
        FormatException.checkRange("member", member, 0, members.size() - 1);
        return new Author(chain.getGenesisHash(), member, members.get(member).tlsAuthority());
    }

    /** Returns the bytes by which a sealed entry names its author. */
    public Bytes computeId() {
        return Hash.compute(new Encoder(64 + tlsAuthority.length())
                        .write(genesisHash)
                        .writeU16(member)
                        .writeRaw(tlsAuthority)
                        .toBytes())
                .toBytes()
                .slice(0, ID_LENGTH);
    }
}
