package org.balvane.auditlog.gateway.source;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Detects, from file system events, a file of one source that was removed or emptied before any scan listed it. Thread-safe. */
final class UnscannedFiles {
    private static final class FileState {
        final boolean isUnscanned;
        boolean isWritten;
        boolean wasWrittenBeforeScan;

        /** Whether it has had its name, or has had none, since before the current scan. */
        boolean precedesScan;

        FileState(boolean isUnscanned) {
            this.isUnscanned = isUnscanned;
        }
    }

    private final Predicate<Path> isSourceName;
    private final Map<String, FileState> unscannedByName = new HashMap<>();

    /** The files that have lost a name of the source and not yet got another, by the cookie of that rename. */
    private final Map<Integer, FileState> movedByCookie = new HashMap<>();

    private boolean hasMissedFile;

    UnscannedFiles(Predicate<Path> isSourceName) {
        this.isSourceName = isSourceName;
    }

    synchronized void recordLostEvents() {
        hasMissedFile = true;
    }

    synchronized void recordEvent(Inotify.Event event) {
        String name = event.name();
        if (event.hasAny(Inotify.IN_MODIFY)) {
            FileState written = unscannedByName.get(name);
            if (written != null) {
                written.isWritten = true;
            }
            return;
        }
        if (name.isEmpty() || event.hasAny(Inotify.IN_ISDIR) || !belongsToSource(name)) {
            return;
        }

        FileState previous = unscannedByName.remove(name);
        if (event.hasAny(Inotify.IN_MOVED_FROM)) {
            FileState moved = previous == null ? new FileState(false) : previous;
            moved.precedesScan = false;
            movedByCookie.put(event.cookie(), moved);
            return;
        }
        // It was deleted, or a rename replaced it.
        hasMissedFile |= previous != null;
        if (event.hasAny(Inotify.IN_CREATE | Inotify.IN_MOVED_TO)) {
            FileState moved = event.hasAny(Inotify.IN_MOVED_TO) ? movedByCookie.remove(event.cookie()) : null;
            FileState arrived = moved == null ? new FileState(true) : moved;
            arrived.precedesScan = false;
            if (arrived.isUnscanned) {
                unscannedByName.put(name, arrived);
            }
        }
    }

    synchronized void beginScan() {
        movedByCookie.values().forEach(file -> file.precedesScan = true);
        for (FileState file : unscannedByName.values()) {
            file.precedesScan = true;
            file.wasWrittenBeforeScan = file.isWritten;
        }
    }

    /**
     * Returns whether records may have been removed, since the previous call, from a file that neither {@code scan} nor an
     * earlier one listed. The events up to the end of {@code scan} must have been delivered.
     */
    boolean finishScan(SourceDirectory.Scan scan) {
        Map<String, Long> sizesByName = new HashMap<>();
        scan.files().forEach(listing -> sizesByName.put(listing.getName(), listing.size()));
        return finishScan(sizesByName);
    }

    /** Like {@link #finishScan(SourceDirectory.Scan)}, for a scan that has listed the files of {@code sizesByName}. */
    synchronized boolean finishScan(Map<String, Long> sizesByName) {
        boolean result = hasMissedFile
                || movedByCookie.values().stream().anyMatch(file -> file.precedesScan && file.isUnscanned);
        for (Map.Entry<String, Long> listed : sizesByName.entrySet()) {
            FileState file = unscannedByName.get(listed.getKey());
            result |= file != null && file.precedesScan && file.wasWrittenBeforeScan && listed.getValue() == 0;
        }
        unscannedByName.values().removeIf(file -> file.precedesScan);
        movedByCookie.values().removeIf(file -> file.precedesScan);
        hasMissedFile = false;
        return result;
    }

    private boolean belongsToSource(String name) {
        try {
            return isSourceName.test(Path.of(name));
        } catch (InvalidPathException _) {
            // The locale cannot encode the name, so a match cannot be excluded.
            return true;
        }
    }
}
