package org.balvane.auditlog.format;

/** Activates ledger version {@code version} in one shard, if a quorum of the signing keys of {@code epoch} signed it. */
public record LedgerUpgrade(int epoch, int version, MemberSignatures signatures) implements ControlRecord {
    public static LedgerUpgrade readFrom(Decoder decoder) {
        return new LedgerUpgrade(decoder.readU32(), decoder.readU16(), MemberSignatures.readFrom(decoder));
    }

    public Bytes getSignedMessage(Origin origin) {
        return Domain.LEDGER_UPGRADE
                .createEncoder(origin)
                .writeU32(epoch)
                .writeU16(version)
                .toBytes();
    }

    public LedgerUpgrade withSignatures(MemberSignatures newSignatures) {
        return new LedgerUpgrade(epoch, version, newSignatures);
    }

    public void verify(Committee committee) throws VerificationException {
        committee.verifyScope(committee.origin(), epoch);
        committee.verifyQuorum(getSignedMessage(committee.origin()), signatures);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeU16(version).write(signatures);
    }
}
