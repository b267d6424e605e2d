package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectWriteCheckTest {
    /** Refuses a direct write that is not a multiple of {@code blockBytes}, as the JDK does. */
    private static Disk createDisk(int blockBytes) {
        return new CachedDisk() {
            @Override
            public void write(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
                if (buffer.remaining() % blockBytes != 0) {
                    throw new IOException("unaligned write");
                }
                super.write(channel, buffer, offset);
            }
        };
    }

    @Test
    void namesABlockSizeAboveOnePage(@TempDir Path directory) throws IOException {
        DirectWriteCheck.checkDirectory(directory, 4096, createDisk(4096));

        assertThatThrownBy(() -> DirectWriteCheck.checkDirectory(directory, 16384, createDisk(16384)))
                .hasMessageContaining("block size is 16384 bytes; direct writes need at most 4096");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void namesAnyOtherFailureOfTheWrite(@TempDir Path directory) {
        assertThatThrownBy(() -> DirectWriteCheck.checkDirectory(directory, 4096, createDisk(16384)))
                .hasMessageContaining("a write with O_DIRECT failed: unaligned write");
    }
}
