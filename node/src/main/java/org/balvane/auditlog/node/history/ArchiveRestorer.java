package org.balvane.auditlog.node.history;

import java.io.IOException;
import org.balvane.auditlog.archive.ArchiveRefusalException;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentImport;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a pruned segment back from the member's own archive, so that history that no node has any more can be coded. */
record ArchiveRestorer(HistoryMaintenance maintenance, int shard, Archive.Opener archives) {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveRestorer.class);

    /** The copy must form the hash chain between the ends in this node's index. Throws {@link IOException} if it is absent or does not. */
    void restoreSegment(SegmentRange range, HistoryMaintenance.Bounds bounds) throws IOException {
        String location = maintenance.readArchiveLocation(range);
        try (Archive archive = archives.openArchive(location)) {
            archive.useFile(Archive.getKey(shard, range), path -> {
                importSegment(SegmentFile.ofSealed(path, range), bounds);
                return path;
            });
        } catch (IOException | VerificationException | FormatException | ArchiveRefusalException e) {
            throw new IOException("cannot copy " + range + " back from " + location + ": " + e, e);
        }
        LOG.info("Copied {} back from {}", range, location);
    }

    private void importSegment(SegmentFile file, HistoryMaintenance.Bounds bounds)
            throws IOException, VerificationException {
        try (SegmentReader reader = SegmentReader.open(file);
                SegmentImport segment = maintenance.startImport(bounds)) {
            for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                segment.appendBlock(stored.getBlock());
                if (stored.getCertified() != null) {
                    segment.appendCheckpoint(stored.getCertified());
                }
            }
            segment.finish();
        }
    }
}
