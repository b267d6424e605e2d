package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineTest {
    private final byte[] record = new byte[300_000];

    QuarantineTest() {
        new Random(1).nextBytes(record);
    }

    @Test
    void keepsARecordOnlyIfAllOfItFits(@TempDir Path directory) throws IOException {
        for (int maxBytes : new int[] {0, record.length - 1, record.length}) {
            boolean fits = maxBytes == record.length;

            assertThat(tryStore(new Quarantine(directory, maxBytes), "test", record))
                    .isEqualTo(fits);
            assertThat(Files.exists(directory.resolve("test"))).isEqualTo(fits);
        }
        assertThat(directory.resolve("test")).hasBinaryContent(record);
    }

    @Test
    @ExpectedFailure(message = "asthma")
    void keepsNoPlaintext(@TempDir Path directory) throws IOException {
        assertThat(tryStore(
                        new Quarantine(directory, record.length),
                        "test",
                        Bytes.fromUtf8("asthma").toByteArray()))
                .isTrue();

        assertThat(Bytes.wrap(Files.readAllBytes(directory.resolve("test"))).toUtf8())
                .doesNotContain("asthma");
    }

    @Test
    void createsARemovedDirectoryAndDoesNotThrowIfItCannot(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("rejected");
        Quarantine quarantine = new Quarantine(directory, record.length);
        Files.delete(directory);
        Files.createFile(directory);
        assertThat(tryStore(quarantine, "test", record)).isFalse();

        Files.delete(directory);
        assertThat(tryStore(quarantine, "test", record)).isTrue();
    }

    @Test
    void overlappingRecordsShareTheBound(@TempDir Path directory) throws IOException {
        Quarantine quarantine = new Quarantine(directory, record.length);
        try (Quarantine.RecordWriter first = quarantine.openWriter()) {
            first.writeBytes(Bytes.wrap(record, 0, 1000));
            assertThat(tryStore(quarantine, "large", record)).isFalse();
            assertThat(tryStore(quarantine, "small", new byte[1])).isTrue();
            first.writeBytes(Bytes.wrap(record, 1000, record.length - 1000));

            assertThat(first.tryCommit("first")).isFalse();
        }
    }

    @Test
    void discardsAnInterruptedRecord(@TempDir Path directory) throws IOException {
        try (Quarantine.RecordWriter writer = new Quarantine(directory, record.length).openWriter()) {
            writer.writeBytes(Bytes.wrap(record, 0, 1000));
        }

        assertThat(directory).isEmptyDirectory();
    }

    private static boolean tryStore(Quarantine quarantine, String name, byte[] data) {
        try (Quarantine.RecordWriter writer = quarantine.openWriter()) {
            writer.writeBytes(Bytes.wrap(data, 0, data.length / 2));
            writer.writeBytes(Bytes.wrap(data, data.length / 2, data.length - data.length / 2));
            return writer.tryCommit(name);
        }
    }
}
