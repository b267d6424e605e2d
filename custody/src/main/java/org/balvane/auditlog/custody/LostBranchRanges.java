package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.LostBranchFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves aside the range files whose certificates a disaster recovery has not kept. The restarted shard uses their numbers again, and they may
 * be the only copy of the lost entries. They keep the layout of a fragment store, so that an audit can rebuild them.
 */
record LostBranchRanges(RangeStore store) {
    private static final Logger LOG = LoggerFactory.getLogger(LostBranchRanges.class);

    /** Moves the files from {@code firstNumber} on that precede {@code keptEpoch} and that the catalog does not have. */
    void moveFiles(long firstNumber, int keptEpoch) throws IOException {
        CodedLayout layout = store.getLayout();
        Path dataDirectory = layout.directory().toAbsolutePath().resolve("..").normalize();
        for (long number : layout.listAllNumbers().tailSet(firstNumber, true)) {
            RangeFile file = findLostFile(new RangeLocation.Local(layout.getRangeFile(number)), number, keptEpoch);
            if (file != null) {
                Path target = dataDirectory.resolve(getPrefix(file)
                        + CodedLayout.getStorePrefix(file.readHeaders().parent().origin()) + store.getMember() + "/"
                        + CodedLayout.getRelativePath(number));
                store.publish(layout.getRangeFile(number), target);
                logMove(file, target.toString());
            }
        }
        FragmentStore fragmentStore = store.getFragmentStore();
        if (fragmentStore != null) {
            for (long number : fragmentStore.listAllNumbers().tailSet(firstNumber, true)) {
                RangeFile file = findLostFile(fragmentStore.locateFile(number), number, keptEpoch);
                if (file != null) {
                    fragmentStore.moveFile(number, getPrefix(file));
                    logMove(file, getPrefix(file) + " in " + fragmentStore);
                }
            }
        }
    }

    private @Nullable RangeFile findLostFile(RangeLocation location, long number, int keptEpoch) throws IOException {
        RangeFile file;
        try {
            file = RangeFile.open(location);
            file.readHeaders();
        } catch (IOException | FormatException e) {
            if (Disk.isOutage(e)) {
                throw e;
            }
            // No audit could use it.
            return null;
        }
        Custody custody = file.getCustody();
        boolean isCertified = number < store.getCatalog().getSeries().getCount()
                && store.getCatalog().read(number).equals(custody);
        return custody.epoch() < keptEpoch && !isCertified ? file : null;
    }

    private static String getPrefix(RangeFile file) {
        return LostBranchFiles.DIRECTORY_NAME + "/ranges-of-epoch-"
                + file.getCustody().epoch() + "/";
    }

    private static void logMove(RangeFile file, String target) {
        LOG.warn(
                "Moved the fragment of {}, which a disaster recovery has not kept, to {}",
                file.getCustody().range(),
                target);
    }
}
