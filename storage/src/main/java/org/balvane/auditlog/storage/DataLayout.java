package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The paths inside a data directory; docs/storage.md describes them. */
record DataLayout(Path directory) {
    private static final Pattern OPEN_NAME = Pattern.compile("([0-9]{12,18})\\.open");

    Path getLockFile() {
        return directory.resolve("lock");
    }

    Path getVoteFile() {
        return directory.resolve("votes");
    }

    Path getCopyMarker() {
        return directory.resolve("copy-marker");
    }

    /** Like the copy marker, for the time before the first start. */
    Path getCreationMarker() {
        return directory.resolve("creation-marker");
    }

    Path getGenerationFile() {
        return directory.resolve("generation");
    }

    /** Exists from the operator's statement that the directory was restored until the vote file records the loss. */
    Path getRestoreRecord() {
        return directory.resolve("restored");
    }

    /** Exists from the operator's order to restart the shard until the node has activated that configuration. */
    Path getRestartOrder() {
        return directory.resolve("restart");
    }

    /** The operator may have withdrawn these since a copy was taken, so they never outlast a restore. */
    List<Path> listOperatorOrders() {
        return List.of(getRestartOrder(), directory.resolve(LogStore.UPGRADE_CONSENT_FILE_NAME));
    }

    Path getSealRequestFile() {
        return directory.resolve("seal-request");
    }

    /** Holds files until they are complete. Emptied at start-up. */
    Path getTemporaryDirectory() {
        return directory.resolve("tmp");
    }

    /** Keeps former open segments until the log covers the heights of their blocks. */
    Path getRetainedDirectory() {
        return directory.resolve("retained");
    }

    /** Keeps damaged files, whose intact blocks repair may use. Only the operator deletes them. */
    Path getDamagedDirectory() {
        return directory.resolve("damaged");
    }

    Path getSegmentDirectory() {
        return directory.resolve("segments");
    }

    Path getOpenSegment(long startHeight) {
        return directory.resolve(String.format(Locale.ROOT, "%012d.open", startHeight + 1));
    }

    /** Returns the open segments by the height before their first block. */
    NavigableMap<Long, Path> listOpenSegments() throws IOException {
        NavigableMap<Long, Path> paths = new TreeMap<>();
        for (Path path : Disk.list(directory)) {
            Matcher matcher = OPEN_NAME.matcher(String.valueOf(path.getFileName()));
            if (matcher.matches()) {
                paths.put(Long.parseLong(matcher.group(1)) - 1, path);
            }
        }
        return paths;
    }

    Path getSegment(SegmentRange range) {
        return getSegmentDirectory().resolve(range.getRelativePath());
    }

    Path getIndex(SegmentRange range) {
        return getSegmentDirectory().resolve(range.getRelativePath("index"));
    }

    Path getExpiryRecord(SegmentRange expired) {
        return getSegmentDirectory().resolve(expired.getFileName(Expiry.EXTENSION));
    }

    List<Path> listExpiryRecords() throws IOException {
        return Disk.list(getSegmentDirectory()).stream()
                .filter(path -> Expiry.isRecord(path.toString()))
                .toList();
    }

    long readExpiredHeight() throws IOException {
        return readExpiredEnd(SegmentRange::lastHeight);
    }

    long readExpiredSize() throws IOException {
        return readExpiredEnd(SegmentRange::endIndex);
    }

    private long readExpiredEnd(ToLongFunction<SegmentRange> getEnd) throws IOException {
        return listExpiryRecords().stream()
                .map(SegmentRange::parse)
                .filter(Objects::nonNull)
                .mapToLong(getEnd)
                .max()
                .orElse(0);
    }

    Path getPrunedHeaders(SegmentRange range) {
        return getSegmentDirectory().resolve(range.getRelativePath("headers"));
    }

    Path getPruneMarker(SegmentRange range) {
        return getSegmentDirectory().resolve(range.getRelativePath("pruned"));
    }

    /** Returns the archive that the marker of a pruned segment names. */
    String readArchiveLocation(SegmentRange range) {
        try {
            String marker = Files.readString(getPruneMarker(range));
            return marker.substring(marker.indexOf(' ') + 1).strip();
        } catch (IOException _) {
            return "unknown";
        }
    }
}
