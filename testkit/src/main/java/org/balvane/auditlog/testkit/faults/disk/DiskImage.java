package org.balvane.auditlog.testkit.faults.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.balvane.auditlog.testkit.faults.system.Programs.runProgram;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.testkit.faults.system.Libc;

/** An ext4 image mounted on a node's data directory, so that the node has a disk of its own to fill or to lose power. */
public record DiskImage(Path mountPoint) {
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
    private static final int MAX_UNMOUNT_COUNT = 20;

    /** Moves the directory's content into a new sparse image, and mounts that. */
    public void create(int mebibytes) throws IOException {
        runProgram("mkfs.ext4", "-q", "-m0", "-b4096", "-d", mountPoint, getImageFile(), mebibytes + "M");
        ClusterGenerator.deleteTree(mountPoint);
        Files.createDirectory(mountPoint);
        mount();
        Files.delete(mountPoint.resolve("lost+found"));
    }

    /** Discards every write that has not reached the device. The node must have exited. */
    public void discardUnsyncedWrites() throws IOException {
        int descriptor = Libc.open(mountPoint, Libc.O_RDONLY);
        try (Arena arena = Arena.ofConfined()) {
            Libc.ioctl(
                    descriptor,
                    EXT4_IOC_SHUTDOWN,
                    arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH).address());
        } finally {
            Libc.close(descriptor);
        }
    }

    /** Replays the file system's journal, as a boot does. */
    public void remount() throws IOException, InterruptedException {
        unmount();
        // A mount namespace that another process created meanwhile keeps the file system, and mount would reuse it.
        if (!runProgram("losetup", "--associated", getImageFile()).isBlank()) {
            Path copy = mountPoint.resolveSibling("disk-copy.img");
            runProgram("cp", "--sparse=always", getImageFile(), copy);
            Files.move(copy, getImageFile(), StandardCopyOption.REPLACE_EXISTING);
        }
        mount();
    }

    /** Replaces the image by an ordinary directory, which outlasts the private mount namespace. */
    public void convertToDirectory() throws IOException, InterruptedException {
        Path copy = mountPoint.resolveSibling("disk-content");
        runProgram("cp", "-a", mountPoint, copy);
        unmount();
        Files.delete(getImageFile());
        Files.move(copy, mountPoint, StandardCopyOption.REPLACE_EXISTING);
    }

    /** Takes all free space. */
    public void fill() throws IOException {
        try (OutputStream filler =
                Files.newOutputStream(getFillerFile(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            byte[] block = new byte[4096];
            while (true) {
                filler.write(block);
            }
        } catch (IOException e) {
            if (!String.valueOf(e.getMessage()).contains("No space left")) {
                throw e;
            }
        }
    }

    public void free() throws IOException {
        Files.delete(getFillerFile());
    }

    /** A child that another thread has just forked keeps the mount busy, until it closes its inherited descriptors. */
    private void unmount() throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                runProgram("umount", mountPoint);
                return;
            } catch (IOException e) {
                if (attempt == MAX_UNMOUNT_COUNT) {
                    throw e;
                }
                Thread.sleep(Duration.ofMillis(500));
            }
        }
    }

    private void mount() throws IOException {
        runProgram("mount", "-o", "loop,noinit_itable", getImageFile(), mountPoint);
    }

    private Path getImageFile() {
        return mountPoint.resolveSibling("disk.img");
    }

    private Path getFillerFile() {
        return mountPoint.resolve("filler");
    }
}
