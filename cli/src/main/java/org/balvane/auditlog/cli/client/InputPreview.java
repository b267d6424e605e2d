package org.balvane.auditlog.cli.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The records that are known before an append starts: all of a regular file, and the first of a pipe. */
record InputPreview(InputStream input, LineReader lines, boolean isWholeInput) implements Closeable {
    /** Returns null after the last known record. */
    @Nullable
    Bytes readRecord() throws IOException {
        Bytes data = readRecordOrFragment();
        return isFragment() ? null : data;
    }

    /** Returns whether the record that was read last may continue after the known bytes. */
    boolean isFragment() {
        return !isWholeInput && !lines.isTerminated();
    }

    @Nullable
    Bytes readRecordOrFragment() throws IOException {
        try {
            return lines.readLine();
        } catch (FormatException _) {
            // The known bytes may end inside a record. The append itself reports one that is malformed.
            return null;
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
