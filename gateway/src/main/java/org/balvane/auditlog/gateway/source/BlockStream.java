package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;

/** A stream that implements only the read of an array. */
abstract class BlockStream extends InputStream {
    @Override
    public final int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public abstract int read(byte[] array, int offset, int length) throws IOException;
}
