package org.balvane.auditlog.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.faults.system.Programs.runProgram;

import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskImageIT {
    @Test
    void remountReplaysTheJournalWhileAnotherMountHoldsTheFileSystem(@TempDir Path root) throws Exception {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        DiskImage disk = new DiskImage(Files.createDirectory(root.resolve("disk")));
        Path otherMount = Files.createDirectory(root.resolve("other"));
        disk.create(32);
        runProgram("mount", "--bind", disk.mountPoint(), otherMount);
        try {
            Path file = disk.mountPoint().resolve("synced");
            AtomicFiles.write(file, "before");
            disk.discardUnsyncedWrites();

            disk.remount();

            assertThat(file).hasContent("before");
            AtomicFiles.write(file, "after");
        } finally {
            runProgram("umount", "--lazy", otherMount, disk.mountPoint());
        }
    }
}
