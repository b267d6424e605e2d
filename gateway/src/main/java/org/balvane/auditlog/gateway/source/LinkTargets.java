package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Detects a file that came and went between two scans under a name to which a symbolic link of one source leads. A scan sees only
 * the file that has that name at the time, and the source's own directory has no event for the others.
 */
final class LinkTargets {
    /** Linux follows no more links in one path. */
    private static final int MAX_LINK_COUNT = 40;

    private final SourceDirectory directory;
    private final DirectoryWatcher watcher;
    private final Map<Path, UnscannedFiles> subscribersByTarget = new HashMap<>();
    private Map<Path, Set<Path>> targetsByLink = Map.of();

    LinkTargets(SourceDirectory directory, DirectoryWatcher watcher) {
        this.directory = directory;
        this.watcher = watcher;
    }

    /** Renews the watches, since a target's directory may have been replaced. */
    void watchTargets(Consumer<String> problems) {
        subscribersByTarget.forEach((target, subscriber) -> watchTarget(target, subscriber, problems));
    }

    void beginScan() {
        subscribersByTarget.values().forEach(UnscannedFiles::beginScan);
    }

    /** Like {@link UnscannedFiles#finishScan}, and watches the targets of the links of {@code scan} from now on. */
    boolean finishScan(SourceDirectory.Scan scan, Consumer<String> problems) {
        Map<Path, Map<String, Long>> sizesByTarget = new HashMap<>();
        for (FileListing listing : scan.files()) {
            for (Path target : targetsByLink.getOrDefault(listing.path(), Set.of())) {
                sizesByTarget.put(target, Map.of(String.valueOf(target.getFileName()), listing.size()));
            }
        }
        boolean hasMissedFile = false;
        for (Map.Entry<Path, UnscannedFiles> entry : subscribersByTarget.entrySet()) {
            hasMissedFile |= entry.getValue().finishScan(sizesByTarget.getOrDefault(entry.getKey(), Map.of()));
        }
        targetsByLink = scan.links().stream().collect(Collectors.toMap(link -> link, this::listTargets));
        Set<Path> targets = targetsByLink.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        for (Path target : List.copyOf(subscribersByTarget.keySet())) {
            if (!targets.contains(target)) {
                watcher.unsubscribe(Objects.requireNonNull(subscribersByTarget.remove(target)));
            }
        }
        for (Path target : targets) {
            if (!subscribersByTarget.containsKey(target)) {
                UnscannedFiles subscriber = new UnscannedFiles(name -> name.equals(target.getFileName()));
                subscribersByTarget.put(target, subscriber);
                watchTarget(target, subscriber, problems);
            }
        }
        return hasMissedFile;
    }

    private void watchTarget(Path target, UnscannedFiles subscriber, Consumer<String> problems) {
        try {
            watcher.watchDirectory(Objects.requireNonNull(target.getParent()), subscriber);
        } catch (IOException e) {
            problems.accept("cannot watch " + target + " for short-lived files: " + e.getMessage());
        }
    }

    /** Returns each name on the way from {@code link} to its file, which may be missing, unless the source lists that name itself. */
    private Set<Path> listTargets(Path link) {
        Set<Path> targets = new HashSet<>();
        Path path = link.toAbsolutePath();
        try {
            for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(path); count++) {
                path = path.resolveSibling(Files.readSymbolicLink(path));
                Path name = path.getFileName();
                if (name != null && !(directory.isSourceName(name) && isInSourceDirectory(path))) {
                    targets.add(path);
                }
            }
        } catch (IOException _) {
            // The link has changed since the scan, and the next one lists it again.
        }
        return targets;
    }

    private boolean isInSourceDirectory(Path path) throws IOException {
        try {
            return Files.isSameFile(path.resolveSibling("."), directory.getPath());
        } catch (FileSystemException _) {
            return false;
        }
    }
}
