package org.balvane.auditlog.format.history;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;

/**
 * The statement that the signer has synced and read back its fragments of {@code range}, and lacks none of an earlier range.
 *
 * @param fragmentRoot the root of a tree whose leaves are the fragments' roots, each of a tree over that fragment's cells
 */
public record Custody(RangeDescriptor range, int epoch, CodeParameters code, int contentLength, Hash fragmentRoot)
        implements Encodable {
    public static final int LENGTH = RangeDescriptor.LENGTH + 2 * Integer.BYTES + 1 + Hash.LENGTH;

    public Custody {
        FormatException.checkRange("content length", contentLength, 1, 1 << 30);
    }

    public static Custody readFrom(Decoder decoder) {
        return new Custody(
                RangeDescriptor.readFrom(decoder),
                decoder.readU32(),
                CodeParameters.readFrom(decoder),
                decoder.readU32(),
                decoder.readHash());
    }

    public int getStripeCount() {
        return Math.ceilDiv(contentLength, code.getStripeBytes());
    }

    public int getFragmentLength() {
        return Math.ceilDiv(contentLength, code.dataCount());
    }

    public Bytes getSignedMessage(Origin origin) {
        return Domain.CUSTODY.createEncoder(origin).write(this).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(range).writeU32(epoch).write(code).writeU32(contentLength).write(fragmentRoot);
    }
}
