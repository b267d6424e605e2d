package org.balvane.auditlog.custody;

import java.nio.file.Path;
import java.util.Locale;

/** The paths below a data directory's {@code coded}; docs/storage.md describes them. */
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

    Path getTemporaryFile() {
        return directory.resolve("incomplete");
    }

    Path getRangeFile(long number) {
        return directory.resolve(String.format(Locale.ROOT, "%05d/%09d.range", number / BUCKET_RANGE_COUNT, number));
    }
}
