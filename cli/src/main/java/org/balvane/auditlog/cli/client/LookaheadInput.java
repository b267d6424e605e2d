package org.balvane.auditlog.cli.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The next bytes of an input, up to a limit or a pause of {@code idleTimeout}. Closing it returns them to that input. */
final class LookaheadInput extends InputStream {
    private static final long POLL_NANOS = 1_000_000;

    private final BufferedInputStream input;
    private final @Nullable Duration idleTimeout;
    private int remainingBytes;

    LookaheadInput(BufferedInputStream input, int maxBytes, @Nullable Duration idleTimeout) {
        this.idleTimeout = idleTimeout;
        this.input = input;
        this.remainingBytes = maxBytes;
        input.mark(maxBytes);
    }

    @Override
    public int read() throws IOException {
        if (!waitForInput()) {
            return -1;
        }
        remainingBytes--;
        return input.read();
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
        int count = !waitForInput() ? -1 : input.read(array, offset, Math.min(length, remainingBytes));
        remainingBytes -= Math.max(0, count);
        return count;
    }

    @Override
    public void close() throws IOException {
        input.reset();
    }

    private boolean waitForInput() throws IOException {
        long startNanos = System.nanoTime();
        while (idleTimeout != null && remainingBytes > 0 && input.available() == 0) {
            if (System.nanoTime() - startNanos >= idleTimeout.toNanos()) {
                remainingBytes = 0;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        return remainingBytes > 0;
    }
}
