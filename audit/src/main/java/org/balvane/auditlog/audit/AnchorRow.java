package org.balvane.auditlog.audit;

import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** An anchor without its signatures, and the block that holds it. */
record AnchorRow(int sourceShard, long sourceHeight, long sourceTimeMillis, Checkpoint checkpoint)
        implements Encodable {
    static AnchorRow readFrom(Decoder decoder) {
        return new AnchorRow(decoder.readU16(), decoder.readU64(), decoder.readU64(), Checkpoint.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(sourceShard)
                .writeI64(sourceHeight)
                .writeI64(sourceTimeMillis)
                .write(checkpoint);
    }
}
