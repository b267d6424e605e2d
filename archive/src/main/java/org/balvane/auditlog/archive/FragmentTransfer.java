package org.balvane.auditlog.archive;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.balvane.auditlog.custody.CodedDirectory;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.storage.Archive;

/** Copies the range files of a fragment store. One member's fragments prove no content, so the audit verifies them. */
public final class FragmentTransfer {
    private FragmentTransfer() {}

    /** Copies the files of {@code origin} that {@code target} lacks, or has damaged or with another length. Returns how many {@code source} has. */
    public static long copyFragments(Archive source, Archive target, Origin origin) throws IOException {
        String prefix = CodedDirectory.getStorePrefix(origin);
        String parent = prefix.substring(0, prefix.lastIndexOf('/') + 1);
        // The keys come from another machine, and must not lead out of the target.
        Pattern keyPattern = Pattern.compile(Pattern.quote(prefix) + "[0-9]+/[0-9]+/[0-9]+\\.range");
        Map<String, Long> sizesByKey = new HashMap<>();
        target.listFiles(parent).forEach(file -> sizesByKey.put(file.key(), file.size()));
        long fileCount = 0;
        for (Archive.StoredFile file : source.listFiles(parent)) {
            if (keyPattern.matcher(file.key()).matches()) {
                fileCount++;
                if (sizesByKey.getOrDefault(file.key(), -1L) != file.size()
                        || !target.useFile(file.key(), CodedDirectory::isIntactFile)) {
                    source.useFile(file.key(), path -> {
                        target.replaceFile(file.key(), path);
                        return path;
                    });
                }
            }
        }
        return fileCount;
    }
}
