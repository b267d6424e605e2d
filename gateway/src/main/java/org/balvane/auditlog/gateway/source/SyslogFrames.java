package org.balvane.auditlog.gateway.source;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits a syslog connection into messages: by octet counting (RFC 5425), or at newlines if a frame starts with '&lt;'
 * (RFC 6587), as rsyslog sends by default.
 */
final class SyslogFrames {
    private static final int MAX_LENGTH_DIGIT_COUNT = 9;
    static final int MAX_PREFIX_LENGTH = 256;
    private static final Pattern COUNTED_FRAME_START = Pattern.compile("[1-9]\\d{0,8} <\\d{1,3}>");

    private final InputStream input;
    private boolean isNewlineFramed;
    private @Nullable IOException lineError;

    /** {@code input} must support {@link InputStream#mark}. */
    SyslogFrames(InputStream input) {
        this.input = input;
    }

    /** Returns how many of the next bytes match {@code pattern}, or 0. It consumes none, and waits for no more than it needs. */
    @SuppressWarnings("JdkObsolete") // Matching a stream is what hitEnd is for.
    static int matchPrefix(InputStream input, Pattern pattern) throws IOException {
        input.mark(MAX_PREFIX_LENGTH);
        StringBuilder start = new StringBuilder();
        Matcher matcher = pattern.matcher(start);
        for (int next; !matcher.reset().matches() && matcher.hitEnd() && (next = input.read()) >= 0; ) {
            start.append((char) next);
        }
        input.reset();
        return matcher.matches() ? start.length() : 0;
    }

    /** Returns the next message, which the caller reads to its end, or null at the end of the connection. */
    @Nullable
    InputStream openNext() throws IOException {
        if (lineError != null) {
            throw lineError;
        }
        int next;
        do {
            input.mark(1);
            next = input.read();
        } while (next == '\n' || next == '\r');
        if (next < 0) {
            return null;
        }
        input.reset();
        // Under newline framing, a line without a header is the rest of a message that had a newline.
        isNewlineFramed = next == '<' || (isNewlineFramed && matchPrefix(input, COUNTED_FRAME_START) == 0);
        return isNewlineFramed ? new LineStream() : new BoundedStream(input, readLength());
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

    /** If the connection ends before the newline, the line may still be whole. So it is kept, and the next frame fails. */
    private final class LineStream extends InputStream {
        private boolean hasEnded;

        @Override
        public int read() {
            if (hasEnded) {
                return -1;
            }
            try {
                int next = input.read();
                if (next < 0) {
                    throw new EOFException("the connection ended before the newline of the previous message");
                }
                hasEnded = next == '\n';
                return hasEnded ? -1 : next;
            } catch (IOException e) {
                lineError = e;
                hasEnded = true;
                return -1;
            }
        }

        @Override
        public int read(byte[] array, int offset, int length) {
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
