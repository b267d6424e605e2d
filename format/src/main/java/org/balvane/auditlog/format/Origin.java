package org.balvane.auditlog.format;

/** The identity of one shard's log. Every signature of a node or producer covers it. */
public record Origin(Hash genesisHash, int shard) implements Encodable {
    public static Origin readFrom(Decoder decoder) {
        return new Origin(decoder.readHash(), decoder.readU16());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(genesisHash).writeU16(shard);
    }

    /** Returns the origin line of a checkpoint. */
    @Override
    public String toString() {
        return "auditlog/" + genesisHash + "/" + shard;
    }
}
