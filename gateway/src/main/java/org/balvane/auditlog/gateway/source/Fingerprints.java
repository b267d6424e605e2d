package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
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
        return compareRecords(content, size, start, length, 0, _ -> true);
    }

    /** Compares the records from {@code start}, which is 0 or the end of any match. */
    Match compareFrom(FileContent content, long size, long start) throws IOException {
        InputRecord first = content.openRecords(start, 1, size).readTerminated();
        if (first == null) {
            return new Match(Outcome.SHORTER, start, 0);
        }
        long firstFingerprint = content.computeFingerprint(first);
        return compareRecords(content, size, start, Long.MAX_VALUE, 0, stored -> stored == firstFingerprint);
    }

    /** Compares {@code content}, which starts with {@code firstFingerprint}, with the records from offset {@code shift} on. */
    Match compareSuffix(FileContent content, long size, long firstFingerprint, long shift) throws IOException {
        return compareRecords(content, size, 0, Long.MAX_VALUE, shift, stored -> stored == firstFingerprint + shift);
    }

    /**
     * Maps those of {@code fingerprints} whose record is stored within {@code maxShift} bytes of their own offset to the
     * difference of the offsets. A fingerprint is a hash plus the offset, so that is the difference of the fingerprints.
     */
    Map<Long, Long> findShifts(List<Long> fingerprints, long maxShift) {
        Map<Long, Long> shifts = new HashMap<>();
        CursorKind.scanPrefix(spool, prefix, (_, row) -> {
            while (row.getRemainingLength() > 0) {
                long stored = row.readI64();
                for (long fingerprint : fingerprints) {
                    long shift = stored - fingerprint;
                    if (-maxShift <= shift && shift <= maxShift) {
                        shifts.putIfAbsent(fingerprint, shift);
                    }
                }
            }
        });
        return shifts;
    }

    /** Skips the stored fingerprints before the one that passes {@code isFirst}. */
    private Match compareRecords(
            FileContent content, long size, long start, long length, long shift, LongPredicate isFirst)
            throws IOException {
        var comparison = new BiPredicate<Bytes, Bytes>() {
            RecordReader reader = content.openRecords(start, 1, size);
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

            private boolean hasFingerprint(@Nullable InputRecord record, long stored) throws IOException {
                return record != null && content.computeFingerprint(record) + shift == stored;
            }

            private boolean compareRow(Decoder row) throws IOException {
                while (row.getRemainingLength() > 0) {
                    long stored = row.readI64();
                    if (recordCount == 0 && !isFirst.test(stored)) {
                        continue;
                    }
                    InputRecord record = reader.readTerminated();
                    if (!hasFingerprint(record, stored)) {
                        reader = content.openUnjoinedRecords(end, 1, size);
                        if (!hasFingerprint(reader.readTerminated(), stored)) {
                            outcome = record == null ? Outcome.SHORTER : Outcome.DIFFERENT;
                            return false;
                        }
                        reader = content.openRecords(reader.getOffset(), 1, size);
                    }
                    end = reader.getOffset();
                    recordCount++;
                }
                if (recordCount == 0 && shift == 0) {
                    // The first row covers the offset of the first record.
                    outcome = Outcome.DIFFERENT;
                }
                return outcome == Outcome.EQUAL;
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
