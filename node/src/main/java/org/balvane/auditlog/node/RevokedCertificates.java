package org.balvane.auditlog.node;

import java.security.cert.X509Certificate;
import java.util.function.BiPredicate;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.ledger.CertificateCutoffs;
import org.balvane.auditlog.transport.tls.Identity;
import org.balvane.auditlog.transport.tls.TrustStore;

/** Selects the TLS certificates of operators and nodes that the log has revoked. */
record RevokedCertificates(CertificateCutoffs cutoffs, Configuration configuration)
        implements BiPredicate<Identity, X509Certificate> {
    @Override
    public boolean test(Identity identity, X509Certificate certificate) {
        CertificateHolder holder = switch (identity) {
            case Identity.Operator(int member) -> CertificateHolder.ofOperator(member);
            case Identity.Node(int member, int shard) -> CertificateHolder.ofNode(member, shard);
            case Identity.Client _, Identity.Auditor _ -> null;
        };
        // A cutoff does not apply to a newcomer of an epoch that this shard has not activated yet.
        return holder != null
                && certificate.getNotBefore().toInstant().getEpochSecond() < cutoffs.getCutoffSeconds(holder)
                && new TrustStore(configuration).isCertificateOf(certificate, identity);
    }
}
