package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.ConfigurationChain;
import org.jspecify.annotations.Nullable;

/**
 * Moves the end of a log that a disaster recovery has lost into a new subdirectory of {@code lost-branches}, since it may be the only copy. What
 * remains is a lost disk with the earlier segments. The move is repeated after a crash.
 */
public final class LostBranchFiles {
    public static final String DIRECTORY_NAME = "lost-branches";

    private final Disk disk = new Disk();
    private final DataLayout layout;
    private final Path unfinished;

    public LostBranchFiles(Path dataDirectory) {
        layout = new DataLayout(dataDirectory);
        unfinished = dataDirectory.resolve(DIRECTORY_NAME).resolve("unfinished");
    }

    /** Durably orders the next {@link #finishMove}. */
    public void startMove() throws IOException {
        disk.createDirectories(unfinished);
    }

    /**
     * Carries out an ordered move. The store must be closed.
     *
     * @param derivedFiles files in the data directory that may describe the lost blocks, and that the node can fetch again
     * @return the directory of the moved files, or null if no move was ordered
     */
    public @Nullable Path finishMove(ConfigurationChain chain, int shard, List<Path> derivedFiles) throws IOException {
        if (!Disk.exists(unfinished)) {
            return null;
        }
        try (DirectoryLock _ = DirectoryLock.acquire(layout)) {
            // A node that forgets its votes must not count as intact again by an earlier order.
            disk.delete(layout.getRestartOrder());
            moveFile(layout.getVoteFile());
            for (Path file : derivedFiles) {
                moveFile(file);
            }
            for (Path file : layout.listOpenSegments().values()) {
                retainBlocks(file);
                moveFile(file);
            }
            moveSealedSegments(chain, new SegmentCatalog(disk, layout, chain.getOrigin(shard)));
            Path target = disk.prepareUnusedPath(
                    Disk.getParent(unfinished), Path.of("epoch-" + chain.findRecoveryEpoch(shard)));
            disk.publish(unfinished, target);
            return target;
        }
    }

    /** A retained segment confirms all that precede it. */
    private void moveSealedSegments(ConfigurationChain chain, SegmentCatalog catalog) throws IOException {
        for (SegmentRange last = catalog.findLastSealed();
                last != null && !isRetained(chain, catalog, last);
                last = catalog.findLastSealed()) {
            retainBlocks(layout.getSegment(last));
            // The index moves last, so that an interrupted move reaches the same verdict.
            for (Path file : List.of(
                    layout.getSegment(last),
                    layout.getPruneMarker(last),
                    layout.getPrunedHeaders(last),
                    layout.getIndex(last))) {
                moveFile(file);
            }
            catalog.delete(last);
        }
    }

    private boolean isRetained(ConfigurationChain chain, SegmentCatalog catalog, SegmentRange range) {
        try {
            return chain.isRetained(IndexFile.open(layout.getIndex(range), catalog.getOrigin(), range)
                    .end()
                    .header());
        } catch (IndexFile.DamagedIndexException _) {
            return false;
        }
    }

    /** A segment's blocks up to the recovery point may have no other copy, so history repair must still find them. */
    private void retainBlocks(Path segment) throws IOException {
        if (Disk.exists(segment)) {
            disk.linkInto(layout.getRetainedDirectory(), segment);
        }
    }

    private void moveFile(Path file) throws IOException {
        if (Disk.exists(file)) {
            Path target = unfinished.resolve(layout.directory().relativize(file));
            disk.createDirectories(Disk.getParent(target));
            disk.publish(file, target);
            disk.syncDirectory(Disk.getParent(file));
        }
    }
}
