package org.balvane.auditlog.storage;

import java.io.IOException;
import org.balvane.auditlog.format.Bytes;

/** The end of a file that is being written. */
interface RecordOutput {
    void append(Bytes bytes) throws IOException;

    default void append(DiskRecord record) throws IOException {
        append(record.encodeFrame());
        for (Bytes part : record.bodyParts()) {
            append(part);
        }
    }
}
