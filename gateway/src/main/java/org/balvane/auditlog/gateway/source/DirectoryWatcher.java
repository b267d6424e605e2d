package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.balvane.auditlog.gateway.Supervisor;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the inotify events of the directories of all sources to their {@link UnscannedFiles}. It has another instance than
 * {@link InodeWatcher}, because the kernel merges only consecutive equal events, and each write causes one for both. Thread-safe.
 */
final class DirectoryWatcher {
    /** The events after which a name no longer refers to the directory that it did. */
    private static final int REPLACEMENT_MASK = Inotify.IN_DELETE | Inotify.IN_MOVED_FROM | Inotify.IN_MOVED_TO;

    /** A directory can be one source's ancestor and another's own, so this mask never replaces {@link #EVENT_MASK}. */
    private static final int ANCESTOR_MASK =
            REPLACEMENT_MASK | Inotify.IN_MOVE_SELF | Inotify.IN_ONLYDIR | Inotify.IN_MASK_ADD;

    private static final int EVENT_MASK =
            ANCESTOR_MASK | Inotify.IN_CREATE | Inotify.IN_MODIFY | Inotify.IN_EXCL_UNLINK;

    /** One name in the path of a source's directory. */
    private record PathComponent(int parentDescriptor, String name) {}

    private final Supervisor supervisor;
    private final Map<UnscannedFiles, Integer> descriptorsBySubscriber = new HashMap<>();
    private final Map<UnscannedFiles, Set<PathComponent>> componentsBySubscriber = new HashMap<>();
    private final Map<UnscannedFiles, Map<Path, UnwatchedName>> unwatchedNamesBySubscriber = new HashMap<>();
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
        // Queued events belong to the watches that this call replaces.
        deliverEvents();
        Set<Integer> unusedDescriptors = listDescriptors();
        Map<Path, UnwatchedName> unwatchedNames = new HashMap<>();
        Set<PathComponent> components = watchAncestors(inotify, directory.toAbsolutePath(), unwatchedNames);
        try {
            components.addAll(watchAncestors(inotify, directory.toRealPath(), unwatchedNames));
        } catch (FileSystemException _) {
            // The scan reports a missing or inaccessible directory.
        }
        componentsBySubscriber.put(subscriber, components);
        unwatchedNamesBySubscriber.getOrDefault(subscriber, Map.of()).forEach((path, earlier) -> {
            if (unwatchedNames.getOrDefault(path, earlier).mayBeRenamedSince(earlier)) {
                subscriber.recordLostEvents();
            }
        });
        unwatchedNamesBySubscriber.put(subscriber, unwatchedNames);
        OptionalInt descriptor = inotify.addWatch(directory, EVENT_MASK);
        Integer previous = descriptor.isEmpty() ? null : descriptorsBySubscriber.put(subscriber, descriptor.getAsInt());
        if (previous != null && previous != descriptor.getAsInt()) {
            // The directory was replaced, so its earlier events are unknown.
            subscriber.recordLostEvents();
        }
        unusedDescriptors.removeAll(listDescriptors());
        unusedDescriptors.forEach(inotify::removeWatch);
    }

    synchronized void unsubscribe(UnscannedFiles subscriber) {
        Set<Integer> unusedDescriptors = listDescriptors();
        descriptorsBySubscriber.remove(subscriber);
        componentsBySubscriber.remove(subscriber);
        unwatchedNamesBySubscriber.remove(subscriber);
        unusedDescriptors.removeAll(listDescriptors());
        if (inotify != null) {
            unusedDescriptors.forEach(inotify::removeWatch);
        }
    }

    /**
     * Only its ancestors show a directory that comes and goes between two polls. The names in those that cannot be watched are added
     * to {@code unwatchedNames}.
     */
    private static Set<PathComponent> watchAncestors(
            Inotify inotify, Path directory, Map<Path, UnwatchedName> unwatchedNames) throws IOException {
        Set<PathComponent> components = new HashSet<>();
        Path parent = Objects.requireNonNull(directory.getRoot());
        for (Path name : directory) {
            Path path = parent.resolve(name);
            OptionalInt descriptor = inotify.addWatch(parent, ANCESTOR_MASK);
            if (descriptor.isPresent()) {
                components.add(new PathComponent(descriptor.getAsInt(), name.toString()));
            } else {
                UnwatchedName.readTimes(parent, name).ifPresent(times -> unwatchedNames.put(path, times));
            }
            parent = path;
        }
        return components;
    }

    /** A directory reports its own rename also under a parent that cannot be watched. */
    private boolean isRenameInPath(Inotify.Event event, UnscannedFiles subscriber, int descriptor) {
        return event.hasAny(Inotify.IN_MOVE_SELF)
                && (event.watchDescriptor() == descriptor
                        || componentsBySubscriber.getOrDefault(subscriber, Set.of()).stream()
                                .anyMatch(component -> component.parentDescriptor == event.watchDescriptor()));
    }

    private Set<Integer> listDescriptors() {
        Set<Integer> descriptors = new HashSet<>(descriptorsBySubscriber.values());
        componentsBySubscriber
                .values()
                .forEach(components -> components.forEach(component -> descriptors.add(component.parentDescriptor)));
        return descriptors;
    }

    /** Delivers every event that was queued before the call. */
    synchronized void deliverEvents() {
        if (inotify == null) {
            return;
        }
        for (Inotify.Event event : inotify.readEvents()) {
            if (event.hasAny(REPLACEMENT_MASK)) {
                componentsBySubscriber.forEach((subscriber, components) -> {
                    if (components.contains(new PathComponent(event.watchDescriptor(), event.name()))) {
                        subscriber.recordLostEvents();
                    }
                });
            }
            descriptorsBySubscriber.forEach((subscriber, descriptor) -> {
                if (event.hasAny(Inotify.IN_Q_OVERFLOW) || isRenameInPath(event, subscriber, descriptor)) {
                    subscriber.recordLostEvents();
                } else if (descriptor == event.watchDescriptor()) {
                    subscriber.recordEvent(event);
                }
            });
        }
    }
}
