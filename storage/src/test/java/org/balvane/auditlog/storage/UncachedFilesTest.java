package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedFilesTest {
    private static final int DIRECT_BYTES = UncachedFiles.MIN_DIRECT_BYTES;

    private final byte[] content = new byte[3 * UncachedFiles.BUFFER_BYTES + 123];

    @TempDir
    private Path directory;

    @BeforeEach
    void writeFile() throws IOException {
        new Random(1).nextBytes(content);
        Files.write(directory.resolve("file"), content);
    }

    @Test
    void readsReturnTheContentAtEveryAlignment() throws IOException {
        try (ReadableFile file = new UncachedFiles().open(directory.resolve("file"))) {
            for (int length : new int[] {
                1, DIRECT_BYTES - 1, DIRECT_BYTES, UncachedFiles.BUFFER_BYTES, 2 * UncachedFiles.BUFFER_BYTES + 1
            }) {
                for (int offset : new int[] {0, 1, Disk.PAGE_BYTES - 1, Disk.PAGE_BYTES, content.length - length}) {
                    assertThat(file.read(offset, length)).isEqualTo(Bytes.wrap(content, offset, length));
                }
            }
        }
    }

    @Test
    void aReadPastTheEndIsAFormatError() throws IOException {
        try (ReadableFile file = new UncachedFiles().open(directory.resolve("file"))) {
            for (int offset :
                    new int[] {content.length - DIRECT_BYTES + 1, content.length, content.length + DIRECT_BYTES}) {
                assertThatThrownBy(() -> file.read(offset, DIRECT_BYTES)).isInstanceOf(FormatException.class);
            }
        }
    }
}
