package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;

/**
 * The TCP stream below a TLS socket. That socket reports a peer's close_notify alert and the end of the TCP stream alike, but
 * only the alert shows that the sender itself ended the connection.
 */
final class TransportInput extends BlockStream {
    interface ReadListener {
        void prepareRead() throws IOException;
    }

    private final InputStream input;
    private ReadListener readListener = () -> {};
    private boolean hasEnded;

    TransportInput(InputStream input) {
        this.input = input;
    }

    void setReadListener(ReadListener readListener) {
        this.readListener = readListener;
    }

    /** Returns whether a read has met the end. TLS reads no further than a close_notify alert. */
    boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public int available() throws IOException {
        return input.available();
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
        readListener.prepareRead();
        int count = input.read(array, offset, length);
        hasEnded |= count < 0;
        return count;
    }
}
