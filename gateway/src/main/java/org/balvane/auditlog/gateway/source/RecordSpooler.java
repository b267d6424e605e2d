package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.jspecify.annotations.Nullable;

/** Moves the records of one file into the spool, each batch atomically with the cursor and the index rows. */
final class RecordSpooler {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** Stands for the envelope, which dominates the size of a short record. */
    private static final int RECORD_OVERHEAD_BYTES = 2048;
    /** The parts of one record enter the spool together, so they must fit one batch. */
    private static final int MAX_PART_COUNT = MAX_BATCH_BYTES / RECORD_OVERHEAD_BYTES;
    /** A whole JSON object cannot continue, so it waits only this long for its newline. */
    private static final Duration JSON_OBJECT_TIMEOUT = Duration.ofSeconds(3);

    private static final Bytes ZERO_BYTE = Bytes.wrap(new byte[1]);

    private final FileSource source;
    private final SourceContext context;
    private final FollowedFile file;
    private final FileCursor cursor;
    private final RecordIndex index;
    private final TextLogGuard textLogGuard = new TextLogGuard();
    private final RecordInheritance inheritance;
    /** The size at which the file had no further terminated record. */
    private long scannedSize;
    /** The unterminated record that ends at {@code scannedSize}, until it is in the spool. */
    private @Nullable InputRecord tail;
    /** {@code tail} without the zero bytes of a preallocated file, or null if it has no others. */
    private @Nullable InputRecord writtenTail;
    /** For a preallocated file, the hash of the cursor's offset and of the bytes after it, from before they were last scanned. */
    private @Nullable Hash tailSampleHash;
    /** Whether {@code tail} waits beyond its timeout. */
    private boolean isTailDeferred;

    RecordSpooler(FileSource source, SourceContext context, FollowedFile file, FileCursor cursor, RecordIndex index) {
        this.source = source;
        this.context = context;
        this.file = file;
        this.cursor = cursor;
        this.index = index;
        this.inheritance = new RecordInheritance(file, cursor, index);
        this.scannedSize = cursor.offset;
    }

    /** Forgets what was scanned after the cursor's offset. */
    void resetScan() {
        scannedSize = cursor.offset;
        tail = null;
    }

    /** Returns whether the file may have terminated records that are not in the spool. */
    boolean hasBacklog() {
        return scannedSize != cursor.size;
    }

    /**
     * Returns whether the zero bytes at the end of a preallocated file may have been overwritten, and if so scans them again.
     * A write through a memory mapping causes no event and need not change any time.
     */
    boolean detectOverwrittenTail(FileContent content) throws IOException {
        if (hasBacklog()
                || cursor.offset == cursor.size
                || !content.readRange(cursor.size - 1, cursor.size).equals(ZERO_BYTE)) {
            return false;
        }
        Hash sampleHash = Hash.compute(new Encoder()
                .writeI64(cursor.offset)
                .write(content.readRange(cursor.offset, Math.min(cursor.size, cursor.offset + Limits.MAX_ENTRY_BYTES)))
                .toBytes());
        if (sampleHash.equals(tailSampleHash)) {
            return false;
        }
        tailSampleHash = sampleHash;
        scannedSize = cursor.offset;
        return true;
    }

    boolean isFinished() {
        return !hasBacklog() && tail == null;
    }

    /** Returns why the last bytes of the file yield no record, or null. */
    @Nullable
    String findLastingProblem() {
        if (tail != null && writtenTail != null && writtenTail.data() == null) {
            return describeLocation(tail) + ": no record ends within " + Limits.MAX_ENTRY_BYTES
                    + " bytes; expected LF or CRLF outside CSV quotes";
        }
        return tail != null && isTailDeferred
                ? describeLocation(tail)
                        + ": the last record is incomplete; it is saved when it ends or a newer file has records"
                : null;
    }

    /** Spools the next batch of terminated records, and returns whether there was one. {@code files} are all of the source. */
    boolean spoolNextBatch(List<FollowedFile> files) throws IOException, InterruptedException {
        return hasBacklog() && inheritance.tryInherit(files) && spoolTerminated(file.openContent());
    }

