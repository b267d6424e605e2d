package org.balvane.auditlog.cli.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The next bytes of an input, up to a limit. Closing it returns them to that input. */
final class LookaheadInput extends InputStream {
    private final BufferedInputStream input;
    private int remainingBytes;

    LookaheadInput(BufferedInputStream input, int maxBytes) {
        this.input = input;
        this.remainingBytes = maxBytes;
        input.mark(maxBytes);
    }

    @Override
    public int read() throws IOException {
        if (remainingBytes == 0) {
            return -1;
        }
        remainingBytes--;
        return input.read();
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
        int count = remainingBytes == 0 ? -1 : input.read(array, offset, Math.min(length, remainingBytes));
        remainingBytes -= Math.max(0, count);
        return count;
    }

    @Override
    public void close() throws IOException {
        input.reset();
    }
}
