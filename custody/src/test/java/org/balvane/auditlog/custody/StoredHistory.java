package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;

/**
 * What the files of one member hold, found without its node.
 *
 * @param segmentHeights the heights in its segments. The open one counts up to the end of the log
 * @param files its intact range files, on its disk and in its store
 */
record StoredHistory(BitSet segmentHeights, List<RangeFile> files) {
    static StoredHistory read(TestShard shard, int member, long newestHeight) throws IOException, InterruptedException {
        BitSet heights = new BitSet();
        for (SegmentFile file : SegmentFiles.list(shard.getDirectory(member))) {
            SegmentRange range = file.range();
            long lastHeight = range == null ? newestHeight : range.lastHeight();
            heights.set((int) file.firstHeight(), (int) Math.max(file.firstHeight(), lastHeight + 1));
        }
        CodedLayout local = CodedLayout.of(shard.getDirectory(member));
        List<Path> paths = new ArrayList<>(List.of(local.getPendingFile()));
        for (CodedLayout layout : List.of(local, shard.getStoreLayout(member))) {
            layout.listBucket(0).forEach(number -> paths.add(layout.getRangeFile(number)));
        }
        List<RangeFile> files = new ArrayList<>();
        for (Path path : paths) {
            try {
                files.add(RangeFile.readBack(new RangeLocation.Local(path), _ -> {}));
            } catch (NoSuchFileException | FormatException _) {
                // It counts for nothing.
            }
        }
        return new StoredHistory(heights, files);
    }

    /** Returns the indexes of its fragments of a range. */
    List<Integer> listFragments(Custody custody) {
        return files.stream()
                .filter(file -> file.getCustody().equals(custody))
                .flatMap(file -> file.summary().getFragmentIndexes().stream())
                .toList();
    }
}
