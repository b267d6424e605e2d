package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/** What the operator puts into a stopped node's data directory to restart its shard after a disaster. */
public final class RestartFiles {
    private final DataLayout layout;

    public RestartFiles(Path dataDirectory) {
        layout = new DataLayout(dataDirectory);
    }

    /** Throws if a node runs on the directory. */
    public void writeOrder(SignedConfiguration order) throws IOException {
        try (DirectoryLock _ = DirectoryLock.acquireForOperator(layout)) {
            AtomicFiles.write(layout.getRestartOrder(), order.encode().toBase64());
        }
    }

    public @Nullable SignedConfiguration readOrder() throws IOException {
        Path file = layout.getRestartOrder();
        return Disk.exists(file)
                ? Decoder.decode(Bytes.fromBase64(Files.readString(file)), SignedConfiguration::readFrom)
                : null;
    }

    public void deleteOrder() throws IOException {
        new Disk().delete(layout.getRestartOrder());
    }

    /** Fills an empty directory with the sealed {@code segments} of one shard. The node continues in the one that reaches furthest. */
    public void importSegments(List<SegmentFile> segments) throws IOException {
        try (DirectoryLock _ = DirectoryLock.acquireForOperator(layout)) {
            if (!layout.listOpenSegments().isEmpty() || Disk.exists(layout.getVoteFile())) {
                throw new FileSystemException(layout.directory().toString(), null, "holds a log; move it away first");
            }
            SegmentFile last = segments.stream()
                    .max(Comparator.comparingLong(file -> getRange(file).lastHeight()))
                    .orElseThrow();
            for (SegmentFile segment : segments) {
                if (segment.firstHeight() < last.firstHeight()) {
                    copyFile(segment.path(), layout.getSegment(getRange(segment)));
                }
            }
            copyFile(last.path(), layout.getOpenSegment(last.firstHeight() - 1));
        }
    }

    private void copyFile(Path source, Path target) throws IOException {
        Disk disk = new Disk();
        Path temporary = layout.getTemporaryDirectory().resolve("import");
        Files.copy(source, temporary, StandardCopyOption.REPLACE_EXISTING);
        Files.setPosixFilePermissions(temporary, Files.getPosixFilePermissions(layout.getLockFile()));
        AtomicFiles.copyOwner(layout.directory(), temporary);
        try (FileChannel channel = disk.open(temporary, StandardOpenOption.WRITE)) {
            disk.sync(channel);
        }
        AtomicFiles.createSharedDirectories(Disk.getParent(target));
        disk.publish(temporary, target);
    }

    private static SegmentRange getRange(SegmentFile file) {
        return Objects.requireNonNull(file.range());
    }
}
