package org.balvane.auditlog.cli.append;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.locks.LockSupport;

/** Waits while an inherited descriptor is full. The parent may have made it non-blocking, and shares that flag. */
record BlockingChannel(WritableByteChannel channel) implements WritableByteChannel {
    private static final long RETRY_NANOS = 1_000_000;

    @Override
    public int write(ByteBuffer source) throws IOException {
        int length = channel.write(source);
        while (length == 0 && source.hasRemaining()) {
            LockSupport.parkNanos(RETRY_NANOS);
            length = channel.write(source);
        }
        return length;
    }

    @Override
    public boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
