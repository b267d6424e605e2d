package org.balvane.auditlog.format.curve;

import java.nio.ByteBuffer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.VrfOutput;

/**
 * ECVRF-EDWARDS25519-SHA512-TAI of RFC 9381 on an Ed25519 key. The value is the first 8 bytes of the RFC's output.
 *
 * <p>The nonce has a prefix of its own. The RFC's would equal that of an Ed25519 signature of the hashed input, and the
 * two together would reveal the key. Verifiers see no difference.
 */
public final class Ecvrf {
    private static final int SUITE = 3;
    private static final int POINT_TAG = 1;
    private static final int CHALLENGE_TAG = 2;
    private static final int OUTPUT_TAG = 3;
    private static final int SCALAR_LENGTH = 32;
    private static final int CHALLENGE_LENGTH = 16;
    private static final Bytes NONCE_PREFIX = Bytes.fromUtf8("auditlog ECVRF nonce");

    private Ecvrf() {}

    /** Evaluates the function on {@code input}, for the Ed25519 private key {@code seed} of {@code key}. */
    public static VrfOutput evaluate(Bytes seed, PublicKey key, Bytes input) {
        Bytes expanded = computeDigest(new Encoder().writeRaw(seed));
        byte[] clamped = expanded.slice(0, SCALAR_LENGTH).toByteArray();
        clamped[0] &= (byte) 0xf8;
        clamped[SCALAR_LENGTH - 1] = (byte) ((clamped[SCALAR_LENGTH - 1] & 0x7f) | 0x40);
        Bytes secret = Bytes.wrap(clamped);

        CurvePoint inputPoint = hashToPoint(key, input);
        CurvePoint gamma = inputPoint.multiply(secret);
        Bytes nonce = Scalars.reduce(computeDigest(new Encoder()
                .writeRaw(NONCE_PREFIX)
                .writeRaw(expanded.slice(SCALAR_LENGTH, SCALAR_LENGTH))
                .writeRaw(inputPoint.encode())));
        Bytes challenge =
                computeChallenge(key, inputPoint, gamma, CurvePoint.BASE.multiply(nonce), inputPoint.multiply(nonce));
        Bytes response = Scalars.multiplyAdd(challenge, secret, nonce);
        return new VrfOutput(
                computeValue(gamma),
                new Encoder()
                        .writeRaw(gamma.encode())
                        .writeRaw(challenge)
                        .writeRaw(response)
                        .toBytes());
    }

    /** Returns whether {@code output} is that of {@code key} for {@code input}. {@link PublicKey} excludes small orders. */
    public static boolean verify(PublicKey key, Bytes input, VrfOutput output) {
        Bytes challenge = output.proof().slice(CurvePoint.ENCODING_LENGTH, CHALLENGE_LENGTH);
        Bytes response = output.proof().slice(CurvePoint.ENCODING_LENGTH + CHALLENGE_LENGTH, SCALAR_LENGTH);
        CurvePoint keyPoint = CurvePoint.decode(key);
        CurvePoint gamma = CurvePoint.decode(output.proof().slice(0, CurvePoint.ENCODING_LENGTH));
        if (keyPoint == null
                || gamma == null
                || !Scalars.reduce(response).equals(response)
                || output.value() != computeValue(gamma)) {
            return false;
        }
        CurvePoint inputPoint = hashToPoint(key, input);
        return challenge.equals(computeChallenge(
                key,
                inputPoint,
                gamma,
                CurvePoint.BASE.multiply(response).add(keyPoint.negate().multiply(challenge)),
                inputPoint.multiply(response).add(gamma.negate().multiply(challenge))));
    }

    /** About every second counter yields a point. */
    private static CurvePoint hashToPoint(PublicKey key, Bytes input) {
        for (int counter = 0; ; counter++) {
            Bytes digest = computeTaggedDigest(
                    POINT_TAG,
                    new Encoder().writeRaw(key.bytes()).writeRaw(input).writeU8(counter));
            CurvePoint point = CurvePoint.decode(digest.slice(0, CurvePoint.ENCODING_LENGTH));
            if (point != null && !point.hasSmallOrder()) {
                return point.clearCofactor();
            }
        }
    }

    private static Bytes computeChallenge(PublicKey key, CurvePoint... points) {
        Encoder content = new Encoder().writeRaw(key.bytes());
        for (CurvePoint point : points) {
            content.writeRaw(point.encode());
        }
        return computeTaggedDigest(CHALLENGE_TAG, content).slice(0, CHALLENGE_LENGTH);
    }

    private static long computeValue(CurvePoint gamma) {
        Bytes digest = computeTaggedDigest(
                OUTPUT_TAG, new Encoder().writeRaw(gamma.clearCofactor().encode()));
        return ByteBuffer.wrap(digest.toByteArray()).getLong();
    }

    private static Bytes computeTaggedDigest(int tag, Encoder content) {
        return computeDigest(new Encoder()
                .writeU8(SUITE)
                .writeU8(tag)
                .writeRaw(content.toBytes())
                .writeU8(0));
    }

    private static Bytes computeDigest(Encoder content) {
        return Bytes.wrap(Hash.createDigest("SHA-512").digest(content.toBytes().toByteArray()));
    }
}
