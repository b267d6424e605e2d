package org.balvane.auditlog.gateway.source;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_MODIFY;
import static java.nio.file.StandardWatchEventKinds.OVERFLOW;

import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Detects, from file system events, a file of one source that was created and removed before any scan listed it. Thread-safe. */
final class UnscannedFiles {
    private final Predicate<Path> isSourceName;
    private final Set<String> createdNames = new HashSet<>();
    private final Set<String> renameTargets = new HashSet<>();
    private boolean hasMissedFile;

    UnscannedFiles(Predicate<Path> isSourceName) {
        this.isSourceName = isSourceName;
    }

    synchronized void recordEvents(List<WatchEvent<?>> events) {
        for (int index = 0; index < events.size(); index++) {
            String createdName = findName(events, index, ENTRY_CREATE);
            String deletedName = findName(events, index, ENTRY_DELETE);
            // A second creation without a deletion is a rename that replaced the first file.
            hasMissedFile |= events.get(index).kind().equals(OVERFLOW)
                    || (createdName != null && !createdNames.add(createdName));
            if (deletedName != null && createdNames.remove(deletedName)) {
                // A rename appears as a deletion and a creation. An unrelated new file is written next, or stays empty.
                String targetName = findName(events, index + 1, ENTRY_CREATE);
                if (targetName == null || targetName.equals(findName(events, index + 2, ENTRY_MODIFY))) {
                    hasMissedFile = true;
                } else {
                    renameTargets.add(targetName);
                }
            }
        }
    }

    /** Returns whether a file may have been removed, since the previous call, that neither {@code scan} nor an earlier one listed. */
    synchronized boolean recordScan(SourceDirectory.Scan scan) {
        boolean result = hasMissedFile;
        for (FileListing listing : scan.files()) {
            createdNames.remove(listing.getName());
            result |= listing.size() == 0 && renameTargets.contains(listing.getName());
        }
        createdNames.removeAll(scan.problemsByName().keySet());
        renameTargets.clear();
        hasMissedFile = false;
        return result;
    }

    /** Returns the file name of the event at {@code index}, or null unless it has {@code kind} and belongs to the source. */
    private @Nullable String findName(List<WatchEvent<?>> events, int index, WatchEvent.Kind<Path> kind) {
        return index < events.size()
                        && events.get(index).kind().equals(kind)
                        && events.get(index).context() instanceof Path name
                        && isSourceName.test(name)
                ? name.toString()
                : null;
    }
}
