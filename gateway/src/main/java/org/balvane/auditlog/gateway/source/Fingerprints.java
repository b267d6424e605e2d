package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/** The stored fingerprints of one cursor's records: one row per batch, named by the offset at which the batch ends. */
final class Fingerprints {
    enum Outcome {
        /** The content has every record that was compared. */
        EQUAL,
        /** The content ends before the fingerprints do. */
        SHORTER,
        DIFFERENT
    }

    /** {@code end} is the offset after the last of {@code recordCount} equal records. */
    record Match(Outcome outcome, long end, long recordCount) {}

    private final Spool spool;
    private final Bytes prefix;

    Fingerprints(Spool spool, String source, FileCursor cursor) {
        this.spool = spool;
        this.prefix =
                CursorKind.FINGERPRINTS.startName(source).writeI64(cursor.id).toBytes();
    }

    void addRow(SourceBatch batch, long end, List<Long> fingerprints) {
        Encoder row = new Encoder();
        fingerprints.forEach(row::writeI64);
        batch.putCursor(encodeName(end), row.toBytes());
    }

    void deleteRows(SourceBatch batch) {
        CursorKind.scanPrefix(spool, prefix, (name, _) -> batch.deleteCursor(encodeName(name.readI64())));
    }

    Match compareAll(FileContent content, long size) throws IOException {
        return compareRange(content, size, 0, Long.MAX_VALUE);
    }

    /** Compares whole rows from {@code start}, which is 0 or the end of an EQUAL match, until they cover {@code length} bytes. */
    Match compareRange(FileContent content, long size, long start, long length) throws IOException {
        RecordReader reader = content.openRecords(start, 1, size);
        var comparison = new BiPredicate<Bytes, Bytes>() {
            Outcome outcome = Outcome.EQUAL;
            long end = start;
            long recordCount;

            @Nullable
            IOException error;

            @Override
            public boolean test(Bytes name, Bytes row) {
                try {
                    return name.startsWith(prefix) && compareRow(new Decoder(row)) && end - start < length;
                } catch (IOException e) {
                    error = e;
                    return false;
                }
            }

            private boolean compareRow(Decoder row) throws IOException {
                while (row.getRemainingLength() > 0) {
                    InputRecord record = reader.readTerminated();
                    if (record == null || content.computeFingerprint(record) != row.readI64()) {
                        outcome = record == null ? Outcome.SHORTER : Outcome.DIFFERENT;
                        return false;
                    }
                    end = reader.getOffset();
                    recordCount++;
                }
                return true;
            }
        };
        spool.scanCursors(encodeName(start + 1), comparison);
        if (comparison.error != null) {
            throw comparison.error;
        }
        return new Match(comparison.outcome, comparison.end, comparison.recordCount);
    }

    private Bytes encodeName(long end) {
        return new Encoder().writeRaw(prefix).writeI64(end).toBytes();
    }
}
