package org.balvane.auditlog.cli.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.balvane.auditlog.cli.StandardOutput;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** Prints pages of several shards, and saves a cursor that is never ahead of the output. Thread-safe. */
final class ExportOutput implements Closeable {
    /** How long the last save waits for a consumer that has stopped reading. */
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final Path cursorFile;
    /** Holds the size of the feed after its last complete line, for a run that may write but not read it. */
    private final FileChannel sizeFile;

    private final @Nullable FeedFile feed = Files.isRegularFile(FeedFile.STANDARD_OUTPUT) ? new FeedFile() : null;
    private final StandardOutput pipe = new StandardOutput();
    private final ReentrantLock printLock = new ReentrantLock(true);
    private volatile ExportCursor printed;
    private volatile long completeSize;
    private ExportCursor saved;
    private boolean isClosed;

    /** Saves {@code start}, so that an unwritable cursor file fails before any output. */
    ExportOutput(Path cursorFile, FileChannel sizeFile, ExportCursor start) throws IOException {
        this.cursorFile = cursorFile;
        this.sizeFile = sizeFile;
        Json.write(cursorFile, start);
        printed = start;
        saved = start;
        if (feed != null) {
            ByteBuffer size = ByteBuffer.allocate(Long.BYTES);
            if (feed.endsInsideLine(sizeFile.read(size, 0) == Long.BYTES ? size.getLong(0) : 0)) {
                // An earlier run was killed, and this run's first line must not continue its last.
                feed.getOutput().write('\n');
            }
            completeSize = feed.readSize();
            saveSize();
        }
    }

    ExportCursor getCursor() {
        return printed;
    }

    /** Prints {@code entries}, which are all of the member's in {@code shard} from its cursor to {@code end}. */
    void printEntries(int shard, List<LogEntry> entries, Opener opener, ExportCursor.Position end) throws IOException {
        printLock.lock();
        try {
            if (isClosed) {
                throw new IOException("the export has stopped");
            }
            // A failed write may leave half a line, after which no other shard may print.
            isClosed = true;
            if (feed == null) {
                new EntryPrinter(pipe, opener).print(entries);
            } else if (!entries.isEmpty()) {
                printToFeed(feed, entries, opener);
            }
            printed = printed.withPosition(shard, end);
            isClosed = false;
        } catch (StandardOutput.BrokenPipeException e) {
            throw new IOException(
                    "the consumer closed standard output; " + cursorFile + " is at the last page that it was sent", e);
        } finally {
            printLock.unlock();
        }
    }

    /** Returns once {@code entries} were in a file that still had the feed's name. */
    private void printToFeed(FeedFile file, List<LogEntry> entries, Opener opener) throws IOException {
        do {
            if (file.isRotated()) {
                file.reopenFile();
            }
            new EntryPrinter(file.getOutput(), opener).print(entries);
        } while (file.isRotated());
        completeSize = file.readSize();
    }

    private void saveSize() throws IOException {
        sizeFile.write(ByteBuffer.allocate(Long.BYTES).putLong(0, completeSize), 0);
    }

    synchronized void saveCursor() throws IOException {
        ExportCursor cursor = printed;
        if (!cursor.equals(saved)) {
            if (feed != null) {
                feed.sync();
                saveSize();
            }
            Json.write(cursorFile, cursor);
            saved = cursor;
        }
    }

    /** Lets the page in progress finish, prints no other, and saves the cursor. */
    @Override
    public void close() throws IOException {
        try {
            if (printLock.tryLock(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                try {
                    isClosed = true;
                } finally {
                    printLock.unlock();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        saveCursor();
    }
}
