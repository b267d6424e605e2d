package org.balvane.auditlog.format;

/** A successor configuration with signatures by the admin keys of a quorum of its predecessor. */
public record SignedConfiguration(Configuration configuration, MemberSignatures signatures) implements ControlRecord {
    public static SignedConfiguration readFrom(Decoder decoder) {
        return new SignedConfiguration(Configuration.readFrom(decoder), MemberSignatures.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(configuration).write(signatures);
    }
}
