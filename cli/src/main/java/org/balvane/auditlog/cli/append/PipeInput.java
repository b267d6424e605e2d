package org.balvane.auditlog.cli.append;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.balvane.auditlog.cli.Termination;

/**
 * The input of an {@code append} from another process. A signal to the whole pipeline ends that process at once, so the input
 * can end, even inside a record, before this JVM has handled the signal. Such an end is an error.
 */
final class PipeInput extends FilterInputStream {
    private static final long SIGNAL_WAIT_MILLIS = 200;

    /** The end of a whole input has no other check, and a fragment in the log is permanent. */
    private static final long UNTERMINATED_SIGNAL_WAIT_MILLIS = 1_000;

    private boolean isInsideLine;
    private boolean hasEnded;

    PipeInput(InputStream input) {
        super(input);
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
        int count = hasEnded ? -1 : in.read(array, offset, length);
        if (count > 0) {
            isInsideLine = array[offset + count - 1] != '\n';
        } else if (count < 0 && !hasEnded) {
            waitForSignal();
            Termination.checkNoSignal();
            hasEnded = true;
        }
        return count;
    }

    private void waitForSignal() throws IOException {
        try {
            Thread.sleep(isInsideLine ? UNTERMINATED_SIGNAL_WAIT_MILLIS : SIGNAL_WAIT_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted at the end of the input", e);
        }
    }
}
