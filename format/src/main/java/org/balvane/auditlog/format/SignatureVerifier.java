package org.balvane.auditlog.format;

/** Checks signatures. Production uses {@link Ed25519#VERIFIER}; the simulator substitutes a cheaper scheme. Thread-safe. */
public interface SignatureVerifier {
    boolean verify(PublicKey key, Bytes message, Signature signature);
}
