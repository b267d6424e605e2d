package org.balvane.auditlog.gateway.source;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/**
 * How much of one file is in the spool.
 *
 * @param headHash covers the first {@link #getHeadLength} bytes, and tells a rewritten file or a reused inode apart
 */
record FileCursor(long offset, long line, Hash headHash) implements Encodable {
    static final FileCursor START = new FileCursor(0, 1, Hash.compute(Bytes.EMPTY));

    private static final int MAX_HEAD_LENGTH = 4096;

    static int getHeadLength(long offset) {
        return (int) Math.min(offset, MAX_HEAD_LENGTH);
    }

    static FileCursor readFrom(Decoder decoder) {
        return new FileCursor(decoder.readU64(), decoder.readU64(), decoder.readHash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(offset).writeI64(line).write(headHash);
    }
}
