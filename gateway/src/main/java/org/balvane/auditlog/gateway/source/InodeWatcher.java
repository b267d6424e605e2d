package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;
import org.balvane.auditlog.gateway.Supervisor;
import org.jspecify.annotations.Nullable;

/** Delivers the inotify events of the followed files of all sources to their {@link InodeWatch}es. Thread-safe. */
final class InodeWatcher {
    /** A longer interval between two reads of the events is a stall, in which no file size was sampled. */
    static final Duration MAX_READ_INTERVAL = Duration.ofMillis(500);

    private final Supervisor supervisor;
    private final LongSupplier nanoClock;
    /** An inode has one descriptor, also if several sources follow it. */
    private final Map<Integer, List<InodeWatch>> watchesByDescriptor = new HashMap<>();

    private @Nullable Inotify inotify;
    private long lastReadNanos;
    private long stallCount;

    InodeWatcher(Supervisor supervisor, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.supervisor = supervisor;
    }

    /** Returns null if the file of {@code listing} is unreadable or no longer at its path. */
    synchronized @Nullable InodeWatch addWatch(FileListing listing) throws IOException {
        if (inotify == null) {
            Inotify created = new Inotify();
            inotify = created;
            lastReadNanos = nanoClock.getAsLong();
            supervisor.start("file-events", () -> created.deliverForever(this::deliverEvents));
        }
        OptionalInt descriptor =
                inotify.addWatch(listing.path(), Inotify.IN_MODIFY | Inotify.IN_ATTRIB | Inotify.IN_MOVE_SELF);
        if (descriptor.isEmpty()) {
            return null;
        }
        InodeWatch watch = new InodeWatch(descriptor.getAsInt());
        watchesByDescriptor
                .computeIfAbsent(watch.getDescriptor(), _ -> new ArrayList<>())
                .add(watch);
        boolean isSameInode = false;
        try {
            // The kernel merges an event only with the last one in the queue, so the directory's events keep the file's
            // apart.
            var _ = inotify.addWatch(listing.path().toRealPath().resolveSibling("."), Inotify.IN_MODIFY);
            isSameInode = FileListing.Identity.read(listing.path()).equals(listing.identity());
        } catch (NoSuchFileException _) {
            // The file was rotated since the scan.
        } finally {
            if (!isSameInode) {
                removeWatch(watch);
            }
        }
        return isSameInode ? watch : null;
    }

    synchronized void removeWatch(InodeWatch watch) {
        List<InodeWatch> watches = watchesByDescriptor.get(watch.getDescriptor());
        if (inotify != null && watches != null && watches.remove(watch) && watches.isEmpty()) {
            watchesByDescriptor.remove(watch.getDescriptor());
            inotify.removeWatch(watch.getDescriptor());
        }
    }

    /** Delivers every event that was queued before the call. */
    void deliverEvents() {
        // Outside the lock, so that a file system that blocks does not block the other sources.
        recordEvents().forEach(InodeWatch::sampleSize);
    }

    /** Returns a number that increases after each stall, also one that has just ended. */
    long countStalls() {
        deliverEvents();
        synchronized (this) {
            return stallCount;
        }
    }

    /** Returns the watches whose file was written. */
    private synchronized Set<InodeWatch> recordEvents() {
        long startNanos = nanoClock.getAsLong();
        List<Inotify.Event> events = inotify == null ? List.of() : inotify.readEvents();
        boolean isAfterStall = nanoClock.getAsLong() - lastReadNanos > MAX_READ_INTERVAL.toNanos();
        lastReadNanos = startNanos;
        if (isAfterStall && inotify != null) {
            stallCount++;
        }
        Set<InodeWatch> written = new HashSet<>();
        boolean isAfterDirectoryEvent = false;
        for (Inotify.Event event : events) {
            if ((event.mask() & Inotify.IN_Q_OVERFLOW) != 0) {
                watchesByDescriptor.values().forEach(written::addAll);
                if (isAfterStall) {
                    written.forEach(InodeWatch::recordUnsampledWrites);
                }
            }
            for (InodeWatch watch : watchesByDescriptor.getOrDefault(event.watchDescriptor(), List.of())) {
                if ((event.mask() & Inotify.IN_MODIFY) != 0) {
                    // A truncation has the event of a write. One write alone hides nothing, but a merged event may be
                    // several.
                    if ((!written.add(watch) || !isAfterDirectoryEvent) && isAfterStall) {
                        watch.recordUnsampledWrites();
                    }
                } else {
                    watch.recordInodeEvent(event.mask());
                }
            }
            isAfterDirectoryEvent = !event.name().isEmpty();
            if ((event.mask() & Inotify.IN_IGNORED) != 0) {
                watchesByDescriptor.remove(event.watchDescriptor());
            }
        }
        written.forEach(InodeWatch::recordWrite);
        return written;
    }
}
