package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.balvane.auditlog.gateway.Supervisor;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the inotify events of the directories of all sources to their {@link UnscannedFiles}. It has another instance than
 * {@link InodeWatcher}, because the kernel merges only consecutive equal events, and each write causes one for both. Thread-safe.
 */
final class DirectoryWatcher {
    private static final int EVENT_MASK = Inotify.IN_CREATE
            | Inotify.IN_DELETE
            | Inotify.IN_MOVED_FROM
            | Inotify.IN_MOVED_TO
            | Inotify.IN_MODIFY
            | Inotify.IN_ONLYDIR
            | Inotify.IN_EXCL_UNLINK;

    private final Supervisor supervisor;
    private final Map<UnscannedFiles, Integer> descriptorsBySubscriber = new HashMap<>();
    private @Nullable Inotify inotify;

    DirectoryWatcher(Supervisor supervisor) {
        this.supervisor = supervisor;
    }

    /** Subscribes {@code subscriber} to the directory that is now at {@code directory}, unless that is missing or unreadable. */
    synchronized void watchDirectory(Path directory, UnscannedFiles subscriber) throws IOException {
        if (inotify == null) {
            Inotify created = new Inotify();
            inotify = created;
            supervisor.start("directory-events", () -> created.deliverForever(this::deliverEvents));
        }
        OptionalInt descriptor = inotify.addWatch(directory, EVENT_MASK);
        Integer previous = descriptor.isEmpty() ? null : descriptorsBySubscriber.put(subscriber, descriptor.getAsInt());
        if (previous != null && previous != descriptor.getAsInt()) {
            // The directory was replaced, so its earlier events are unknown.
            subscriber.recordLostEvents();
            if (!descriptorsBySubscriber.containsValue(previous)) {
                inotify.removeWatch(previous);
            }
        }
    }

    /** Delivers every event that was queued before the call. */
    synchronized void deliverEvents() {
        if (inotify == null) {
            return;
        }
        for (Inotify.Event event : inotify.readEvents()) {
            descriptorsBySubscriber.forEach((subscriber, descriptor) -> {
                if (event.hasAny(Inotify.IN_Q_OVERFLOW)) {
                    subscriber.recordLostEvents();
                } else if (descriptor == event.watchDescriptor()) {
                    subscriber.recordEvent(event);
                }
            });
        }
    }
}
