package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordReader;

/** One pass, in steps, that checks whether a file still starts with a prefix. */
final class PrefixVerifier {
    private final FilePrefix expected;
    private FilePrefix actual = FilePrefix.EMPTY;

    PrefixVerifier(FilePrefix expected) {
        this.expected = expected;
    }

    /** Hashes about {@code maxLength} further bytes. Returns false if that ends the pass with a difference. */
    boolean verifyNext(FileContent content, long maxLength) throws IOException {
        long start = actual.end();
        RecordReader reader = content.openRecords(start, 1, expected.end());
        while (actual.end() - start < maxLength) {
            InputRecord record = reader.readTerminated();
            if (record == null) {
                actual = new FilePrefix(reader.getOffset(), actual.hash());
                return isFinished();
            }
            actual = actual.addRecord(content.computeFingerprint(record), reader.getOffset());
        }
        return true;
    }

    boolean isFinished() {
        return actual.equals(expected);
    }
}
