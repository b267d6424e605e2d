package org.balvane.auditlog.format;

import org.balvane.auditlog.format.curve.Ecvrf;

/** Checks signatures. Production uses {@link Ed25519#VERIFIER}; the simulator substitutes a cheaper scheme. Thread-safe. */
public interface SignatureVerifier {
    boolean verify(PublicKey key, Bytes message, Signature signature);

    /** Returns whether {@link Signer#evaluateVrf} of {@code key} yields the value of {@code output} for {@code input}. */
    default boolean verifyVrf(PublicKey key, Bytes input, VrfOutput output) {
        return Ecvrf.verify(key, input, output);
    }
}
