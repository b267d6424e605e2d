package org.balvane.auditlog.format;

import java.util.BitSet;
import java.util.List;
import org.balvane.auditlog.format.curve.Ecvrf;

/** Checks signatures. Production uses {@link Ed25519#VERIFIER}; the simulator substitutes a cheaper scheme. Thread-safe. */
public interface SignatureVerifier {
    boolean verify(PublicKey key, Bytes message, Signature signature);

    /** Returns the indexes of the checks that {@link #verify} rejects. An implementation may be faster for many at once. */
    default BitSet findInvalid(List<SignatureCheck> checks) {
        BitSet invalid = new BitSet();
        for (int index = 0; index < checks.size(); index++) {
            SignatureCheck check = checks.get(index);
            invalid.set(index, !verify(check.key(), check.message(), check.signature()));
        }
        return invalid;
    }

    /** Returns whether {@link Signer#evaluateVrf} of {@code key} yields the value of {@code output} for {@code input}. */
    default boolean verifyVrf(PublicKey key, Bytes input, VrfOutput output) {
        return Ecvrf.verify(key, input, output);
    }
}
