package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What inotify has reported about one file. A watch does not keep the disk space of a deleted file. Thread-safe. */
final class InodeWatch {
    private final int descriptor;
    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicBoolean hasShrunk = new AtomicBoolean();
    private final AtomicBoolean hasUnsampledWrites = new AtomicBoolean();
    private volatile @Nullable FileContent content;
    private volatile boolean mayBeUnlinked;
    private volatile boolean isRemoved;
    private long sampledSize;
    private long readEnd;
    private boolean hasLostReadBytes;

    InodeWatch(int descriptor) {
        this.descriptor = descriptor;
    }

    int getDescriptor() {
        return descriptor;
    }

    /** Returns a number that increases after each write or truncation. */
    long getWriteCount() {
        return writeCount.get();
    }

    /** Returns whether the inode's last change, other than a write, was no rename. A deletion changes the link count. */
    boolean mayBeUnlinked() {
        return mayBeUnlinked;
    }

    /** Returns whether the kernel has ended the watch, as it does when the last process closes a deleted file. */
    boolean isRemoved() {
        return isRemoved;
    }

    /** Returns whether the file has shrunk between two size samples since the previous call. */
    boolean consumeShrinkage() {
        return hasShrunk.getAndSet(false);
    }

    /** Returns whether, since the previous call, the file may have had several writes or truncations during a stall. */
    boolean consumeUnsampledWrites() {
        return hasUnsampledWrites.getAndSet(false);
    }

    void recordUnsampledWrites() {
        hasUnsampledWrites.set(true);
    }

    /** Sets the open file whose size is sampled after each write. */
    void setContent(@Nullable FileContent newContent) {
        content = newContent;
    }

    void recordWrite() {
        writeCount.incrementAndGet();
    }

    void recordInodeEvent(int mask) {
        if ((mask & Inotify.IN_IGNORED) != 0) {
            isRemoved = true;
        } else {
            mayBeUnlinked = (mask & Inotify.IN_ATTRIB) != 0;
        }
    }

    /** Records that the file has had {@code end} bytes, which were read. */
    synchronized void setReadEnd(long end) {
        readEnd = end;
    }

    /** Returns whether a size sample was below the read end. That shows a truncation also if equal bytes were written again. */
    synchronized boolean hasLostReadBytes() {
        return hasLostReadBytes;
    }

    synchronized void resetSamples() {
        readEnd = 0;
        hasLostReadBytes = false;
        sampledSize = 0;
        hasShrunk.set(false);
        hasUnsampledWrites.set(false);
    }

    synchronized void sampleSize() {
        FileContent current = content;
        if (current == null) {
            return;
        }
        try {
            long size = current.readSize();
            if (size < sampledSize) {
                hasShrunk.set(true);
            }
            hasLostReadBytes |= size < readEnd;
            sampledSize = size;
        } catch (IOException _) {
            // The follower has closed the file, or gets the same error at its next poll and reports it.
        }
    }
}
