package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/**
 * One cursor's access to the permanent index of every record that its source has saved. A row's name has the hash of the record, and then that of its file up to it.
 * Its value starts with the id of the cursor that read it last. Reads miss the rows since the last {@link Spool#flush}.
 */
final class RecordIndex {
    /** A date with a time of day, or a labelled Unix time. A time of day alone recurs daily, midnight may be a date of birth, and a bare number a person's id. */
    private static final Pattern TIMESTAMP = Pattern.compile(
            "(?<![\\d.])(?:\\d{1,4}[-/.](?:\\d\\d?|MONTH)[-/.]\\d{1,4}|MONTH {1,2}\\d\\d?(?:,? \\d{4})?|\\d\\d? MONTH \\d{4})[T :_](?!0?0:00:00)\\d\\d?:\\d\\d:\\d\\d"
                            .replace("MONTH", "(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)")
                    + "|\\b(?:time|timestamp|ts|audit)\"?[=:(] ?\"?1\\d{9}");

    /**
     * Consecutive records of a file, each of which was saved after the same records as it has here.
     *
     * @param prefix the file up to the last of them
     * @param timestampEnd the offset after the last of them that has a timestamp, or 0
     * @param next the record after them, or null
     * @param isAtEnd whether no terminated record follows
     */
    record Repetition(
            FilePrefix prefix, long timestampEnd, @Nullable InputRecord next, boolean isAtEnd) {}

    private final Spool spool;
    private final Bytes namePrefix;
    private final FileCursor cursor;
    private final Bytes row;

    RecordIndex(Spool spool, String source, FileCursor cursor) {
        this.cursor = cursor;
        this.row = new Encoder().writeI64(cursor.id).toBytes();
        this.spool = spool;
        this.namePrefix = CursorKind.RECORD_HASH.startName(source).toBytes();
    }

    static boolean hasTimestamp(InputRecord record) {
        Bytes data = record.data();
        return data != null
                && TIMESTAMP
                        .matcher(new String(data.array(), data.offset(), data.length(), StandardCharsets.ISO_8859_1))
                        .find();
    }

    /** {@code prefix} ends with {@code record}. */
    void addRecord(SourceBatch batch, InputRecord record, long fingerprint, FilePrefix prefix) {
        batch.putCursor(startName(record, fingerprint).writeI64(prefix.hash()).toBytes(), row);
    }

    /** Returns whether the bytes of {@code record} were saved from another file, after any records. */
    boolean hasRecord(InputRecord record, long fingerprint) {
        Bytes firstName = startName(record, fingerprint).toBytes();
        AtomicBoolean isFound = new AtomicBoolean();
        spool.scanCursors(firstName, (name, value) -> {
            boolean isEqual = name.startsWith(firstName);
            isFound.set(isEqual && !value.startsWith(row));
            return isEqual && !isFound.get();
        });
        return isFound.get();
    }

    /** Returns the repetition, possibly empty, that follows the position of the cursor. */
    Repetition findRepetition(FileContent content) throws IOException {
        FilePrefix prefix = cursor.getPrefix();
        RecordReader reader = content.openRecords(cursor.offset, cursor.line, cursor.size);
        long timestampEnd = 0;
        while (true) {
            InputRecord terminated = reader.readTerminated();
            InputRecord record = terminated == null ? reader.readNext() : terminated;
            if (record == null) {
                return new Repetition(prefix, timestampEnd, null, true);
            }
            long fingerprint = content.computeFingerprint(record);
            FilePrefix longer = prefix.addRecord(fingerprint, reader.getOffset());
            if (fingerprint != cursor.unterminatedFingerprint) {
                if (spool.findCursor(startName(record, fingerprint)
                                .writeI64(longer.hash())
                                .toBytes())
                        == null) {
                    return new Repetition(prefix, timestampEnd, record, terminated == null);
                }
                timestampEnd = hasTimestamp(record) ? longer.end() : timestampEnd;
            }
            prefix = longer;
        }
    }

    private Encoder startName(InputRecord record, long fingerprint) {
        return new Encoder().writeRaw(namePrefix).writeI64(fingerprint - record.offset());
    }
}
