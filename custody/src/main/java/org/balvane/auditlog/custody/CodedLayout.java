package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Origin;

/**
 * The paths below a data directory's {@code coded}. A {@code .range} file holds the fragment and, uncoded, the key index, the
 * signed headers, some checkpoints and the tree above 256 leaves. {@code pending} is the range file that the node has signed for,
 * until its certificate is checkpointed. {@code catalog} has each certificate's statement, and {@code incomplete} is being written.
 * A node's directory in a {@link FragmentStore} has only the {@code .range} files.
 */
record CodedLayout(Path directory) {
    /** Bounds the size of a directory. */
    private static final int BUCKET_RANGE_COUNT = 4096;

    private static final String BUCKET_GLOB = "[0-9]".repeat(5);
    private static final String PENDING_NAME = "pending";
    private static final Pattern RANGE_NAME = Pattern.compile("([0-9]{9})\\.range");

    static CodedLayout of(Path dataDirectory) {
        return new CodedLayout(dataDirectory.resolve("coded"));
    }

    static boolean isPending(Path file) {
        return file.endsWith(PENDING_NAME);
    }

    Path getCatalog() {
        return directory.resolve("catalog");
    }

    /** The range file that this node has signed for, until the log has its certificate. */
    Path getPendingFile() {
        return directory.resolve(PENDING_NAME);
    }

    /** Names the epoch whose fragments all range files have. */
    Path getAssignmentFile() {
        return directory.resolve("assignment");
    }

    Path getTemporaryFile() {
        return directory.resolve("incomplete");
    }

    Path getRangeFile(long number) {
        return directory.resolve(getRelativePath(number));
    }

    static String getRelativePath(long number) {
        return String.format(Locale.ROOT, "%05d/%09d.range", number / BUCKET_RANGE_COUNT, number);
    }

    /** Returns the number in the name at the end of {@code path}, or -1 if that is no range file's. */
    static long parseNumber(String path) {
        Matcher name = RANGE_NAME.matcher(path.substring(path.lastIndexOf('/') + 1));
        return name.matches() ? Long.parseLong(name.group(1)) : -1;
    }

    /** Returns the start of the keys of a shard's files in a {@link FragmentStore}. The member's number follows. */
    static String getStorePrefix(Origin origin) {
        return "fragments/" + HexFormat.of().toHexDigits(origin.genesisHash().word0()) + "-" + origin.shard() + "-";
    }

    /** Lists the numbers of the files in the bucket of {@code number}. */
    NavigableSet<Long> listBucket(long number) throws IOException {
        return listNumbers(Objects.requireNonNull(getRangeFile(number).getParent()));
    }

    /** Returns the number after the last one in the bucket of {@code number}. */
    static long getBucketEnd(long number) {
        return (number / BUCKET_RANGE_COUNT + 1) * BUCKET_RANGE_COUNT;
    }

    NavigableSet<Long> listAllNumbers() throws IOException {
        NavigableSet<Long> numbers = new TreeSet<>();
        for (Path bucket : listSorted(directory, BUCKET_GLOB)) {
            numbers.addAll(listNumbers(bucket));
        }
        return numbers;
    }

    /** Returns the lowest number that has a range file, or -1. */
    long findFirstNumber() throws IOException {
        return findCeilingNumber(0);
    }

    /** Returns the lowest number from {@code minNumber} on that has a range file, or -1. */
    long findCeilingNumber(long minNumber) throws IOException {
        Path firstBucket = Objects.requireNonNull(getRangeFile(minNumber).getParent());
        for (Path bucket : listSorted(directory, BUCKET_GLOB).tailSet(firstBucket, true)) {
            Long number = listNumbers(bucket).ceiling(minNumber);
            if (number != null) {
                return number;
            }
        }
        return -1;
    }

    /** Returns the highest number that has a range file, or -1. */
    long findLastNumber() throws IOException {
        for (Path bucket : listSorted(directory, BUCKET_GLOB).descendingSet()) {
            NavigableSet<Long> numbers = listNumbers(bucket);
            if (!numbers.isEmpty()) {
                return numbers.last();
            }
        }
        return -1;
    }

    private NavigableSet<Long> listNumbers(Path bucket) throws IOException {
        long bucketNumber = Long.parseLong(String.valueOf(bucket.getFileName()));
        NavigableSet<Long> numbers = new TreeSet<>();
        for (Path file : listSorted(bucket, "*")) {
            long number = parseNumber(file.toString());
            if (number >= 0 && number / BUCKET_RANGE_COUNT == bucketNumber) {
                numbers.add(number);
            }
        }
        return numbers;
    }

    private static NavigableSet<Path> listSorted(Path parent, String glob) throws IOException {
        NavigableSet<Path> paths = new TreeSet<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(parent, glob)) {
            stream.forEach(paths::add);
        } catch (NoSuchFileException _) {
            // Nothing is coded yet, or the bucket has just expired.
        }
        return paths;
    }
}
