package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Detects writes to one file whose bytes no poll can read: those that a truncation undid, and those after the file was deleted
 * and closed. Confined to the follower's thread. See journal/source-losses.md.
 */
final class UnseenWrites {
    /** A writer that continues a closed file causes one gap entry in this interval. */
    private static final Duration LATE_WRITE_REPORT_INTERVAL = Duration.ofSeconds(30);

    private final InodeWatcher watcher;
    private @Nullable InodeWatch watch;
    private @Nullable FileListing previousListing;
    // The write counts just before the scans of the current poll and of the previous one.
    private long writeCount;
    private long previousWriteCount;
    /** The previous poll saw a new modification time and a write event, but the same size. */
    private boolean isUndoSuspected;
    /** The previous poll learned of unsampled writes, which its listing may precede. */
    private boolean hasPendingUnsampledWrites;
    /** The write count that a poll or a gap entry accounts for. */
    private long accountedWriteCount;

    private long nextReportNanos = System.nanoTime();

    UnseenWrites(InodeWatcher watcher) {
        this.watcher = watcher;
    }

    /** Must be called before each scan of the directory, after {@link InodeWatcher#deliverEvents}. */
    void beginPoll() {
        previousWriteCount = writeCount;
        writeCount = watch == null ? 0 : watch.getWriteCount();
    }

    void startWatching(FileListing listing) throws IOException {
        if (!isWatching()) {
            watch = watcher.addWatch(listing);
            writeCount = 0;
            previousWriteCount = 0;
        }
    }

    /** Passes the watch to the new cursor of a rewritten file, which would otherwise have none until the next poll. */
    void transferWatch(UnseenWrites successor) {
        if (watch != null) {
            watch.resetSamples();
        }
        successor.watch = watch;
        successor.previousListing = previousListing;
        successor.writeCount = writeCount;
        watch = null;
    }

    void stopWatching() {
        if (watch != null) {
            watcher.removeWatch(watch);
            watch = null;
        }
    }

    /** Returns whether the file still exists, and its writes are reported. */
    boolean isWatching() {
        return watch != null && !watch.isRemoved();
    }

    /** Returns whether the file was watched until its last name and its last descriptor were gone. */
    boolean hasWatchEnded() {
        return watch != null && watch.isRemoved();
    }

    void setReadEnd(long end) {
        if (watch != null) {
            watch.setReadEnd(end);
        }
    }

    boolean hasLostReadBytes() {
        return watch != null && watch.hasLostReadBytes();
    }

    void setContent(@Nullable FileContent content) {
        if (watch != null) {
            watch.setContent(content);
        }
    }

    /**
     * Returns whether the file was or may have been truncated since the previous call. Must be called once in each poll that observes the file,
     * before it reads the size. {@code listing} is null for a file outside the directory.
     */
    boolean detectTruncation(@Nullable FileListing listing) {
        FileListing previous = previousListing;
        previousListing = listing;
        accountedWriteCount = writeCount;
        if (watch == null) {
            return false;
        }
        boolean hasSameSize = listing != null && previous != null && listing.size() == previous.size();
        // A write sets the modification time before the size, so one poll alone may have seen a write in progress.
        boolean isTruncated = watch.consumeShrinkage() || (isUndoSuspected && hasSameSize);
        boolean hasUnsampledWrites = watch.consumeUnsampledWrites();
        // An overflow of the event queue marks the unchanged files too.
        boolean isUnchanged = listing != null && listing.equals(previous);
        isTruncated |= (hasUnsampledWrites || hasPendingUnsampledWrites) && !isUnchanged;
        hasPendingUnsampledWrites = hasUnsampledWrites && !isTruncated;
        isUndoSuspected = !isTruncated
                && listing != null
                && previous != null
                && hasSameSize
                // ScanHistory reports an empty file, also without events.
                && listing.size() > 0
                && !listing.modifiedTime().equals(previous.modifiedTime())
                && watch.getWriteCount() > previousWriteCount;
        return isTruncated;
    }

    /**
     * Returns whether a process may still write to the file, which has left the directory and which the gateway has closed.
     * The result is false for a file that was only moved, since its watch does not end with its last writer.
     */
    boolean mayHaveWriter(boolean wasOpen) {
        watcher.deliverEvents();
        return watch == null ? wasOpen : !watch.isRemoved() && watch.mayBeUnlinked();
    }

    /** Returns whether the file was written since it was last observed, or since this method last returned true. */
    boolean detectLateWrite() {
        if (watch == null
                || watch.getWriteCount() <= accountedWriteCount
                || (!watch.isRemoved() && System.nanoTime() - nextReportNanos < 0)) {
            return false;
        }
        accountedWriteCount = watch.getWriteCount();
        nextReportNanos = System.nanoTime() + LATE_WRITE_REPORT_INTERVAL.toNanos();
        return true;
    }
}
