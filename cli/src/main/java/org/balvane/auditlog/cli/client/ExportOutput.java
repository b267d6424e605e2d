package org.balvane.auditlog.cli.client;

import java.io.Closeable;
import java.io.FileDescriptor;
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

/** Prints pages of several shards, and saves a cursor that is never ahead of the output. Thread-safe. */
final class ExportOutput implements Closeable {
    private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");
    /** How long the last save waits for a consumer that has stopped reading. */
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final Path cursorFile;
    private final boolean isRegularFile = Files.isRegularFile(STANDARD_OUTPUT);
    private final StandardOutput output = new StandardOutput();
    private final ReentrantLock printLock = new ReentrantLock(true);
    private volatile ExportCursor printed;
    private ExportCursor saved;
    private boolean isClosed;

    /** Saves {@code start}, so that an unwritable cursor file fails before any output. */
    ExportOutput(Path cursorFile, ExportCursor start) throws IOException {
        this.cursorFile = cursorFile;
        Json.write(cursorFile, start);
        printed = start;
        saved = start;
        if (isRegularFile && endsInsideLine()) {
            // An earlier run was killed, and this run's first line must not continue its last.
            output.write('\n');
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
            new EntryPrinter(output, opener).print(entries);
            printed = printed.withPosition(shard, end);
            isClosed = false;
        } catch (StandardOutput.BrokenPipeException e) {
            throw new IOException(
                    "the consumer closed standard output; " + cursorFile + " is at the last page that it was sent", e);
        } finally {
            printLock.unlock();
        }
    }

    synchronized void saveCursor() throws IOException {
        ExportCursor cursor = printed;
        if (!cursor.equals(saved)) {
            if (isRegularFile) {
                FileDescriptor.out.sync();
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

    private static boolean endsInsideLine() throws IOException {
        if (Files.size(STANDARD_OUTPUT) == 0 || !Files.isReadable(STANDARD_OUTPUT)) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(STANDARD_OUTPUT)) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return channel.read(lastByte, channel.size() - 1) == 1 && lastByte.get(0) != '\n';
        }
    }
}
