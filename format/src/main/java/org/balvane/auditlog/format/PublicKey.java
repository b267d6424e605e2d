package org.balvane.auditlog.format;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An Ed25519 public key in the encoding of RFC 8032. Non-canonical encodings are rejected because libraries disagree on
 * them, and points of small order because anyone can sign for them.
 */
public record PublicKey(Bytes bytes) implements Encodable {
    public static final int LENGTH = 32;

    private static final Set<Bytes> REJECTED_ENCODINGS = listRejectedEncodings();

    public PublicKey {
        FormatException.checkRange("public key length", bytes.length(), LENGTH, LENGTH);
        if (REJECTED_ENCODINGS.contains(bytes)) {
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

    /** Lists the 5 values of y with small order and the 19 above the field's range, each with both signs of x. */
    private static Set<Bytes> listRejectedEncodings() {
        BigInteger prime = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
        BigInteger order8 = new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
        List<BigInteger> values =
                new ArrayList<>(List.of(BigInteger.ZERO, BigInteger.ONE, order8, prime.subtract(order8)));
        for (BigInteger y = prime.subtract(BigInteger.ONE); y.bitLength() <= 255; y = y.add(BigInteger.ONE)) {
            values.add(y);
        }
        Set<Bytes> encodings = new HashSet<>();
        for (BigInteger y : values) {
            for (BigInteger value : List.of(y, y.setBit(255))) {
                byte[] littleEndian = new byte[LENGTH];
                for (int i = 0; i < LENGTH; i++) {
                    littleEndian[i] = value.shiftRight(8 * i).byteValue();
                }
                encodings.add(Bytes.wrap(littleEndian));
            }
        }
        return encodings;
    }
}
