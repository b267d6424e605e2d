package org.balvane.auditlog.transport.tls;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** Remembers which authority has signed a certificate, since each handshake asks that up to three times. Thread-safe. */
final class CertificateSignatureCache {
    private static final int CAPACITY = 4096;

    private final SequencedSet<Hash> verifiedPairs = new LinkedHashSet<>();

    /** Throws unless the key of the certificate {@code authority} has signed {@code certificate}. */
    void verify(X509Certificate certificate, Bytes authority) throws GeneralSecurityException {
        Hash pair = Hash.compute(new Encoder()
                .write(authority)
                .write(Bytes.wrap(certificate.getEncoded()))
                .toBytes());
        if (!contains(pair)) {
            certificate.verify(Credentials.parseCertificate(authority).getPublicKey(), Credentials.PROVIDER);
            add(pair);
        }
    }

    private synchronized boolean contains(Hash pair) {
        return verifiedPairs.contains(pair);
    }

    private synchronized void add(Hash pair) {
        verifiedPairs.add(pair);
        if (verifiedPairs.size() > CAPACITY) {
            verifiedPairs.removeFirst();
        }
    }
}
