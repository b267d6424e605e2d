package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.Pacer;

/** Moves a node's range files to its {@link FragmentStore}, and deletes the expired ones there. Not thread-safe. */
final class RangeMover {
    /** About 40 times what a shard at its peak adds. */
    private static final int BYTES_PER_SECOND = 32 << 20;

    private final RangeStore store;
    private final FragmentStore target;
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);

    /** The target has no file below this number. */
    private long deletedCount;

    private boolean hasUploaded;

    RangeMover(RangeStore store, FragmentStore target) {
        this.store = store;
        this.target = target;
    }

    /** Moves the oldest local file, which is deleted only once its copy reads back whole. Returns false if there is none. */
    boolean moveNextFile() throws IOException, InterruptedException {
        long number = store.getLayout().findFirstNumber();
        if (!store.isHeld(number) || store.getSuspects().containsKey(number)) {
            return false;
        }
        Custody custody = store.getCatalog().read(number);
        // A damaged file must not replace an intact copy.
        if (!store.scrub(custody, pacer::pace)) {
            return false;
        }
        if (!hasUploaded) {
            target.deleteAbandonedFiles(number);
            hasUploaded = true;
        }
        Path path = store.getLayout().getRangeFile(number);
        try {
            target.uploadFile(number, path);
            RangeFile copy = RangeFile.readBack(target.locateFile(number), pacer::pace);
            if (!copy.summary().equals(RangeFile.open(path).summary())) {
                throw new FormatException("it is another file");
            }
        } catch (NoSuchFileException | FormatException e) {
            throw new HistoryUnavailableException(
                    HistoryUnavailableException.Reason.UNAVAILABLE,
                    "the copy of " + path + " in " + target + " does not read back: " + e);
        }
        store.deleteLocalFile(number);
        return true;
    }

    /** Deletes the expired files of one bucket. Returns false if none can be left. */
    boolean deleteExpiredFiles() throws IOException {
        long endNumber = Math.min(store.getExpired().rangeCount(), CodedLayout.getBucketEnd(deletedCount));
        if (deletedCount >= endNumber) {
            return false;
        }
        for (long number : target.listBucket(deletedCount).headSet(endNumber)) {
            target.deleteFile(number);
        }
        target.deleteAbandonedFiles(deletedCount);
        deletedCount = endNumber;
        return true;
    }
}
