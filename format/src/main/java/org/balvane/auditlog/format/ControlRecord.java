package org.balvane.auditlog.format;

/** A part of a block's payload that changes the ledger state and adds no leaf. */
public sealed interface ControlRecord extends Encodable
        permits Election,
                ClientCertificate,
                Report,
                Evidence,
                SignedConfiguration,
                Anchor,
                LedgerUpgrade,
                Revocation,
                CustodyCertificate,
                ExpiryCertificate,
                CustodyClaim,
                PendingConfiguration,
                Readiness {
    TaggedCodec<ControlRecord> CODEC = new TaggedCodec<ControlRecord>("control record")
            .register(0, Election.class, Election::readFrom)
            .register(1, ClientCertificate.class, ClientCertificate::readFrom)
            .register(2, Report.class, Report::readFrom)
            .register(3, Evidence.class, Evidence::readFrom)
            .register(4, SignedConfiguration.class, SignedConfiguration::readFrom)
            .register(5, Anchor.class, Anchor::readFrom)
            .register(6, LedgerUpgrade.class, LedgerUpgrade::readFrom)
            .register(7, ClientRevocation.class, ClientRevocation::readFrom)
            .register(8, CertificateRevocation.class, CertificateRevocation::readFrom)
            .register(9, CustodyCertificate.class, CustodyCertificate::readFrom)
            .register(10, ExpiryCertificate.class, ExpiryCertificate::readFrom)
            .register(18, CustodyClaim.class, CustodyClaim::readFrom)
            .register(14, PendingConfiguration.class, PendingConfiguration::readFrom)
            .register(15, Readiness.class, Readiness::readFrom);
}
