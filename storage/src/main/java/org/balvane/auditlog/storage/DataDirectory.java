package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Origin;

/** Operator actions on a data directory from another process. They are safe while its node runs. */
public final class DataDirectory {
    private final Disk disk = new Disk();
    private final DataLayout layout;
    private final Origin origin;

    private DataDirectory(DataLayout layout, Origin origin) {
        this.layout = layout;
        this.origin = origin;
    }

    public static DataDirectory open(Path directory) throws IOException {
        DataLayout layout = new DataLayout(directory);
        VoteSlot slot = VoteFile.read(layout.getVoteFile()).newest();
        if (slot == null) {
            throw new FileSystemException(
                    directory.toString(), null, "not a data directory: it has no valid vote file");
        }
        return new DataDirectory(layout, slot.origin());
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Asks the node to seal its open segment. */
    public void requestSeal() throws IOException {
        Files.write(layout.getSealRequestFile(), new byte[0]);
    }

    /**
     * Deletes a sealed segment and keeps its index, from which proofs are built. The caller has verified a copy.
     *
     * @param archiveLocation recorded for the operator
     */
    public void prune(SegmentRange range, String archiveLocation) throws IOException {
        if (!IndexFile.isIntact(layout.getIndex(range), origin, range)) {
            throw new IOException("the index of " + range + " is damaged; retry once the node has rebuilt it");
        }
        Path marker = layout.getPruneMarker(range);
        try (FileChannel channel = disk.open(
                marker, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            disk.write(
                    channel,
                    Bytes.fromUtf8("auditlog-pruned-v1 " + archiveLocation + "\n")
                            .asByteBuffer(),
                    0);
            disk.sync(channel);
        }
        disk.syncDirectory(Disk.getParent(marker));
        disk.delete(layout.getSegment(range));
    }
}
