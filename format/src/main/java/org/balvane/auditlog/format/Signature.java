package org.balvane.auditlog.format;

/** An Ed25519 signature. */
public record Signature(Bytes bytes) implements Encodable {
    public static final int LENGTH = 64;

    public Signature {
        FormatException.checkRange("signature length", bytes.length(), LENGTH, LENGTH);
    }

    public static Signature readFrom(Decoder decoder) {
        return new Signature(decoder.readRaw(LENGTH).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeRaw(bytes);
    }
}
