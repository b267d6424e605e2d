package org.balvane.auditlog.format;

/** A private key. Implementations are thread-safe. */
public interface Signer {
    PublicKey getPublicKey();

    Signature sign(Bytes message);

    VrfOutput evaluateVrf(Bytes input);
}
