package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineTest {
    private final byte[] record = new byte[300_000];

    QuarantineTest() {
        new Random(1).nextBytes(record);
    }

    @Test
    void describesTheWholeRecordWhetherOrNotItFits(@TempDir Path directory) throws IOException {
        String sha256 = Hash.compute(Bytes.wrap(record)).toBytes().toHex();
        for (int maxBytes : new int[] {0, record.length - 1, record.length}) {
            Quarantine quarantine = new Quarantine(directory, maxBytes);
            boolean fits = maxBytes == record.length;

            assertThat(quarantine.store("test", new ByteArrayInputStream(record)))
                    .isEqualTo(new Quarantine.Notice(1, "record_too_large", "test", record.length, sha256, fits));
            assertThat(quarantine.getFile(sha256).toFile().exists()).isEqualTo(fits);
        }
        assertThat(directory.resolve(sha256)).hasBinaryContent(record);
    }

    @Test
    void createsARemovedDirectoryAndDescribesTheRecordIfItCannot(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("rejected");
        Quarantine quarantine = new Quarantine(directory, record.length);
        Files.delete(directory);
        Files.createFile(directory);
        assertThat(quarantine.store("test", new ByteArrayInputStream(record)).kept())
                .isFalse();

        Files.delete(directory);
        assertThat(quarantine.store("test", new ByteArrayInputStream(record)).kept())
                .isTrue();
    }

    @Test
    void overlappingRecordsShareTheBound(@TempDir Path directory) throws IOException {
        Quarantine quarantine = new Quarantine(directory, record.length);
        InputStream overlapping = new FilterInputStream(new ByteArrayInputStream(record)) {
            private int readCount;

            @Override
            public int read(byte[] array, int offset, int length) throws IOException {
                if (++readCount == 2) {
                    assertThat(quarantine
                                    .store("large", new ByteArrayInputStream(record))
                                    .kept())
                            .isFalse();
                    assertThat(quarantine
                                    .store("small", new ByteArrayInputStream(new byte[1]))
                                    .kept())
                            .isTrue();
                }
                return in.read(array, offset, length);
            }
        };

        assertThat(quarantine.store("first", overlapping).kept()).isFalse();
    }

    @Test
    void anErrorAfterTheFirstBytesIsNotTakenForTheEndOfTheRecord(@TempDir Path directory) throws IOException {
        InputStream failsOnce = new FilterInputStream(new ByteArrayInputStream(record)) {
            private int readCount;

            @Override
            public int read(byte[] array, int offset, int length) throws IOException {
                if (++readCount == 3) {
                    throw new IOException("Input/output error");
                }
                return readCount < 3 ? in.read(array, offset, length) : -1;
            }

            @Override
            public int available() {
                return 0;
            }
        };
        Quarantine quarantine = new Quarantine(directory, record.length);

        assertThatThrownBy(() -> quarantine.store("test", failsOnce)).hasMessage("Input/output error");
        assertThat(directory).isEmptyDirectory();
    }
}
