package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Random;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordBuffersTest {
    private static final int RECORD_BYTES = 600_000;

    private final byte[] record = new byte[RECORD_BYTES];

    @TempDir
    private Path directory;

    RecordBuffersTest() {
        new Random(1).nextBytes(record);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, RECORD_BYTES - 1, RECORD_BYTES})
    void returnsTheWholeRecordWhetherOrNotItFits(int maxBytes) throws IOException {
        RecordBuffers buffers = new RecordBuffers(directory, () -> maxBytes);
        for (int attempt = 0; attempt < 2; attempt++) {
            try (RecordBuffers.Buffer buffer = buffers.openBuffer()) {
                assertThat(buffer.readRecord(new ByteArrayInputStream(record))).hasBinaryContent(record);
                assertThat(buffer.findHash())
                        .isEqualTo(maxBytes == RECORD_BYTES ? Hash.compute(Bytes.wrap(record)) : null);
                assertThat(directory).isEmptyDirectory();
            }
        }
    }

    @Test
    void returnsTheWholeRecordIfItCannotCreateAFile() throws IOException {
        try (RecordBuffers.Buffer buffer =
                new RecordBuffers(directory.resolve("absent"), () -> RECORD_BYTES).openBuffer()) {
            assertThat(buffer.readRecord(new ByteArrayInputStream(record))).hasBinaryContent(record);
            assertThat(buffer.findHash()).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, RECORD_BYTES})
    void anErrorAfterTheFirstBytesIsNotTakenForTheEndOfTheRecord(int maxBytes) throws IOException {
        InputStream failsOnce = new FilterInputStream(new ByteArrayInputStream(record, 0, RECORD_BYTES / 2)) {
            private boolean hasFailed;

            @Override
            public int read(byte[] array, int offset, int length) throws IOException {
                int count = in.read(array, offset, length);
                if (count < 0 && !hasFailed) {
                    hasFailed = true;
                    throw new IOException("Input/output error");
                }
                return count;
            }
        };

        try (RecordBuffers.Buffer buffer = new RecordBuffers(directory, () -> maxBytes).openBuffer()) {
            assertThatThrownBy(() -> buffer.readRecord(failsOnce).readAllBytes())
                    .hasMessage("Input/output error");
            assertThat(buffer.findHash()).isNull();
        }
        assertThat(directory).isEmptyDirectory();
    }
}
