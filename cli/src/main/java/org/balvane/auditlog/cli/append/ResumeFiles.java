package org.balvane.auditlog.cli.append;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.TextFiles;
import org.jspecify.annotations.Nullable;

/** The files of a {@link ResumeState}, which lie beside {@code base}: a receipts file or a {@link PipeState}. */
record ResumeFiles(Path base) {
    static final String ID_SUFFIX = ".resume-id";

    /** The others count only beside the marker, so it is moved and deleted first. Only earlier releases wrote the last two. */
    private static final List<String> SUFFIXES =
            List.of(".resume", ".resume-input", ".resume-numberings", ID_SUFFIX, ".resume-sample", ".resume-abandoned");

    Path getMarker() {
        return addSuffix(SUFFIXES.get(0));
    }

    Path getJournal() {
        return addSuffix(SUFFIXES.get(1));
    }

    Path getLaterNumberings() {
        return addSuffix(SUFFIXES.get(2));
    }

    /** Returns the {@code --id} of the append in a receipts file, or null if it has none. */
    @Nullable
    String readId() throws IOException {
        try {
            return TextFiles.read(addSuffix(ID_SUFFIX)).toUtf8().strip();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Must precede the marker. */
    void writeId(String id) throws IOException {
        AtomicFiles.write(addSuffix(ID_SUFFIX), id + "\n");
    }

    /** Returns whether an append has submitted a record, and has not completed since. Release 0.2.0 kept no journal. */
    boolean isUnfinished() throws IOException {
        if (Files.notExists(getMarker()) || Files.notExists(getJournal())) {
            return Files.exists(getMarker());
        }
        try (InputJournal journal = InputJournal.open(getJournal())) {
            return journal.getRecordCount()
                    > Json.read(getMarker(), ResumeState.Marker.class).receiptCount();
        }
    }

    /** Moves all files but the id. */
    void moveTo(ResumeFiles target) throws IOException {
        moveFiles(SUFFIXES.stream().filter(suffix -> !suffix.equals(ID_SUFFIX)).toList(), target);
    }

    void moveIdTo(ResumeFiles target) throws IOException {
        moveFiles(List.of(ID_SUFFIX), target);
    }

    private void moveFiles(List<String> suffixes, ResumeFiles target) throws IOException {
        for (String suffix : suffixes) {
            if (Files.exists(addSuffix(suffix))) {
                Files.move(addSuffix(suffix), target.addSuffix(suffix), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        syncDirectory();
    }

    void deleteAll() throws IOException {
        for (String suffix : SUFFIXES) {
            if (Files.deleteIfExists(addSuffix(suffix))) {
                syncDirectory();
            }
        }
    }

    /** A marker that returned after a power loss would give a new append the identity of an earlier one. */
    private void syncDirectory() throws IOException {
        AtomicFiles.syncDirectory(base.toAbsolutePath().resolveSibling("."));
    }

    private Path addSuffix(String suffix) {
        return base.resolveSibling(base.getFileName() + suffix);
    }
}
