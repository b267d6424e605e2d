package org.balvane.auditlog.client.seal;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.SealHeader;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.jspecify.annotations.Nullable;

/**
 * A session key, encrypted for one recipient with HPKE.
 *
 * @param recipientId the first bytes of the SHA-256 of the recipient's public key
 */
record WrappedKey(Bytes recipientId, Bytes encapsulation, Bytes ciphertext) implements Encodable {
    private static final int ID_LENGTH = SealHeader.RECIPIENT_ID_LENGTH;
    private static final Bytes INFO = Bytes.fromUtf8("auditlog seal v1 session key");

    static WrappedKey wrap(Bytes sessionKey, Bytes publicKey) {
        HPKE hpke = Primitives.createHpke();
        try {
            byte[][] ciphertextAndEncapsulation = hpke.seal(
                    hpke.deserializePublicKey(publicKey.toByteArray()),
                    INFO.toByteArray(),
                    new byte[0],
                    sessionKey.toByteArray(),
                    null,
                    null,
                    null);
            return new WrappedKey(
                    computeRecipientId(publicKey),
                    Bytes.wrap(ciphertextAndEncapsulation[1]),
                    Bytes.wrap(ciphertextAndEncapsulation[0]));
        } catch (InvalidCipherTextException | IllegalStateException e) {
            throw new FormatException("recipient " + publicKey.toBase64() + " is not a usable X25519 key", e);
        }
    }

    static Bytes computeRecipientId(Bytes publicKey) {
        return Hash.compute(publicKey).toBytes().slice(0, ID_LENGTH);
    }

    static WrappedKey readFrom(Decoder decoder) {
        return new WrappedKey(
                decoder.readRaw(ID_LENGTH),
                decoder.readRaw(Primitives.KEY_LENGTH),
                decoder.readRaw(Primitives.KEY_LENGTH + Primitives.TAG_LENGTH));
    }

    /** Returns the session key, or null if it is not encrypted for {@code keyPair}. */
    @Nullable
    Bytes unwrap(AsymmetricCipherKeyPair keyPair) {
        try {
            return Bytes.wrap(Primitives.createHpke()
                    .open(
                            encapsulation.toByteArray(),
                            keyPair,
                            INFO.toByteArray(),
                            new byte[0],
                            ciphertext.toByteArray(),
                            null,
                            null,
                            null));
        } catch (InvalidCipherTextException | IllegalStateException e) {
            // The library reports a low-order encapsulation as an IllegalStateException.
            return null;
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeRaw(recipientId).writeRaw(encapsulation).writeRaw(ciphertext);
    }
}
