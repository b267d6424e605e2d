package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The paths below a data directory's {@code coded}. A {@code .range} file holds the fragment and, uncoded, the key index, the
 * signed headers, some checkpoints and the tree above 256 leaves. {@code pending} is the range file that the node has signed for,
 * until its certificate is checkpointed. {@code catalog} has each certificate's statement, and {@code incomplete} is being written.
 */
record CodedLayout(Path directory) {
    /** Bounds the size of a directory. */
    private static final int BUCKET_RANGE_COUNT = 4096;

    private static final String PENDING_NAME = "pending";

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
        return directory.resolve(String.format(Locale.ROOT, "%05d/%09d.range", number / BUCKET_RANGE_COUNT, number));
    }

    /** Returns the number after the last one in the bucket of {@code number}. */
    static long getBucketEnd(long number) {
        return (number / BUCKET_RANGE_COUNT + 1) * BUCKET_RANGE_COUNT;
    }

    /** Returns the lowest number that has a range file, or -1. */
    long findFirstNumber() throws IOException {
        for (Path bucket : listSorted(directory, "[0-9][0-9][0-9][0-9][0-9]")) {
            for (Path file : listSorted(bucket, "[0-9]".repeat(9) + ".range")) {
                long number = Long.parseLong(String.valueOf(file.getFileName()).substring(0, 9));
                if (file.equals(getRangeFile(number))) {
                    return number;
                }
            }
        }
        return -1;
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
