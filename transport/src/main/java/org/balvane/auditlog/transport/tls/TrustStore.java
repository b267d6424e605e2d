package org.balvane.auditlog.transport.tls;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.transport.tls.Subject.Role;
import org.jspecify.annotations.Nullable;

/**
 * Maps certificates to identities under one configuration. A certificate names its owner and must be signed directly by
 * the authority that the configuration lists for that owner, so no authority can certify another member's identity.
 */
public record TrustStore(Configuration configuration) {
    private static final CertificateSignatureCache VERIFIED_SIGNATURES = new CertificateSignatureCache();

    public Identity authenticate(X509Certificate certificate) throws CertificateException {
        Subject subject = parseSubject(certificate);
        if (subject.role() == Role.AUDITOR) {
            for (Auditor auditor : configuration.auditors()) {
                if (auditor.name().equals(subject.owner())) {
                    verifyCertificate(certificate, subject, auditor.tlsAuthority());
                    return new Identity.Auditor(auditor.name());
                }
            }
        } else {
            for (int member = 0; member < configuration.getSlotCount(); member++) {
                Member candidate = configuration.members().get(member);
                if (candidate.name().equals(subject.owner())) {
                    verifyCertificate(certificate, subject, candidate.tlsAuthority());
                    if (!configuration.isVoter(member)) {
                        throw new CertificateException("the owner of certificate " + subject + " is retired in epoch "
                                + configuration.epoch());
                    }
                    return identifyRole(member, subject);
                }
            }
        }
        throw new CertificateException("the owner of certificate " + subject + " is not in the configuration of epoch "
                + configuration.epoch());
    }

    /** Returns whether {@code certificate} authenticates as {@code identity}. */
    public boolean isCertificateOf(X509Certificate certificate, Identity identity) {
        return identity.equals(findIdentity(certificate));
    }

    @Nullable
    Identity findIdentity(X509Certificate certificate) {
        try {
            return authenticate(certificate);
        } catch (CertificateException _) {
            return null;
        }
    }

    static Subject parseSubject(X509Certificate certificate) throws CertificateException {
        try {
            return Subject.parse(certificate.getSubjectX500Principal());
        } catch (FormatException e) {
            throw new CertificateException(e.getMessage(), e);
        }
    }

    private Identity identifyRole(int member, Subject subject) throws CertificateException {
        if (subject.role() == Role.OPERATOR) {
            return new Identity.Operator(member);
        }
        if (subject.role() == Role.NODE && subject.number() < configuration.shardCount()) {
            return new Identity.Node(member, subject.number());
        }
        if (subject.role() != Role.CLIENT) {
            throw new CertificateException("certificate " + subject + " has no role in this cluster");
        }
        ClientId client = new ClientId(member, subject.number());
        if (configuration.revokedClients().contains(client)) {
            throw new CertificateException("certificate " + subject + " is revoked");
        }
        return new Identity.Client(client);
    }

    private void verifyCertificate(X509Certificate certificate, Subject subject, Bytes authority)
            throws CertificateException {
        try {
            VERIFIED_SIGNATURES.verify(certificate, authority);
        } catch (GeneralSecurityException e) {
            throw new CertificateException(
                    "certificate " + subject + " is not signed by its owner's authority in epoch "
                            + configuration.epoch() + "; it may belong to another cluster",
                    e);
        }
        try {
            certificate.checkValidity();
        } catch (CertificateException e) {
            throw new CertificateException(
                    "certificate " + subject + " is valid only from "
                            + certificate.getNotBefore().toInstant() + " to "
                            + certificate.getNotAfter().toInstant(),
                    e);
        }
    }
}