    /**
     * Spools a last record that has waited long enough for its newline. If its format shows that it is incomplete, it also
     * waits until one of {@code files} supersedes the file. The cursor stays before the record, so that it is saved whole if
     * its writer does continue.
     */
    void spoolTail(List<FollowedFile> files) throws IOException, InterruptedException {
        InputRecord record = tail;
        if (record == null
                || file.getQuietTime().compareTo(getTimeout(record)) < 0
                || !inheritance.tryInherit(files)
                || hasBacklog()) {
            return;
        }
        FileContent content = file.openContent();
        SourceBatch batch = file.createBatch();
        long fingerprint = content.computeFingerprint(record);
        Bytes data = record.data();
        boolean isPadding = writtenTail == null && data != null && !TornRecords.hasHole(data);
        if (!cursor.isInherited(record) && !isPadding) {
            boolean isIncomplete =
                    writtenTail != null && writtenTail.data() != null && findProblem(writtenTail) != null;
            isTailDeferred = isIncomplete && file.isListed() && files.stream().noneMatch(file::isSupersededBy);
            if (isTailDeferred) {
                return;
            }
            // A copy or a replaced snapshot can end anywhere, and only JSON shows that a record is whole.
            boolean mayBeCut = source.format() != LogFormat.JSONLOG
                    && (!file.isListed() || cursor.inheritedEnd >= Math.max(1, record.offset()));
            index.addRecord(batch, record, fingerprint, cursor.getPrefix().addRecord(fingerprint, cursor.size));
            addRecord(batch, content, record, cursor.unterminatedFingerprint != 0, isIncomplete || mayBeCut);
        }
        if (file.tryAdvance(cursor.getPrefix(), cursor.size)) {
            cursor.unterminatedFingerprint = fingerprint;
            tail = null;
            file.storeCursor(batch).submit();
        }
    }

    private boolean spoolTerminated(FileContent content) throws IOException, InterruptedException {
        RecordReader reader = content.openRecords(cursor.offset, cursor.line, cursor.size);
        SourceBatch batch = file.createBatch();
        FilePrefix prefix = cursor.getPrefix();
        long line = cursor.line;
        long unterminatedFingerprint = cursor.unterminatedFingerprint;
        long byteCount = 0;
        boolean wasInherited = false;
        InputRecord record = reader.readTerminated();
        // The batch ends with the inherited records, because RecordInheritance has not seen the later ones.
        while (record != null && byteCount < MAX_BATCH_BYTES && (!wasInherited || cursor.isInherited(record))) {
            long fingerprint = content.computeFingerprint(record);
            prefix = prefix.addRecord(fingerprint, reader.getOffset());
            line = reader.getLine();
            index.addRecord(batch, record, fingerprint, prefix);
            int entryCount = 1;
            wasInherited = cursor.isInherited(record);
            if (!wasInherited && fingerprint != unterminatedFingerprint) {
                entryCount = addRecord(batch, content, record, unterminatedFingerprint != 0, false);
            }
            if (!wasInherited || fingerprint == unterminatedFingerprint) {
                unterminatedFingerprint = 0;
            }
            byteCount = Math.max(
                    batch.getByteCount(), byteCount + record.length() + (long) entryCount * RECORD_OVERHEAD_BYTES);
            record = reader.readTerminated();
        }
        boolean isAtEnd = record == null;
        if (isAtEnd) {
            // Empty lines may follow the last record.
            prefix = new FilePrefix(reader.getOffset(), prefix.hash());
            line = reader.getLine();
        }
        InputRecord last = isAtEnd ? reader.readNext() : null;
        boolean isLastSaved =
                last == null || cursor.isInherited(last) || content.computeFingerprint(last) == unterminatedFingerprint;
        InputRecord writtenLast = last == null ? null : removeTrailingZeros(content, last);
        if (!file.tryAdvance(prefix, cursor.size)) {
            return false;
        }
        cursor.line = line;
        cursor.unterminatedFingerprint = unterminatedFingerprint;
        scannedSize = isAtEnd ? cursor.size : prefix.end();
        tail = isLastSaved ? null : last;
        writtenTail = writtenLast;
        isTailDeferred = false;
        file.storeCursor(batch).submit();
        return true;
    }

