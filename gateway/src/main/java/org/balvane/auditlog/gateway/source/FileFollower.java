package org.balvane.auditlog.gateway.source;

import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.jspecify.annotations.Nullable;

/** Follows the log files of one directory, oldest first. A file is known by its inode, so renaming it changes nothing. */
public final class FileFollower {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    /** How long a file stays open after its last growth, in case its writer continues after a rename or deletion. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(30);
    /** Beyond this many, the oldest files are closed as soon as they are read. */
    private static final int MAX_OPEN_FILE_COUNT = 64;

    private record Listing(Path path, long inode, long size, FileTime modifiedTime) {}

    private final GatewaySettings.FileSource source;
    private final Path directory;
    private final SourceContext context;
    private final Map<Long, FollowedFile> openFiles = new LinkedHashMap<>();
    /** The files that were read to their end and closed, as they were then. */
    private final Set<Listing> finished = new HashSet<>();

    private Set<String> reportedProblems = Set.of();

    public FileFollower(GatewaySettings.FileSource source, Path directory, SourceContext context) {
        this.source = source;
        this.directory = directory;
        this.context = context;
        context.metrics().addSource(source.name());
    }

    public void followForever() throws InterruptedException {
        while (true) {
            Set<String> problems = new HashSet<>();
            try {
                pollDirectory(problems);
            } catch (IOException | DirectoryIteratorException e) {
                problems.add("cannot read " + directory + ": " + e);
            }
            problems.stream()
                    .filter(problem -> !reportedProblems.contains(problem))
                    .forEach(problem -> context.reportProblem(source.name(), problem));
            reportedProblems = problems;
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void pollDirectory(Set<String> problems) throws IOException, InterruptedException {
        List<Listing> listings = listFiles();
        finished.retainAll(new HashSet<>(listings));
        Set<Long> unlisted = new LinkedHashSet<>(openFiles.keySet());
        listings.forEach(listing -> unlisted.remove(listing.inode()));
        for (long inode : unlisted) {
            drainFile(inode, true, CLOSE_DELAY);
        }
        for (int i = 0; i < listings.size(); i++) {
            Listing listing = listings.get(i);
            int newerCount = listings.size() - 1 - i;
            try {
                if (!finished.contains(listing)
                        && openFile(listing)
                        && drainFile(
                                listing.inode(),
                                newerCount > 0,
                                newerCount < MAX_OPEN_FILE_COUNT ? CLOSE_DELAY : Duration.ZERO)) {
                    finished.add(listing);
                }
            } catch (NoSuchFileException | EOFException e) {
                // The file was rotated during this pass, so the order of the remaining files is out of date.
                return;
            } catch (IOException e) {
                problems.add("cannot read " + listing.path() + ": " + e);
            }
        }
    }

    /** Spools the rest of an open file, and returns whether it then closed the file. */
    private boolean drainFile(long inode, boolean isRotated, Duration closeDelay)
            throws IOException, InterruptedException {
        FollowedFile file = Objects.requireNonNull(openFiles.get(inode));
        do {
            // A backlog of files, which are durable where they are, leaves half of the spool to syslog.
            while (context.spool().getByteCount() > context.spool().getMaxBytes() / 2) {
                Thread.sleep(POLL_INTERVAL);
            }
        } while (file.spoolNextBatch(isRotated));
        if (!file.isIdleFor(closeDelay)) {
            return false;
        }
        openFiles.remove(inode);
        file.close();
        return true;
    }

    /** Returns false if the path names another file by now. */
    private boolean openFile(Listing listing) throws IOException {
        if (openFiles.containsKey(listing.inode())) {
            return true;
        }
        FileChannel channel = FileChannel.open(listing.path());
        Listing current = findListing(listing.path());
        if (current == null || current.inode() != listing.inode()) {
            channel.close();
            return false;
        }
        openFiles.put(listing.inode(), new FollowedFile(source, context, listing.path(), listing.inode(), channel));
        return true;
    }

    private List<Listing> listFiles() throws IOException {
        List<Listing> listings = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, source.pattern())) {
            for (Path path : paths) {
                Listing listing = findListing(path);
                if (listing != null) {
                    listings.add(listing);
                }
            }
        }
        listings.sort(Comparator.comparing(Listing::modifiedTime).thenComparing(Listing::path));
        return listings;
    }

    private static @Nullable Listing findListing(Path path) throws IOException {
        try {
            Map<String, Object> attributes = Files.readAttributes(path, "unix:ino,size,lastModifiedTime,isRegularFile");
            return Boolean.TRUE.equals(attributes.get("isRegularFile"))
                            && attributes.get("ino") instanceof Long inode
                            && attributes.get("size") instanceof Long size
                            && attributes.get("lastModifiedTime") instanceof FileTime time
                    ? new Listing(path, inode, size, time)
                    : null;
        } catch (NoSuchFileException e) {
            return null;
        }
    }
}
