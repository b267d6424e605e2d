package org.balvane.auditlog.format;

/**
 * The tree's record of one entry. {@code previousLeafHash} links a producer's leaves into a hash chain, so one
 * signature over a leaf hash covers all of the producer's earlier entries.
 */
public record Leaf(ProducerId producer, long sequence, Hash previousLeafHash, Hash entryHash, Bytes key)
        implements Encodable {
    public static Leaf readFrom(Decoder decoder) {
        FormatException.checkRange("leaf version", decoder.readU8(), Domain.FORMAT_VERSION, Domain.FORMAT_VERSION);
        return new Leaf(
                ProducerId.readFrom(decoder),
                decoder.readU64(),
                decoder.readHash(),
                decoder.readHash(),
                decoder.readRaw(decoder.readU16()));
    }

    /** Returns the RFC 6962 leaf hash. */
    public Hash computeHash() {
        return Hash.compute(new Encoder(128).writeU8(0).write(this).toBytes());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(Domain.FORMAT_VERSION)
                .write(producer)
                .writeI64(sequence)
                .write(previousLeafHash)
                .write(entryHash)
                .writeU16(key.length())
                .writeRaw(key);
    }
}
