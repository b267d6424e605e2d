package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.jspecify.annotations.Nullable;

/** Lists the files of one source. A bad entry is a problem of its own, and hides no other. */
public final class SourceDirectory {
    /** A rotation number or date, as in app.log.1, app.log-20270108 or app.log20270108. */
    private static final Pattern ROTATION_SUFFIX = Pattern.compile("([._-][0-9]|[0-9]{8})[0-9._-]*");

    /** What logrotate's {@code extension} puts before an extension. The -2 of ward-2.log is more likely another writer's. */
    private static final Pattern ROTATION_INFIX =
            Pattern.compile("\\.[0-9]+|[._-]?[0-9]{4}-?[0-9]{2}-?[0-9]{2}[0-9T._-]*");

    /** The types whose files another host can change without an inotify event. */
    private static final Pattern NETWORK_FILE_SYSTEM = Pattern.compile(
            "nfs4?|cifs|smb3|9p|virtiofs|vboxsf|afs|ceph|glusterfs|lustre|gpfs|beegfs|gfs2|ocfs2|fuse(\\.(?!fuse-overlayfs).*)?");

    /**
     * @param files oldest first, with one name per file
     * @param problemsByName the entries whose attributes are unreadable or unusable
     * @param links the matching names that are symbolic links, also if their target is missing
     * @param modifiedTime that of the directory, which changes when a file is created, renamed or deleted
     */
    record Scan(
            List<FileListing> files,
            Map<String, String> problemsByName,
            List<Path> links,
            FileTime modifiedTime,
            long startMillis) {}

    private final Path directory;
    private final FileSource source;
    private final PathMatcher pattern;
    /** The directory whose file system was last accepted. */
    private FileListing.@Nullable Identity checkedIdentity;

    public SourceDirectory(Path settingsFile, FileSource source) {
        this.directory = settingsFile.resolveSibling(source.directory());
        this.source = source;
        this.pattern = directory.getFileSystem().getPathMatcher("glob:" + source.pattern());
    }

    /** Opens every matching file under this process's account and returns their count, or throws with the first problem. */
    public int checkFiles() throws IOException {
        Scan scan = scanFiles(Long.MAX_VALUE, _ -> false);
        List<String> problems = new ArrayList<>(scan.problemsByName().values());
        for (FileListing listing : scan.files()) {
            try (FileContent content = new FileContent(listing, source.format())) {
                content.requireSplittable();
            } catch (NoSuchFileException _) {
                // It was rotated since the scan.
            } catch (IOException e) {
                problems.add(describeError(listing.path(), e));
            }
        }
        if (!problems.isEmpty()) {
            throw new IOException(source.name() + ": " + summarizeProblems(problems));
        }
        return scan.files().size();
    }

    /** Returns the names of the matching files that a writer can truncate. */
    public List<String> listTruncatableFiles() throws IOException {
        List<String> names = new ArrayList<>();
        for (FileListing listing : scanFiles(Long.MAX_VALUE, _ -> false).files()) {
            if (listing.isSelected() && !Libc.isAppendOnly(listing.path())) {
                names.add(listing.getName());
            }
        }
        return names;
    }

    /** Throws if {@code type} is that of a network file system, and the source does not allow one. */
    void checkFileSystem(String type) throws IOException {
        if (!source.allowNetworkFileSystem()
                && NETWORK_FILE_SYSTEM.matcher(type).matches()) {
            throw new IOException(directory + " is on " + type
                    + ", where records can be lost without a gap entry; run the gateway on the writer's host, or set"
                    + " files.allow_network_file_system = true");
        }
    }

    public static String summarizeProblems(List<String> problems) {
        return problems.getFirst() + (problems.size() == 1 ? "" : " (and " + (problems.size() - 1) + " more)");
    }

    static String describeError(Path path, IOException error) {
        return "cannot read " + path + ": " + (error instanceof AccessDeniedException ? "permission denied" : error);
    }

    /** Returns whether {@code name} matches the pattern, or is a rotated form of such a name. */
    boolean isSourceName(Path name) {
        return pattern.matches(name) || isRotatedName(name.toString());
    }

    /** Returns whether {@code name} is a matching name with a rotation suffix. The matching name may end in a number too. */
    boolean isRotatedName(String name) {
        Matcher suffix = ROTATION_SUFFIX.matcher(name);
        return IntStream.range(1, name.length())
                .anyMatch(length -> suffix.region(length, name.length()).matches()
                        && pattern.matches(Path.of(name.substring(0, length))));
    }

