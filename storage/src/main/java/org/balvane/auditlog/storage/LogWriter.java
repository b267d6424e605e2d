package org.balvane.auditlog.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The thread that appends to the open segment. It syncs once for everything that was queued meanwhile. The queue is
 * bounded by the caller's window of unacknowledged blocks.
 */
final class LogWriter {
    /** How long a record that nobody waits for may wait to share the write of the next block, which under load comes within 62 ms. */
    private static final long LINGER_MILLIS = 75;

    private final SegmentCatalog catalog;
    private final StoreHealth health;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition workAvailable = lock.newCondition();
    private final Condition positionAdvanced = lock.newCondition();
    private final List<Runnable> unsyncedCallbacks = new ArrayList<>();
    private final Thread thread;
    private List<StoreHealth.Task> queue = new ArrayList<>();
    private boolean urgent;
    private boolean stopped;
    private long startHeight;
    private FileAppender output;
    private FileIdentity outputIdentity;
    private @Nullable Thread sealer;
    private volatile LogPosition syncedPosition;

    LogWriter(SegmentCatalog catalog, StoreHealth health, LogPosition position) throws IOException {
        this.catalog = catalog;
        this.health = health;
        startHeight = position.startHeight();
        syncedPosition = position;
        outputIdentity = FileIdentity.read(catalog.getLayout().getOpenSegment(startHeight));
        output =
                new FileAppender(catalog.getDisk(), catalog.getLayout().getOpenSegment(startHeight), position.offset());
        thread = health.startThread("log-writer", Thread.MAX_PRIORITY, this::writeBatches);
    }

    /** Atomically creates an open segment whose first record is a START record. */
    static FileAppender createSegment(SegmentCatalog catalog, long startHeight, List<DiskRecord> records)
            throws IOException {
        Path temporary = catalog.createTemporaryPath();
        FileAppender output = new FileAppender(catalog.getDisk(), temporary, 0);
        try {
            for (DiskRecord record : records) {
                output.append(record);
            }
            output.sync();
            catalog.getDisk().publish(temporary, catalog.getLayout().getOpenSegment(startHeight));
            return output;
        } catch (IOException e) {
            output.close();
            catalog.getDisk().delete(temporary);
            throw e;
        }
    }

    LogPosition getSyncedPosition() {
        return syncedPosition;
    }

    /** Appends {@code record} within {@link #LINGER_MILLIS}, or at once if there is a callback. */
    void append(DiskRecord record, @Nullable Runnable onDurable) {
        enqueue(onDurable != null, () -> {
            output.append(record);
            if (onDurable != null) {
                unsyncedCallbacks.add(onDurable);
            }
        });
    }

    /** Runs {@code onDurable} once everything queued before it is durable. */
    void sync(Runnable onDurable) {
        enqueue(true, () -> unsyncedCallbacks.add(onDurable));
    }

    /** Continues in a new segment that begins with {@code records}, then runs {@code seal} in the background. */
    void startSegment(long newStartHeight, List<DiskRecord> records, StoreHealth.Task seal) {
        enqueue(true, () -> {
            syncOutput();
            awaitSealer();
            if (!health.hasFailed()) {
                output.close();
                output = createSegment(catalog, newStartHeight, records);
                outputIdentity = FileIdentity.read(catalog.getLayout().getOpenSegment(newStartHeight));
                startHeight = newStartHeight;
                publishPosition();
                sealer = health.startThread("segment-sealer", Thread.NORM_PRIORITY, seal);
            }
        });
    }

    /** Waits until the record at {@code position} is in its file. */
    void awaitWritten(LogPosition position) throws IOException {
        if (syncedPosition.isAfter(position)) {
            return;
        }
        enqueue(true, () -> {});
        lock.lock();
        try {
            while (!syncedPosition.isAfter(position)) {
                if (!thread.isAlive() || health.hasFailed()) {
                    throw new IOException("the store stopped before it wrote offset " + position.offset());
                }
                positionAdvanced.await(LINGER_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for offset " + position.offset());
        } finally {
            lock.unlock();
        }
    }

    /** Writes what is queued and ends the threads. */
    void stop() throws InterruptedException {
        enqueue(true, () -> stopped = true);
        thread.join();
        awaitSealer();
    }

    private void enqueue(boolean urgentTask, StoreHealth.Task task) {
        lock.lock();
        try {
            if (!health.hasFailed()) {
                queue.add(task);
                urgent |= urgentTask;
                if (urgentTask || queue.size() == 1) {
                    workAvailable.signal();
                }
            }
        } finally {
            lock.unlock();
        }
    }

    private List<StoreHealth.Task> takeBatch() throws InterruptedException {
        lock.lock();
        try {
            while (queue.isEmpty() && !health.hasFailed()) {
                workAvailable.await(1, TimeUnit.SECONDS);
            }
            for (long nanos = TimeUnit.MILLISECONDS.toNanos(LINGER_MILLIS); !urgent && nanos > 0; ) {
                nanos = workAvailable.awaitNanos(nanos);
            }
            List<StoreHealth.Task> batch = queue;
            queue = new ArrayList<>();
            urgent = false;
            return batch;
        } finally {
            lock.unlock();
        }
    }

    private void writeBatches() throws IOException, InterruptedException {
        try {
            while (!stopped) {
                for (StoreHealth.Task task : takeBatch()) {
                    if (!health.hasFailed()) {
                        task.run();
                    }
                }
                if (health.hasFailed()) {
                    return;
                }
                syncOutput();
            }
        } finally {
            output.close();
        }
    }

    private void syncOutput() throws IOException {
        if (output.getLength() != syncedPosition.offset()) {
            output.sync();
            outputIdentity.checkUnchanged();
            publishPosition();
        }
        unsyncedCallbacks.forEach(health::acknowledge);
        unsyncedCallbacks.clear();
    }

    private void publishPosition() {
        lock.lock();
        try {
            syncedPosition = new LogPosition(startHeight, output.getLength());
            positionAdvanced.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void awaitSealer() throws InterruptedException {
        if (sealer != null) {
            sealer.join();
        }
    }
}
