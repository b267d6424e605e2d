package org.balvane.auditlog.format.receipt;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PublicKey;

/** A node's key as https://c2sp.org/signed-note identifies it. The name is {@code <member name>/<shard>}. */
public record VerifierKey(String name, PublicKey publicKey) {
    static final int ID_LENGTH = 4;
    private static final int ED25519_TYPE = 1;

    /** Returns the keys of {@code committee}, indexed by member. */
    public static List<VerifierKey> listKeys(Committee committee) {
        return committee.configuration().members().stream()
                .map(member ->
                        new VerifierKey(member.name() + "/" + committee.origin().shard(), member.signingKey()))
                .toList();
    }

    Bytes computeId() {
        Encoder encoder = new Encoder().writeRaw(Bytes.fromUtf8(name + "\n")).writeRaw(encodeKey());
        return Hash.compute(encoder.toBytes()).toBytes().slice(0, ID_LENGTH);
    }

    /** Returns the vkey encoding. */
    @Override
    public String toString() {
        return name + "+" + computeId().toHex() + "+" + encodeKey().toBase64();
    }

    private Bytes encodeKey() {
        return new Encoder().writeU8(ED25519_TYPE).write(publicKey).toBytes();
    }
}