    /** Returns whether a rotation can give {@code name} to a copy of {@code original}, as app.log.1, app.1.log or app-20270108.log. */
    static boolean isDerivedName(String name, String original) {
        int stemLength = original.lastIndexOf('.');
        int insertionLength = name.length() - original.length();
        return insertionLength > 0
                && (name.startsWith(original)
                        || (stemLength > 0
                                && name.regionMatches(0, original, 0, stemLength)
                                && name.endsWith(original.substring(stemLength))
                                && ROTATION_INFIX
                                        .matcher(name.substring(stemLength, stemLength + insertionLength))
                                        .matches()));
    }

    Path getPath() {
        return directory;
    }

    /**
     * Lists the selected files, and those whose names pass {@code extraNames}. A file is selected if its name matches the
     * pattern, or is a rotated form of such a name and the file was modified after {@code sinceMillis}.
     */
    Scan scanFiles(long sinceMillis, Predicate<String> extraNames) throws IOException {
        long startMillis = System.currentTimeMillis();
        FileListing.Identity identity = FileListing.Identity.read(directory);
        if (!identity.equals(checkedIdentity)) {
            checkFileSystem(Files.getFileStore(directory).type());
            checkedIdentity = identity;
        }
        // Without creation times, Java reports the modification time as both.
        BasicFileAttributes own = Files.readAttributes(directory, BasicFileAttributes.class);
        boolean hasBirthTimes = !own.creationTime().equals(own.lastModifiedTime());
        Map<FileListing.Identity, FileListing> files = new HashMap<>();
        Map<String, String> problemsByName = new TreeMap<>();
        List<Path> links = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = String.valueOf(path.getFileName());
                boolean matches = pattern.matches(path.getFileName());
                boolean isRotated = isRotatedName(name);
                if (!matches && !isRotated && !extraNames.test(name)) {
                    continue;
                }
                if (matches && Files.isSymbolicLink(path)) {
                    links.add(path);
                }
                try {
                    FileListing listing = findListing(
                            path, hasBirthTimes, matches ? Long.MIN_VALUE : isRotated ? sinceMillis : Long.MAX_VALUE);
                    if (listing != null) {
                        files.merge(
                                listing.identity(), listing, (first, second) -> first.isSelected() ? first : second);
                    }
                } catch (IOException e) {
                    if (matches || isRotated) {
                        problemsByName.put(name, describeError(path, e));
                    }
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException(e.getMessage(), e);
        }
        return new Scan(
                files.values().stream().sorted(FileListing.OLDEST_FIRST).toList(),
                problemsByName,
                links,
                own.lastModifiedTime(),
                startMillis);
    }

    /** Returns null for a directory or a name that no longer exists. */
    static @Nullable FileListing findListing(Path path, boolean hasBirthTimes, long selectedSinceMillis)
            throws IOException {
        Map<String, Object> attributes;
        try {
            attributes = Files.readAttributes(
                    path, "unix:dev,ino,size,ctime,creationTime,lastModifiedTime,isDirectory,isOther");
        } catch (NoSuchFileException e) {
            if (Files.isSymbolicLink(path)) {
                throw new IOException("the target of the symbolic link is missing", e);
            }
            return null;
        }
        if (Boolean.TRUE.equals(attributes.get("isOther"))) {
            throw new IOException("it is a pipe, socket or device; expected a regular file");
        }
        return Boolean.FALSE.equals(attributes.get("isDirectory"))
                        && attributes.get("creationTime") instanceof FileTime birthTime
                        && attributes.get("ctime") instanceof FileTime changeTime
                        && attributes.get("lastModifiedTime") instanceof FileTime modifiedTime
                        && attributes.get("size") instanceof Long size
                ? new FileListing(
                        path,
                        FileListing.Identity.fromAttributes(attributes),
                        hasBirthTimes || !birthTime.equals(modifiedTime) ? birthTime.to(TimeUnit.NANOSECONDS) : 0,
                        changeTime.to(TimeUnit.NANOSECONDS),
                        modifiedTime,
                        size,
                        modifiedTime.toMillis() >= selectedSinceMillis)
                : null;
    }
}
