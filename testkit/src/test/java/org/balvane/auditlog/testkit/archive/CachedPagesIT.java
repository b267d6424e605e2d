package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A segment changes on the device while the page cache holds its intact content. */
final class CachedPagesIT extends OfflineTestBase {
    private DiskImage disk;

    @BeforeEach
    void mountDisk() throws IOException {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        DiskImage image = new DiskImage(Files.createDirectory(root.resolve("disk")));
        image.create(32);
        disk = image;
        archive = disk.mountPoint();
        appendBlocks(chain, 12);
    }

    @AfterEach
    void unmountDisk() throws Exception {
        if (disk != null) {
            disk.convertToDirectory();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"archive", "prune --before-index 1000"})
    void anArchivedCopyIsReadFromTheDevice(String command) throws Exception {
        Path data = writeLog("data", chain);
        runOnArchive("archive", data).expectExitCode(0);
        damageOnDevice(findSegment(archive, 0));

        runOnArchive(command, data).expectExitCode(1);
        assertThat(SegmentFiles.listPruned(data)).isEmpty();
    }

    @Test
    void theScrubberReadsFromTheDevice() throws Exception {
        Path data = writeLog("disk/data", chain);
        SegmentFile segment = SegmentFiles.list(data).getFirst();
        try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            damageOnDevice(segment.path());

            assertThatThrownBy(() -> store.getMaintenance().scrub(segment.range(), _ -> {}))
                    .hasMessageContaining("is damaged");
        }
    }

    /** Reads {@code file} into the page cache, and changes a byte of its second page in the image. */
    private void damageOnDevice(Path file) throws IOException {
        Path imageFile = root.resolve("disk.img");
        String page = Files.readString(file, StandardCharsets.ISO_8859_1).substring(4096, 8192);
        int offset = Files.readString(imageFile, StandardCharsets.ISO_8859_1).indexOf(page);
        try (RandomAccessFile image = new RandomAccessFile(imageFile.toFile(), "rw")) {
            image.seek(offset);
            image.write(page.charAt(0) ^ 1);
        }
    }
}
