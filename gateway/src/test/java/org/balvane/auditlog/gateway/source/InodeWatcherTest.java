package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.gateway.Supervisor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class InodeWatcherTest {
    private static final Duration STALL = InodeWatcher.MAX_READ_INTERVAL.plusMillis(1);

    private interface FileChange {
        void applyChange() throws IOException;
    }

    private final AtomicLong nanoClock = new AtomicLong();
    private final InodeWatcher watcher = new InodeWatcher(new Supervisor(), nanoClock::get);
    private Path file;
    private InodeWatch watch;

    @BeforeEach
    void watchFile(@TempDir Path directory) throws IOException {
        file = Files.writeString(
                Files.createDirectory(directory.resolve("logs")).resolve("a.log"), "one\n");
        watch = watcher.addWatch(SourceDirectory.findListing(file, true, 0));
    }

    @Test
    void suspectsSeveralWritesDuringAStall() throws IOException {
        assertThat(isSuspected(STALL, this::overwriteAnAppend)).isTrue();
    }

    @Test
    void acceptsOneWriteDuringAStall() throws IOException {
        assertThat(isSuspected(STALL, () -> appendText("two\n"))).isFalse();
    }

    @Test
    void suspectsTheMergedEventOfAFileThatLeftItsDirectory() throws IOException {
        file = Files.move(file, file.getParent().resolveSibling("moved"));

        assertThat(isSuspected(STALL, this::overwriteAnAppend)).isTrue();
    }

    @Test
    void acceptsSeveralWritesWithoutAStall() throws IOException {
        assertThat(isSuspected(InodeWatcher.MAX_READ_INTERVAL, () -> {
                    appendText("two\n");
                    appendText("three\n");
                }))
                .isFalse();
    }

    @Test
    void suspectsAnOverflowByOtherFilesOnlyAfterAStall() throws IOException {
        int queueLength = Integer.parseInt(Files.readAllLines(Path.of("/proc/sys/fs/inotify/max_queued_events"))
                .getFirst());
        try (FileChannel first =
                        FileChannel.open(Files.createFile(file.resolveSibling("first")), StandardOpenOption.WRITE);
                FileChannel second =
                        FileChannel.open(Files.createFile(file.resolveSibling("second")), StandardOpenOption.WRITE)) {
            FileChange overflow = () -> {
                for (int index = 0; index <= queueLength; index++) {
                    (index % 2 == 0 ? first : second).write(ByteBuffer.allocate(1), 0);
                }
            };

            assertThat(isSuspected(InodeWatcher.MAX_READ_INTERVAL, overflow))
                    .as("without a stall")
                    .isFalse();
            assertThat(isSuspected(STALL, overflow)).as("after a stall").isTrue();
        }
    }

    private boolean isSuspected(Duration readInterval, FileChange change) throws IOException {
        // The watcher's own thread reads events under this monitor.
        synchronized (watcher) {
            change.applyChange();
            nanoClock.addAndGet(readInterval.toNanos());
            watcher.deliverEvents();
        }
        return watch.consumeUnsampledWrites() || watch.consumeShrinkage();
    }

    private void overwriteAnAppend() throws IOException {
        appendText("lost\n");
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(4);
        }
        appendText("two\n");
    }

    private void appendText(String text) throws IOException {
        Files.writeString(file, text, StandardOpenOption.APPEND);
    }
}
