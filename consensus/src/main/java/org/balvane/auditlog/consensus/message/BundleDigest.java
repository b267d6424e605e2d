package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** The first 128 bits of the hash of a bundle and its certificate. The payload hash, not this digest, secures a block. */
public record BundleDigest(long high, long low) implements Encodable, Comparable<BundleDigest> {
    public static final int LENGTH = 16;

    static BundleDigest readFrom(Decoder decoder) {
        return new BundleDigest(decoder.readI64(), decoder.readI64());
    }

    @Override
    public int compareTo(BundleDigest other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(high).writeI64(low);
    }
}
