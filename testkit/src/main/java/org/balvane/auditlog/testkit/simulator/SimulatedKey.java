package org.balvane.auditlog.testkit.simulator;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignatureVerifier;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VrfOutput;

/**
 * A signer whose signature is a 64-bit checksum of the public key and the message. Anyone could forge it; simulated
 * liars are given only their own keys.
 */
public final class SimulatedKey implements Signer {
    static final SignatureVerifier VERIFIER =
            (key, message, signature) -> signature.equals(computeSignature(key, message));

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final PublicKey publicKey;

    public SimulatedKey(RandomGenerator random) {
        byte[] bytes = new byte[PublicKey.LENGTH];
        random.nextBytes(bytes);
        publicKey = new PublicKey(Bytes.wrap(bytes));
    }

    @Override
    public PublicKey getPublicKey() {
        return publicKey;
    }

    @Override
    public Signature sign(Bytes message) {
        return computeSignature(publicKey, message);
    }

    @Override
    public VrfOutput evaluateVrf(Bytes input) {
        return computeVrfOutput(publicKey, input);
    }

    static VrfOutput computeVrfOutput(PublicKey key, Bytes input) {
        Hash hash = Hash.compute(new Encoder().write(key).writeRaw(input).toBytes());
        return new VrfOutput(hash.word0(), Bytes.wrap(new byte[VrfOutput.PROOF_LENGTH]));
    }

    private static Signature computeSignature(PublicKey key, Bytes message) {
        long checksum = (long) WORD.get(key.bytes().array(), key.bytes().offset()) + message.length();
        int offset = message.offset();
        int end = offset + message.length();
        for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
            checksum = mix(checksum, (long) WORD.get(message.array(), offset));
        }
        for (; offset < end; offset++) {
            checksum = mix(checksum, message.array()[offset]);
        }
        byte[] signature = new byte[Signature.LENGTH];
        WORD.set(signature, 0, checksum);
        return new Signature(Bytes.wrap(signature));
    }

    private static long mix(long checksum, long word) {
        long product = (checksum ^ word) * 0x9e3779b97f4a7c15L;
        return product ^ product >>> 29;
    }
}
