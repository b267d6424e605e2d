package org.balvane.auditlog.gateway.source;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.gateway.store.Spool;

/**
 * Detects the records of one file that equal records of any other file that the source ever had. An index row maps the hash of
 * a record to the cursor and the offset at which it first appeared. See journal/source-losses.md.
 */
final class ExcerptDetector {
    /** A time of day, or a Unix time from 2001 to 2033. Records without one also recur by themselves, as stack traces do. */
    private static final Pattern TIME =
            Pattern.compile("[0-2][0-9]:[0-5][0-9]:[0-6][0-9]|(?<![0-9])1[0-9]{9}(?:[0-9]{3}){0,3}(?![0-9])");

    private final Spool spool;
    private final Bytes prefix;
    private final FileCursor cursor;
    /** The number of first records that another file has at the same offsets, such as header lines. */
    private long alignedRecordCount;

    private boolean isInAlignedPrefix;
    private long repeatCount;
    /** Whether repeated records have made up half of the file's lines, which is reported only once. */
    private boolean hasReachedHalf;

    private boolean hasRepeatInBatch;
    private boolean hasExcerptInBatch;
    /**
     * The file's size at the gap entry for the current series of batches with repeated records, or 0. Later bytes may have been
     * written after that entry's period.
     */
    private long reportedSize;

    ExcerptDetector(Spool spool, String source, FileCursor cursor) {
        this.spool = spool;
        this.prefix = CursorKind.RECORD_HASH.startName(source).toBytes();
        this.cursor = cursor;
        isInAlignedPrefix = cursor.offset == 0;
    }

    /**
     * Adds {@code record} to the index. The batches of the source's other files must have been flushed.
     *
     * @param isSaved false for an inherited record, which cannot be a repetition
     */
    void indexRecord(SourceBatch batch, InputRecord record, long fingerprint, boolean isSaved) {
        Bytes name = new Encoder()
                .writeRaw(prefix)
                .writeI64(fingerprint - record.offset())
                .toBytes();
        Bytes row = spool.findCursor(name);
        if (row == null) {
            batch.putCursor(
                    name,
                    new Encoder(2 * Long.BYTES)
                            .writeI64(cursor.id)
                            .writeI64(record.offset())
                            .toBytes());
            isInAlignedPrefix = false;
            return;
        }
        Decoder first = new Decoder(row);
        boolean isRepeat = first.readI64() != cursor.id && isSaved;
        isInAlignedPrefix &= first.readI64() == record.offset();
        if (isInAlignedPrefix) {
            alignedRecordCount++;
        }
        // CopyDetector decides whether an equal first record is a header line.
        if (!isRepeat || (isInAlignedPrefix && record.offset() == 0)) {
            return;
        }
        hasRepeatInBatch = true;
        repeatCount += isInAlignedPrefix ? 0 : 1;
        boolean reachesHalf =
                !hasReachedHalf && !isInAlignedPrefix && 2 * repeatCount >= record.line() - alignedRecordCount;
        hasReachedHalf |= reachesHalf;
        hasExcerptInBatch = hasExcerptInBatch || reachesHalf || hasTime(record);
    }

    /** Returns whether the records since the previous call, which end at {@code end}, need a gap entry. */
    boolean finishBatch(long end) {
        boolean needsGapEntry = hasExcerptInBatch && end > reportedSize;
        if (needsGapEntry) {
            markReported();
        } else if (!hasRepeatInBatch) {
            reportedSize = 0;
        }
        hasRepeatInBatch = false;
        hasExcerptInBatch = false;
        return needsGapEntry;
    }

    /** Records that another gap entry covers the repeated records that follow, up to the file's current size. */
    void markReported() {
        reportedSize = cursor.size;
    }

    private static boolean hasTime(InputRecord record) {
        Bytes data = record.data();
        return data != null
                && TIME.matcher(new String(data.toByteArray(), StandardCharsets.ISO_8859_1))
                        .find();
    }
}
