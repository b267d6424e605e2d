package org.balvane.auditlog.format;

/** An Ed25519 public key in the encoding of RFC 8032. */
public record PublicKey(Bytes bytes) implements Encodable {
    public static final int LENGTH = 32;

    public PublicKey {
        FormatException.checkRange("public key length", bytes.length(), LENGTH, LENGTH);
    }

    public static PublicKey readFrom(Decoder decoder) {
        return new PublicKey(decoder.readRaw(LENGTH).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeRaw(bytes);
    }
}
