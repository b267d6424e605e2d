package org.balvane.auditlog.format;

/**
 * The output of a verifiable random function: a key has exactly one {@code value} per input, which nobody can predict
 * without the private key, and anybody can check with {@code proof}.
 */
public record VrfOutput(long value, Bytes proof) implements Encodable {
    public static final int PROOF_LENGTH = 80;

    public VrfOutput {
        if (proof.length() != PROOF_LENGTH) {
            throw new FormatException("proof has " + proof.length() + " bytes; expected " + PROOF_LENGTH);
        }
    }

    public static VrfOutput readFrom(Decoder decoder) {
        return new VrfOutput(decoder.readI64(), decoder.readRaw(PROOF_LENGTH).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(value).writeRaw(proof);
    }
}
