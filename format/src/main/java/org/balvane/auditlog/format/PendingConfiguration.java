package org.balvane.auditlog.format;

/** Announces a {@code successor} with other voters. Its newcomers follow the shard as learners until a later block activates it. */
public record PendingConfiguration(SignedConfiguration successor) implements ControlRecord {
    public static PendingConfiguration readFrom(Decoder decoder) {
        return new PendingConfiguration(SignedConfiguration.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(successor);
    }
}