    /** Reads at most one byte more than an entry holds. Returns null if all of those are zero. */
    private static @Nullable InputRecord removeTrailingZeros(FileContent content, InputRecord record)
            throws IOException {
        Bytes start = content.readRange(
                record.offset(), record.offset() + Math.min(record.length(), Limits.MAX_ENTRY_BYTES + 1L));
        int length = start.length();
        while (length > 0 && start.array()[start.offset() + length - 1] == 0) {
            length--;
        }
        return length == start.length()
                ? record
                : content.openRecords(record.offset(), record.line(), record.offset() + length)
                        .readNext();
    }

    /** Returns the number of entries. A malformed record is still evidence, so it is reported and kept. */
    private int addRecord(
            SourceBatch batch, FileContent content, InputRecord line, boolean isStartSaved, boolean isIncomplete)
            throws IOException, InterruptedException {
        InputRecord record = extractRecord(line);
        if (record == null) {
            return 0;
        }
        if (isStartSaved || record.offset() < cursor.inheritedEnd) {
            file.addGap(batch, Cause.RECORD_CONTINUED, "line " + record.line());
        }
        Bytes data = record.data();
        List<Bytes> parts;
        boolean isTorn = isIncomplete;
        if (data == null || TornRecords.hasHole(data) || TornRecords.startsFileWithHole(record.offset(), data)) {
            parts = TornRecords.splitAtHoles(record.offset(), content.openRecord(record));
        } else {
            boolean isMalformed = reportMalformed(record);
            parts = TornRecords.splitAtRecordStarts(data, source.format(), isMalformed);
            isTorn |= isMalformed && source.format() == LogFormat.JSONLOG && TornJson.isUnclosed(data);
        }
        if (parts != null && parts.size() > MAX_PART_COUNT) {
            parts = data == null ? null : List.of(data);
            isTorn = true;
        }
        if (parts == null) {
            Bytes identity =
                    new Encoder().writeI64(content.computeFingerprint(record)).toBytes();
            parts = List.of(OversizeRecord.spoolParts(
                            context, source.name(), describeLocation(record), identity, content.openRecord(record))
                    .notice());
        } else if (isTorn || parts.size() != 1 || parts.getFirst().length() != record.length()) {
            file.addGap(batch, Cause.RECORD_TORN, "line " + record.line());
        }
        Bytes key = Bytes.fromUtf8(source.name());
        for (Bytes part : parts) {
            boolean isGuarded = source.format() == LogFormat.LINES && !source.hasEvents();
            for (Bytes stored : isGuarded ? textLogGuard.protectLine(content, part) : List.of(part)) {
                batch.addRecord(key, stored, source.createRouter());
            }
        }
        return parts.size();
    }

    /** Returns whether {@code record} is malformed. */
    private boolean reportMalformed(InputRecord record) {
        String problem = findProblem(record);
        if (problem != null) {
            context.reportProblem(
                    source.name(), describeLocation(record) + ": " + problem + "; all its bytes are appended");
        }
        return problem != null;
    }

    /** Returns {@code line} without the syntax of a JSON array, or null if it has nothing else. */
    private @Nullable InputRecord extractRecord(InputRecord line) {
        if (source.format() != LogFormat.JSONLOG) {
            return line;
        }
        return JsonArrayLines.isBracket(line) ? null : JsonArrayLines.extractElement(line);
    }

    private Duration getTimeout(InputRecord line) {
        InputRecord record = extractRecord(line);
        boolean isJsonObject = source.format() == LogFormat.JSONLOG
                && record != null
                && findProblem(record) == null
                && record.requireData().toUtf8().endsWith("}");
        return isJsonObject
                ? Collections.min(List.of(JSON_OBJECT_TIMEOUT, context.newlineTimeout()))
                : context.newlineTimeout();
    }

    private @Nullable String findProblem(InputRecord line) {
        InputRecord record = extractRecord(line);
        if (record != null && record.problem() == null && source.format() == LogFormat.JSONLOG) {
            try {
                JsonRecords.parse(record.requireData());
            } catch (FormatException e) {
                return e.getMessage();
            }
        }
        return line.problem();
    }

    private String describeLocation(InputRecord record) {
        return file.getPath() + ", line " + record.line();
    }
}
