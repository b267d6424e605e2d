package org.balvane.auditlog.node;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.BiPredicate;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.ledger.CertificateCutoffs;
import org.balvane.auditlog.transport.tls.Identity;
import org.balvane.auditlog.transport.tls.TrustStore;

/** Selects the TLS certificates of operators and nodes that the log has revoked, and those that an {@code unlogged} revocation ends. */
record RevokedCertificates(CertificateCutoffs cutoffs, Configuration configuration, List<Revocation> unlogged)
        implements BiPredicate<Identity, X509Certificate> {
    @Override
    public boolean test(Identity identity, X509Certificate certificate) {
        CertificateHolder holder = switch (identity) {
            case Identity.Operator(int member) -> CertificateHolder.ofOperator(member);
            case Identity.Node(int member, int shard) -> CertificateHolder.ofNode(member, shard);
            case Identity.Client _, Identity.Auditor _ -> null;
        };
        long cutoffSeconds = holder == null ? 0 : cutoffs.getCutoffSeconds(holder);
        for (Revocation revocation : unlogged) {
            if (revocation instanceof ClientRevocation ofClient
                    && identity.equals(new Identity.Client(ofClient.client()))) {
                return true;
            }
            if (revocation instanceof CertificateRevocation ofCertificates
                    && ofCertificates.holder().equals(holder)) {
                cutoffSeconds = Math.max(cutoffSeconds, ofCertificates.cutoffSeconds());
            }
        }
        // A cutoff does not apply to a newcomer of an epoch that this shard has not activated yet.
        return holder != null
                && certificate.getNotBefore().toInstant().getEpochSecond() < cutoffSeconds
                && new TrustStore(configuration).isCertificateOf(certificate, identity);
    }
}
