package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.balvane.auditlog.gateway.JsonRecords;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open log file. It stays readable after it is renamed or deleted. */
final class FollowedFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FollowedFile.class);
    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** A last record without a newline is taken once the file has not grown for this long. */
    private static final Duration QUIET_TIME = Duration.ofSeconds(3);

    private final GatewaySettings.FileSource source;
    private final SourceContext context;
    private final Path path;
    private final FileChannel channel;
    private final Bytes cursorName;
    private FileCursor cursor;
    private long size = -1;
    private long growthNanos;

    FollowedFile(GatewaySettings.FileSource source, SourceContext context, Path path, long inode, FileChannel channel) {
        this.source = source;
        this.context = context;
        this.path = path;
        this.channel = channel;
        this.cursorName =
                new Encoder().writeString(source.name()).writeI64(inode).toBytes();
        Bytes stored = context.spool().findCursor(cursorName);
        this.cursor = stored == null ? FileCursor.START : Decoder.decode(stored, FileCursor::readFrom);
    }

    /** Returns whether every byte is spooled, and the file has not grown for {@code duration}. */
    boolean isIdleFor(Duration duration) {
        return cursor.offset() == size && isQuietFor(duration);
    }

    /**
     * Spools the next batch of records, and returns whether there was one.
     *
     * @param isRotated whether the writer has moved on, so that an incomplete last record stays incomplete
     */
    boolean spoolNextBatch(boolean isRotated) throws IOException, InterruptedException {
        Bytes head = synchronizeCursor();
        if (cursor.offset() == size) {
            return false;
        }
        RecordReader reader = new RecordReader(
                new BoundedStream(Channels.newInputStream(channel.position(cursor.offset())), size - cursor.offset()),
                source.format() == LogFormat.CSVLOG ? RecordFormat.CSV : RecordFormat.LINES,
                cursor.offset(),
                cursor.line());
        List<InputRecord> records = new ArrayList<>();
        InputRecord record;
        long byteCount = 0;
        while (byteCount < MAX_BATCH_BYTES && (record = reader.readTerminated()) != null) {
            records.add(record);
            // The constant stands for the envelope, which dominates the size of a short record.
            byteCount += record.length() + 2048;
        }
        if (reader.getOffset() == cursor.offset()) {
            record = isQuietFor(QUIET_TIME) ? reader.readNext() : null;
            if (reader.getOffset() == cursor.offset()
                    || (record != null && !isRotated && findProblem(record) != null)) {
                return false;
            }
            if (record != null) {
                records.add(record);
            }
        }
        // The file may have been rewritten while it was read.
        if (!readHead(head.length()).equals(head)) {
            return true;
        }
        List<Entry> entries = new ArrayList<>();
        for (InputRecord next : records) {
            entries.add(context.sealing().apply(new Entry(Bytes.fromUtf8(source.name()), getData(next))));
        }
        FileCursor next = createCursor(head, reader.getOffset(), reader.getLine());
        context.spool().put(entries, cursorName, next.encode());
        context.metrics().recordSourceRecords(source.name(), entries.size());
        cursor = next;
        return true;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Restarts a file that was rewritten, and returns the head of the file. */
    private Bytes synchronizeCursor() throws IOException, InterruptedException {
        long newSize = channel.size();
        if (newSize != size) {
            size = newSize;
            growthNanos = System.nanoTime();
        }
        Bytes head = readHead(FileCursor.getHeadLength(size));
        if (head.length() < FileCursor.getHeadLength(cursor.offset())
                || !createCursor(head, cursor.offset(), cursor.line()).equals(cursor)) {
            LOG.info("{}: {} has new content; reading it from the start", source.name(), path);
            cursor = FileCursor.START;
            context.spool().put(List.of(), cursorName, cursor.encode());
        } else if (size < cursor.offset()) {
            context.reportProblem(
                    source.name(),
                    path + " shrank from " + cursor.offset() + " to " + size + " bytes; continuing at its end");
            cursor = createCursor(head, size, cursor.line());
            context.spool().put(List.of(), cursorName, cursor.encode());
        }
        return head;
    }

    /** Returns what to append. A malformed record is still evidence, so it is reported and kept. */
    private Bytes getData(InputRecord record) throws IOException {
        Bytes data = record.data();
        if (data == null) {
            return context.replaceOversize(
                    source.name(),
                    describeLocation(record),
                    new BoundedStream(Channels.newInputStream(channel.position(record.offset())), record.length()));
        }
        String problem = findProblem(record);
        if (problem != null) {
            context.reportProblem(
                    source.name(), describeLocation(record) + ": " + problem + "; the record is appended as it is");
        }
        return data;
    }

    private @Nullable String findProblem(InputRecord record) {
        if (record.problem() == null && source.format() == LogFormat.JSONLOG) {
            try {
                JsonRecords.parse(record.requireData());
            } catch (FormatException e) {
                return e.getMessage();
            }
        }
        return record.problem();
    }

    private String describeLocation(InputRecord record) {
        return path + ", line " + record.line();
    }

    private boolean isQuietFor(Duration duration) {
        return System.nanoTime() - growthNanos >= duration.toNanos();
    }

    private Bytes readHead(int length) throws IOException {
        return Bytes.wrap(new BoundedStream(Channels.newInputStream(channel.position(0)), length).readAllBytes());
    }

    private static FileCursor createCursor(Bytes head, long offset, long line) {
        return new FileCursor(offset, line, Hash.compute(head.slice(0, FileCursor.getHeadLength(offset))));
    }
}
