package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.json.AtomicFiles;

/** The names of the files that mark the unfinished append of {@code receipts}. */
record ResumeFiles(Path receipts) {
    Path getMarker() {
        return addSuffix(".resume");
    }

    Path getJournal() {
        return addSuffix(".resume-input");
    }

    /** The journal of the interrupted appends that were abandoned since the last complete one. */
    Path getAbandonedJournal() {
        return addSuffix(".resume-abandoned");
    }

    Path getLaterNumberings() {
        return addSuffix(".resume-numberings");
    }

    InputSample getSample() {
        return new InputSample(addSuffix(".resume-sample"));
    }

    void deleteAll() throws IOException {
        deleteMarker();
        Files.deleteIfExists(getJournal());
        Files.deleteIfExists(getLaterNumberings());
        Files.deleteIfExists(getAbandonedJournal());
        Files.deleteIfExists(getSample().file());
    }

    void deleteMarker() throws IOException {
        Files.deleteIfExists(getMarker());
        // A marker that returned after a power loss would make a new append of the same input save nothing.
        AtomicFiles.syncDirectory(receipts.toAbsolutePath().resolveSibling("."));
    }

    private Path addSuffix(String suffix) {
        return receipts.resolveSibling(receipts.getFileName() + suffix);
    }
}
