package org.balvane.auditlog.gateway.source;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.jspecify.annotations.Nullable;

/** Compares consecutive scans of one directory, and appends a gap entry for an interval that may have hidden records. */
final class ScanHistory {
    private static final Duration MAX_SCAN_INTERVAL = Duration.ofSeconds(2);

    private final SourceContext context;
    private final String source;
    private SourceDirectory.@Nullable Scan previous;
    private long previousStallCount;
    /** The start of the scan before {@link #previous}. A file that is moved away during a scan is reported only by the next. */
    private long earlierStartMillis;

    ScanHistory(SourceContext context, String source) {
        this.context = context;
        this.source = source;
    }

    /** {@code hasGapEntry} is true if a gap entry already covers the period before {@code scan}. */
    void recordScan(SourceDirectory.Scan scan, boolean hasGapEntry, boolean hasMissedFile) throws InterruptedException {
        long stallCount = context.inodeWatcher().countStalls();
        boolean wasPaused = stallCount != previousStallCount;
        previousStallCount = stallCount;
        if (previous != null && !hasGapEntry && (hasMissedFile || mayHideRecords(previous, scan, wasPaused))) {
            new SourceBatch(context, source)
                    .addGap(
                            Cause.NOT_WATCHING,
                            hasMissedFile ? earlierStartMillis : previous.startMillis(),
                            "an interval between scans in which files may have been deleted or truncated")
                    .submit();
        }
        earlierStartMillis = (previous == null ? scan : previous).startMillis();
        previous = scan;
    }

    /** Content shows neither a file that was created and deleted, nor a truncation to the size of {@code before}. */
    private static boolean mayHideRecords(SourceDirectory.Scan before, SourceDirectory.Scan after, boolean wasPaused) {
        Map<FileListing.Identity, FileListing> earlierListings =
                before.files().stream().collect(Collectors.toMap(FileListing::identity, listing -> listing));
        boolean isStall = System.currentTimeMillis() - before.startMillis() > MAX_SCAN_INTERVAL.toMillis();
        return (isStall && !before.modifiedTime().equals(after.modifiedTime()))
                || after.files().stream().anyMatch(listing -> {
                    FileListing earlier = earlierListings.get(listing.identity());
                    if (earlier == null) {
                        return isStall || (listing.isSelected() && hasUnsampledWrites(listing, before, wasPaused));
                    }
                    return isStall
                            ? earlier.changeNanos() != listing.changeNanos()
                                    && (earlier.size() == 0 || earlier.size() == listing.size())
                            : earlier.size() == 0
                                    && listing.size() == 0
                                    && listing.modifiedTime().compareTo(earlier.modifiedTime()) > 0;
                });
    }

    /** A new file has no size samples. Returns whether it was written after {@code before} in a pause, or for longer than samples may be apart. */
    private static boolean hasUnsampledWrites(FileListing listing, SourceDirectory.Scan before, boolean wasPaused) {
        long birthMillis = TimeUnit.NANOSECONDS.toMillis(listing.birthNanos());
        long writeMillis = listing.modifiedTime().toMillis();
        return wasPaused
                ? writeMillis >= before.startMillis()
                : birthMillis >= before.startMillis()
                        && writeMillis - birthMillis > InodeWatcher.MAX_READ_INTERVAL.toMillis();
    }
}
