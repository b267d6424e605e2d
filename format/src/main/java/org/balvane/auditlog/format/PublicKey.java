package org.balvane.auditlog.format;

import java.math.BigInteger;
import java.util.Set;

/**
 * An Ed25519 public key in the encoding of RFC 8032. Non-canonical encodings are rejected because libraries disagree on
 * them, and points of small order because anyone can sign for them.
 */
public record PublicKey(Bytes bytes) implements Encodable {
    public static final int LENGTH = 32;

    private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger ORDER_8_Y =
            new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
    private static final Set<BigInteger> SMALL_ORDER_Y = Set.of(
            BigInteger.ZERO, BigInteger.ONE, PRIME.subtract(BigInteger.ONE), ORDER_8_Y, PRIME.subtract(ORDER_8_Y));

    public PublicKey {
        FormatException.checkRange("public key length", bytes.length(), LENGTH, LENGTH);
        byte[] bigEndian = new byte[LENGTH];
        for (int i = 0; i < LENGTH; i++) {
            bigEndian[LENGTH - 1 - i] = bytes.array()[bytes.offset() + i];
        }
        BigInteger y = new BigInteger(1, bigEndian).clearBit(255);
        if (y.compareTo(PRIME) >= 0 || SMALL_ORDER_Y.contains(y)) {
            throw new FormatException("public key " + bytes + " is non-canonical or has small order");
        }
    }

    public static PublicKey readFrom(Decoder decoder) {
        return new PublicKey(decoder.readRaw(LENGTH).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeRaw(bytes);
    }
}
