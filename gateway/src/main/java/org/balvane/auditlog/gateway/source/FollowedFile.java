package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.jspecify.annotations.Nullable;

/** One log file and its cursor. It notices when bytes that were seen before have changed. */
final class FollowedFile {
    /** How much of a changed file one poll compares with the fingerprints. */
    private static final long VERIFIED_BYTES_PER_POLL = 256 << 10;

    private final FileSource source;
    private final SourceContext context;
    private final Path directory;
    private final FileCursor cursor;
    private final Fingerprints fingerprints;
    private final RecordSpooler spooler;
    private final UnseenWrites unseenWrites;
    /** Null while the file is not in the directory. */
    private @Nullable FileListing listing;

    private FileTime modifiedTime = FileTime.fromMillis(0);
    private long listedNanos = System.nanoTime();
    private @Nullable FileContent content;
    private boolean wasObserved;
    private long previousObservationMillis = System.currentTimeMillis();
    private long earlierObservationMillis = previousObservationMillis;
    private long observedChangeNanos;
    private long growthNanos = System.nanoTime();
    /** When the file last grew outside the directory, where its modification time is unknown. */
    private long unlistedGrowthMillis;
    /** Until a new cursor is first read to its end: since when its records may have been written. */
    private long unreadSinceMillis = Long.MAX_VALUE;
    // The comparison wraps around the file until it has covered all of it since the last change.
    private long verifiedOffset;
    private long unverifiedLength;

    FollowedFile(FileSource source, SourceContext context, Path directory, FileCursor cursor) {
        this.source = source;
        this.context = context;
        this.directory = directory;
        this.cursor = cursor;
        fingerprints = new Fingerprints(context.spool(), source.name(), cursor);
        observedChangeNanos = cursor.verifiedChangeNanos;
        spooler = new RecordSpooler(source, context, this, cursor);
        unseenWrites = new UnseenWrites(context.inodeWatcher());
    }

    FileCursor getCursor() {
        return cursor;
    }

    Fingerprints getFingerprints() {
        return fingerprints;
    }

    RecordSpooler getSpooler() {
        return spooler;
    }

    UnseenWrites getUnseenWrites() {
        return unseenWrites;
    }

    Path getPath() {
        return directory.resolve(cursor.name);
    }

    boolean isListed() {
        return listing != null;
    }

    boolean isOpen() {
        return content != null;
    }

    /** Returns whether this process has seen the file, and has spooled all that it saw. */
    boolean isComplete() {
        return wasObserved && spooler.isFinished();
    }

    Duration getQuietTime() {
        return Duration.ofNanos(System.nanoTime() - growthNanos);
    }

    /** Returns the modification time of the last listing. */
    FileTime getModifiedTime() {
        return modifiedTime;
    }

    /** Returns when the file last grew or was in the directory. */
    long getActiveNanos() {
        return growthNanos - listedNanos > 0 ? growthNanos : listedNanos;
    }

    boolean hasGrownAfter(long nanos) {
        return cursor.size > 0 && growthNanos - nanos > 0;
    }

    /**
     * Returns whether the writer of this file appears to have moved on to {@code other}: that has this file's name before its
     * rotation, or was created after this file's last write.
     */
    boolean isSupersededBy(FollowedFile other) {
        FileListing successor = other.listing;
        if (successor == null || other.equals(this) || other.cursor.size == 0) {
            return false;
        }
        return cursor.name.startsWith(successor.getName()) || successor.getCreatedMillis() >= getLastWriteMillis();
    }

    long getLastWriteMillis() {
        return Math.max(modifiedTime.toMillis(), unlistedGrowthMillis);
    }

    /** Returns whether {@code candidate}, which has this file's inode number, is this file and still belongs to the source. */
    boolean isSameFile(FileListing candidate) throws IOException {
        if (content != null) {
            return content.getIdentity().equals(candidate.identity());
        }
        if (!candidate.isSelected() && !cursor.pattern.equals(source.pattern())) {
            return false;
        }
        if (cursor.birthNanos != 0 && candidate.birthNanos() != 0) {
            return cursor.birthNanos == candidate.birthNanos();
        }
        if (candidate.isSelected()) {
            // If the inode number was reused, the file counts as rewritten.
            return true;
        }
        try (FileContent other = new FileContent(candidate, source.format())) {
            return cursor.size > 0 && hasSameSamples(other);
        }
    }

    void setListing(@Nullable FileListing newListing) {
        listing = newListing;
        if (newListing != null) {
            modifiedTime = newListing.modifiedTime();
            listedNanos = System.nanoTime();
            cursor.state = FileCursor.State.PRESENT;
            cursor.name = newListing.getName();
            cursor.pattern = source.pattern();
            cursor.birthNanos = newListing.birthNanos();
        }
    }

