package org.balvane.auditlog.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DatabaseTest {
    private static final Bytes FIRST = Bytes.fromUtf8("first");
    private static final Bytes SECOND = Bytes.fromUtf8("second");
    private static final Bytes UNSYNCED = Bytes.fromUtf8("unsynced");
    private static final Bytes VALUE = Bytes.wrap(new byte[1000]);

    @TempDir
    private Path root;

    private Path directory;
    private Path logFile;

    @BeforeEach
    void writeRows() throws IOException {
        directory = root.resolve("database");
        try (Database database = openDatabase()) {
            for (Bytes key : new Bytes[] {FIRST, SECOND}) {
                database.write(batch -> batch.put(Table.SPOOL, key, VALUE));
                database.sync();
            }
            database.write(batch -> batch.put(Table.SPOOL, UNSYNCED, VALUE));
        }
        logFile = findFile(directory, "\\d+\\.log");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "truncated", "deleted"})
    void refusesALogThatLostASyncedWrite(String damage) throws IOException {
        byte[] content = Files.readAllBytes(logFile);
        switch (damage) {
            case "flipped" -> flipLogBit(1700);
            case "truncated" -> Files.write(logFile, Arrays.copyOf(content, 1700));
            default -> Files.delete(logFile);
        }

        assertRefusedUntilRestored(logFile, content);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST-.*"})
    void refusesADirectoryWithAMissingFile(String pattern) throws IOException {
        Path file = findFile(directory, pattern);
        byte[] content = Files.readAllBytes(file);
        Files.delete(file);

        assertRefusedUntilRestored(file, content);
    }

    @Test
    void opensAfterAPowerLossHasTornAnUnsyncedWrite() throws IOException {
        flipLogBit((int) Files.size(logFile) - 500);

        assertIntact();
    }

    @Test
    void keepsTheDamagedLogAndRecordsADiscontinuityIfTheLossIsAccepted() throws IOException {
        flipLogBit(1700);
        byte[] content = Files.readAllBytes(logFile);
        Files.deleteIfExists(directory.resolve(SyncCountFile.FILE_NAME));
        openDatabase().close();

        try (Database database = openDatabase()) {
            assertThat(database.find(Table.SPOOL, FIRST)).isEqualTo(VALUE);
            assertThat(database.find(Table.CURSORS, StoreGaps.CURSOR_PREFIX)).isNotNull();
        }
        assertThat(findFile(root, "damaged-.*").resolve(logFile.getFileName())).hasBinaryContent(content);
    }

    @Test
    void syncsTheParentOfEachDirectoryThatItCreates() throws IOException {
        directory = root.resolve("new/data/database");
        Path events = root.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            openDatabase().close();
            recording.stop();
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .map(event -> Path.of(event.getString("path")))
                .contains(root, root.resolve("new"), root.resolve("new/data"));
    }

    private void assertRefusedUntilRestored(Path file, byte[] content) throws IOException {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> openDatabase().close())
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("is damaged");
        }
        Files.write(file, content);
        assertIntact();
    }

    private void assertIntact() throws IOException {
        try (Database database = openDatabase()) {
            assertThat(database.find(Table.SPOOL, SECOND)).isEqualTo(VALUE);
            assertThat(database.find(Table.CURSORS, StoreGaps.CURSOR_PREFIX)).isNull();
        }
    }

    private Database openDatabase() throws IOException {
        return new Database(directory, Hash.compute(Bytes.EMPTY));
    }

    private void flipLogBit(int offset) throws IOException {
        byte[] content = Files.readAllBytes(logFile);
        content[offset] ^= 1;
        Files.write(logFile, content);
    }

    private static Path findFile(Path parent, String pattern) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.filter(file -> file.getFileName().toString().matches(pattern))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
