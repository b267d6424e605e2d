package org.balvane.auditlog.format;

/** Another shard's certified checkpoint. Everything under it was saved before the block that holds this record. */
public record Anchor(CertifiedCheckpoint certified) implements ControlRecord {
    public static Anchor readFrom(Decoder decoder) {
        return new Anchor(CertifiedCheckpoint.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(certified);
    }
}
