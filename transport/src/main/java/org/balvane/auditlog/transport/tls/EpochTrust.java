package org.balvane.auditlog.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.balvane.auditlog.format.Configuration;

/**
 * Selects the configuration under which a certificate counts. Shards activate a configuration at different times, so a
 * node can know one whose members are not yet its peers.
 *
 * @param peers names the nodes of this endpoint's shard
 * @param newest names clients, operators and auditors, and the nodes that have activated a later epoch than {@code peers}
 */
public record EpochTrust(Configuration peers, Configuration newest) {
    /** Authenticates a holder whose active epoch is not known. */
    public Identity authenticate(X509Certificate certificate) throws CertificateException {
        return authenticate(certificate, newest.epoch());
    }

    public Identity authenticate(X509Certificate certificate, int holderEpoch) throws CertificateException {
        if (peers.epoch() < newest.epoch()
                && TrustStore.parseSubject(certificate).role() == Subject.Role.NODE) {
            try {
                return new TrustStore(peers).authenticate(certificate);
            } catch (CertificateException e) {
                if (holderEpoch <= peers.epoch()) {
                    throw e;
                }
            }
        }
        return new TrustStore(newest).authenticate(certificate);
    }
}
