package org.balvane.auditlog.format;

import org.balvane.auditlog.format.history.Custody;

/** Allows the deletion of a range's full copies: enough members of the statement's epoch hold their fragments. */
public record CustodyCertificate(Custody custody, MemberSignatures signatures) implements ControlRecord {
    public static CustodyCertificate readFrom(Decoder decoder) {
        return new CustodyCertificate(Custody.readFrom(decoder), MemberSignatures.readFrom(decoder));
    }

    /** Verifies a quorum of signatures. The ledger requires more signers than that. */
    public void verify(Committee committee) throws VerificationException {
        committee.verifyScope(committee.origin(), custody.epoch());
        committee.verifyQuorum(custody.getSignedMessage(committee.origin()), signatures);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(custody).write(signatures);
    }
}