    /** Records that this file, whose first listing is {@code firstListing}, was written before its cursor was created. */
    void markNew(FileListing firstListing) {
        unreadSinceMillis = firstListing.getCreatedMillis();
    }

    FileContent openContent() throws IOException {
        if (content == null) {
            if (listing == null) {
                throw new NoSuchFileException(getPath().toString());
            }
            content = new FileContent(listing, source.format());
        }
        return content;
    }

    void startWatching() throws IOException {
        if (listing != null) {
            unseenWrites.startWatching(listing);
        }
    }

    void closeContent() throws IOException {
        FileContent closing = content;
        content = null;
        unseenWrites.setContent(null);
        if (closing != null) {
            closing.close();
        }
    }

    /** Takes note of growth. Returns false if bytes that were seen before, read or not, have changed. */
    boolean observeContent() throws IOException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        long changeNanos = listing == null ? observedChangeNanos : listing.changeNanos();
        boolean isChanged = changeNanos != observedChangeNanos;
        boolean isFirstObservation = !wasObserved;
        wasObserved = false;
        unseenWrites.setContent(content);
        boolean isTruncated = unseenWrites.detectTruncation(listing);
        if (content != null
                || isChanged
                || unverifiedLength > 0
                || (listing != null && listing.size() != cursor.size)) {
            FileContent current = openContent();
            long size = current.readSize();
            if (size > cursor.size) {
                if (!tryAdvance(cursor.offset, size)) {
                    return false;
                }
                growthNanos = System.nanoTime();
                if (listing == null) {
                    unlistedGrowthMillis = System.currentTimeMillis();
                }
                storeCursor(createBatch()).submit();
                isChanged = true;
            } else if (size < cursor.size || !hasSameSamples(current)) {
                return false;
            } else if (spooler.detectOverwrittenTail(current)) {
                growthNanos = System.nanoTime();
            }
            if (isChanged) {
                observedChangeNanos = changeNanos;
                unverifiedLength = cursor.offset;
            }
            if (!verifyRecords(current, isFirstObservation ? Long.MAX_VALUE : VERIFIED_BYTES_PER_POLL)) {
                return false;
            }
        }
        if (isTruncated) {
            // A truncation can take two polls to be confirmed.
            createBatch()
                    .addGap(
                            Cause.NOT_WATCHING,
                            earlierObservationMillis,
                            getPath() + ": it may have been written and truncated between two polls")
                    .submit();
        }
        earlierObservationMillis = previousObservationMillis;
        previousObservationMillis = startMillis;
        wasObserved = true;
        if (spooler.isFinished()) {
            cursor.timeMillis = startMillis;
            unreadSinceMillis = Long.MAX_VALUE;
        }
        return true;
    }

    /** Moves the cursor, unless the file has changed since its samples were taken. */
    boolean tryAdvance(long offset, long size) throws IOException {
        // In this order, a rewrite at any moment fails this comparison or the next.
        Hash sampleHash = openContent().computeSampleHash(offset, size);
        if (!hasSameSamples(openContent())) {
            return false;
        }
        cursor.offset = offset;
        cursor.size = size;
        cursor.sampleHash = sampleHash;
        return true;
    }

    /** Retires this cursor, and returns the file under a new one that inherits the records before the first changed one. */
    FollowedFile replaceRewritten() throws IOException, InterruptedException {
        FileContent current = openContent();
        FollowedFile successor = new FollowedFile(source, context, directory, new FileCursor(cursor.inode));
        successor.content = current;
        successor.unreadSinceMillis = getGapStartMillis();
        successor.cursor.name = cursor.name;
        successor.setListing(listing);
        var _ = successor.tryAdvance(0, current.readSize());
        successor.cursor.inheritedEnd =
                fingerprints.compareAll(current, successor.cursor.size).end();
        SourceBatch batch = createBatch();
        addGap(
                batch,
                Cause.FILE_REWRITTEN,
                describeProgress() + "; continuing at byte " + successor.cursor.inheritedEnd);
        successor.spooler.markRepeatsReported();
        content = null;
        unseenWrites.transferWatch(successor.unseenWrites);
        retireCursor(batch, FileCursor.State.REWRITTEN);
        successor.storeCursor(batch).submit();
        return successor;
    }

    /** Retires the cursor of a file that has left the directory. */
    void markMissing(boolean mayHaveWriter) throws IOException, InterruptedException {
        SourceBatch batch = createBatch();
        boolean wasOpen = isOpen();
        cursor.movedPath = content == null ? "" : Objects.toString(content.findCurrentPath(), "");
        closeContent();
        if (mayHaveWriter || !isComplete() || unseenWrites.mayHaveWriter(wasOpen)) {
            addGap(batch, Cause.FILE_MISSING, describeProgress());
        }
        retireCursor(batch, FileCursor.State.MISSING);
        batch.submit();
    }

    /** Appends a gap entry if this file, which is missing and closed, was written. */
    void reportLateWrite() throws InterruptedException {
        // In this order, no write can follow the last check.
        boolean isGone = unseenWrites.hasWatchEnded();
        if (unseenWrites.detectLateWrite()) {
            submitLateWriteGap();
        }
        if (isGone && !cursor.movedPath.isEmpty()) {
            cursor.movedPath = "";
            storeCursor(createBatch()).submit();
        }
    }

    /** Watches this file where an earlier process closed it, and appends a gap entry if it was written since, or is gone. */
    void watchMovedFile() throws IOException, InterruptedException {
        FileListing moved = cursor.movedPath.isEmpty()
                ? null
                : SourceDirectory.findListing(Path.of(cursor.movedPath), cursor.birthNanos != 0, Long.MIN_VALUE);
        if (moved != null && moved.identity().inode() == cursor.inode && isSameFile(moved)) {
            unseenWrites.startWatching(moved);
            if (Files.getLastModifiedTime(moved.path()).toMillis() > cursor.timeMillis) {
                submitLateWriteGap();
            }
        } else if (!cursor.movedPath.isEmpty()) {
            SourceBatch batch = createBatch();
            addGap(
                    batch,
                    Cause.FILE_MISSING,
                    "it is no longer at " + cursor.movedPath + ", so later writes cannot be noticed");
            cursor.movedPath = "";
            storeCursor(batch).submit();
        }
    }

    private void submitLateWriteGap() throws InterruptedException {
        SourceBatch batch = createBatch();
        addGap(batch, Cause.FILE_MISSING, "it was written after it had left the directory and was closed");
        retireCursor(batch, FileCursor.State.MISSING);
        batch.submit();
    }

    void deleteCursor() throws InterruptedException {
        unseenWrites.stopWatching();
        SourceBatch batch = createBatch();
        fingerprints.deleteRows(batch);
        batch.deleteCursor(encodeCursorName()).submit();
    }

    SourceBatch createBatch() {
        return new SourceBatch(context, source.name());
    }

    SourceBatch storeCursor(SourceBatch batch) {
        return batch.putCursor(encodeCursorName(), cursor.encode());
    }

    void addGap(SourceBatch batch, Cause cause, String detail) {
        batch.addGap(cause, getGapStartMillis(), getPath() + ": " + detail);
    }

    private long getGapStartMillis() {
        return Math.min(cursor.timeMillis, unreadSinceMillis);
    }

    private boolean verifyRecords(FileContent current, long maxLength) throws IOException, InterruptedException {
        for (long remainingLength = maxLength; unverifiedLength > 0 && remainingLength > 0; ) {
            Fingerprints.Match match = fingerprints.compareRange(current, cursor.size, verifiedOffset, remainingLength);
            if (match.outcome() != Fingerprints.Outcome.EQUAL) {
                return false;
            }
            boolean isAtEnd = match.end() - verifiedOffset < remainingLength;
            long length = (isAtEnd ? cursor.offset : match.end()) - verifiedOffset;
            verifiedOffset = isAtEnd ? 0 : match.end();
            unverifiedLength -= length;
            remainingLength -= length;
        }
        if (unverifiedLength <= 0 && cursor.verifiedChangeNanos != observedChangeNanos) {
            cursor.verifiedChangeNanos = observedChangeNanos;
            storeCursor(createBatch()).submit();
        }
        return true;
    }

    private boolean hasSameSamples(FileContent other) throws IOException {
        return cursor.size == 0
                || other.computeSampleHash(cursor.offset, cursor.size).equals(cursor.sampleHash);
    }

    private void retireCursor(SourceBatch batch, FileCursor.State state) {
        listing = null;
        wasObserved = false;
        cursor.state = state;
        cursor.timeMillis = System.currentTimeMillis();
        storeCursor(batch);
    }

    private String describeProgress() {
        return cursor.offset + " of the " + cursor.size + " bytes seen were read";
    }

    private Bytes encodeCursorName() {
        return CursorKind.FILE.startName(source.name()).writeI64(cursor.id).toBytes();
    }
}
