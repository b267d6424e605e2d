package org.balvane.auditlog.gateway.source;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a syslog connection into messages: by octet counting (RFC 5425), or at newlines if a frame starts with '&lt;'
 * (RFC 6587), as rsyslog sends by default.
 */
final class SyslogFrames {
    private static final int MAX_LENGTH_DIGIT_COUNT = 9;

    private final InputStream input;

    SyslogFrames(InputStream input) {
        this.input = new BufferedInputStream(input, 16 * 1024);
    }

    /** Returns the next message, which the caller reads to its end, or null at the end of the connection. */
    @Nullable
    InputStream openNext() throws IOException {
        int next;
        do {
            input.mark(1);
            next = input.read();
        } while (next == '\n' || next == '\r');
        if (next < 0) {
            return null;
        }
        input.reset();
        return next == '<' ? new LineStream() : new BoundedStream(input, readLength());
    }

    private int readLength() throws IOException {
        int length = 0;
        for (int digitCount = 0; digitCount <= MAX_LENGTH_DIGIT_COUNT; digitCount++) {
            int next = input.read();
            if (next == ' ' && length > 0) {
                return length;
            }
            if (next < '0' || next > '9') {
                break;
            }
            length = 10 * length + next - '0';
        }
        throw new IOException(
                "invalid framing; expected a length of 1 to " + MAX_LENGTH_DIGIT_COUNT + " digits and a space, or '<'");
    }

    private final class LineStream extends InputStream {
        private boolean hasEnded;

        @Override
        public int read() throws IOException {
            if (hasEnded) {
                return -1;
            }
            int next = input.read();
            if (next < 0) {
                throw new EOFException("the connection ended before the message's newline");
            }
            hasEnded = next == '\n';
            return hasEnded ? -1 : next;
        }

        /** Unlike the inherited method, it does not suppress an exception after the first byte. */
        @Override
        public int read(byte[] array, int offset, int length) throws IOException {
            for (int count = 0; count < length; count++) {
                int next = read();
                if (next < 0) {
                    return count == 0 ? -1 : count;
                }
                array[offset + count] = (byte) next;
            }
            return length;
        }
    }
}
