package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.jspecify.annotations.Nullable;

/** One log file and its cursor. It notices when bytes that were seen before have changed. */
final class FollowedFile {
    /** How much of a changed file one poll compares with the hash of its records. */
    private static final long VERIFIED_BYTES_PER_POLL = 256 << 10;

    private final FileSource source;
    private final SourceContext context;
    private final Path directory;
    private final FileCursor cursor;
    private final RecordIndex index;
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
    /** The running comparison with the hash of the records, and the change time at its start. */
    private @Nullable PrefixVerifier verifier;

    private long verifierChangeNanos;
    private boolean needsVerification;
    /** Whether a copy has inherited the records of this file after its deletion. See {@link RenamedOriginal}. */
    private boolean hasRotationCopy;

    FollowedFile(FileSource source, SourceContext context, Path directory, FileCursor cursor) {
        this.source = source;
        this.context = context;
        this.directory = directory;
        this.cursor = cursor;
        index = new RecordIndex(context.spool(), source.name(), cursor);
        observedChangeNanos = cursor.verifiedChangeNanos;
        if (cursor.state == FileCursor.State.PRESENT && cursor.getSavedEnd() < cursor.size) {
            // A stored cursor does not show whether it was ever read to its end. An unknown creation time is 0.
            unreadSinceMillis = TimeUnit.NANOSECONDS.toMillis(cursor.birthNanos);
        }
        spooler = new RecordSpooler(source, context, this, cursor, index);
        unseenWrites = new UnseenWrites(context.inodeWatcher());
    }

    FileCursor getCursor() {
        return cursor;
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

    boolean hasRotationCopy() {
        return hasRotationCopy;
    }

    void markRotationCopy() {
        hasRotationCopy = true;
    }

    Duration getQuietTime() {
        return Duration.ofNanos(System.nanoTime() - growthNanos);
    }

    /** Returns the modification time of the last listing. */
    FileTime getModifiedTime() {
        return modifiedTime;
    }

    long getCreatedMillis() {
        return cursor.birthNanos == 0 ? modifiedTime.toMillis() : TimeUnit.NANOSECONDS.toMillis(cursor.birthNanos);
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
        return cursor.name.startsWith(successor.getName()) || other.getCreatedMillis() >= getLastWriteMillis();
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
            return cursor.size > 0 && cursor.hasSameSamples(other);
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

    /** Records that this file was written before its cursor was created. */
    void markNew() {
        unreadSinceMillis = getCreatedMillis();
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

    /** Takes note of growth. Returns false if bytes that were read have changed. */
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
                || verifier != null
                || needsVerification
                || cursor.origin == FileCursor.Origin.UNHASHED
                || (listing != null && listing.size() != cursor.size)) {
            long previousSize = cursor.size;
            if (unseenWrites.hasLostReadBytes() || !observeSize(openContent())) {
                return false;
            }
            if (cursor.origin == FileCursor.Origin.UNHASHED && !tryRewind(cursor.getSavedEnd())) {
                return false;
            }
            observedChangeNanos = changeNanos;
            needsVerification |= isChanged || cursor.size != previousSize;
            if (!verifyRecords(isFirstObservation ? Long.MAX_VALUE : VERIFIED_BYTES_PER_POLL)) {
                return false;
            }
            unseenWrites.setReadEnd(cursor.getSavedEnd());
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

    /** Returns false if the samples of the file have changed, unless the records that were read are intact. */
    private boolean observeSize(FileContent current) throws IOException, InterruptedException {
        long size = current.readSize();
        if (size == cursor.size && cursor.hasSameSamples(current)) {
            if (spooler.detectOverwrittenTail(current)) {
                growthNanos = System.nanoTime();
            }
            return true;
        }
        SourceBatch batch = createBatch();
        if (size <= cursor.size || !tryAdvance(cursor.getPrefix(), size)) {
            Hash sampleHash = current.computeSampleHash(cursor.offset, size);
            // The hash must cover all saved records, and at least one.
            if (cursor.offset < Math.max(1, cursor.inheritedEnd)
                    || !new PrefixVerifier(cursor.getPrefix()).verifyNext(current, Long.MAX_VALUE)) {
                return false;
            }
            addGap(batch, Cause.FILE_REWRITTEN, describeProgress() + "; only the others have changed");
            cursor.size = size;
            cursor.sampleHash = sampleHash;
            spooler.resetScan();
        }
        growthNanos = System.nanoTime();
        if (listing == null) {
            unlistedGrowthMillis = System.currentTimeMillis();
        }
        storeCursor(batch).submit();
        return true;
    }

    /** Moves the cursor to the end of {@code prefix}, unless the file has changed since its samples were taken. */
    boolean tryAdvance(FilePrefix prefix, long size) throws IOException {
        // In this order, a rewrite at any moment fails this comparison or the next.
        Hash sampleHash = openContent().computeSampleHash(prefix.end(), size);
        if (!cursor.hasSameSamples(openContent()) || unseenWrites.hasLostReadBytes()) {
            return false;
        }
        cursor.offset = prefix.end();
        cursor.prefixHash = prefix.hash();
        cursor.size = size;
        cursor.sampleHash = sampleHash;
        unseenWrites.setReadEnd(cursor.getSavedEnd());
        return true;
    }

    /** Reads the file from its start again, and saves the records after {@code inheritedEnd}, unless the file has changed. */
    boolean tryRewind(long inheritedEnd) throws IOException, InterruptedException {
        if (!tryAdvance(FilePrefix.EMPTY, cursor.size)) {
            return false;
        }
        cursor.line = 1;
        cursor.inheritedEnd = inheritedEnd;
        cursor.origin = FileCursor.Origin.OWN;
        spooler.resetScan();
        storeCursor(createBatch()).submit();
        return true;
    }

    /** Returns whether this file starts with the same bytes as {@code other}, or has changed since it was observed. */
    boolean mayStartLike(FileContent other) throws IOException {
        Bytes start = openContent().readRange(0, FileContent.SAMPLE_LENGTH);
        Bytes otherStart = other.readRange(0, FileContent.SAMPLE_LENGTH);
        return (start.length() > 0 && (start.startsWith(otherStart) || otherStart.startsWith(start)))
                || unseenWrites.hasLostReadBytes()
                || !cursor.hasSameSamples(openContent());
    }

    /**
     * Retires this cursor, and returns the file under a new one. Equal bytes may have been written again, so that inherits the unchanged
     * records only up to the last one with a timestamp.
     */
    FollowedFile replaceRewritten() throws IOException, InterruptedException {
        FileContent current = openContent();
        FollowedFile successor = new FollowedFile(source, context, directory, new FileCursor(cursor.inode));
        successor.content = current;
        successor.unreadSinceMillis = getGapStartMillis();
        successor.cursor.name = cursor.name;
        successor.setListing(listing);
        var _ = successor.tryAdvance(FilePrefix.EMPTY, current.readSize());
        context.spool().flush();
        successor.cursor.inheritedEnd = successor.index.findRepetition(current).timestampEnd();
        if (successor.cursor.inheritedEnd > 0) {
            successor.cursor.origin = FileCursor.Origin.OWN;
        }
        SourceBatch batch = createBatch();
        addGap(
                batch,
                Cause.FILE_REWRITTEN,
                describeProgress() + "; continuing at byte " + successor.cursor.inheritedEnd);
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
        createBatch().deleteCursor(encodeCursorName()).submit();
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

    long getGapStartMillis() {
        return Math.min(cursor.timeMillis, unreadSinceMillis);
    }

    private boolean verifyRecords(long maxLength) throws IOException, InterruptedException {
        if (verifier == null && needsVerification) {
            verifier = new PrefixVerifier(cursor.getPrefix());
            verifierChangeNanos = observedChangeNanos;
            needsVerification = false;
        }
        if (verifier == null) {
            return true;
        }
        if (!verifier.verifyNext(openContent(), maxLength)) {
            return false;
        }
        if (verifier.isFinished()) {
            verifier = null;
            cursor.verifiedChangeNanos = verifierChangeNanos;
            storeCursor(createBatch()).submit();
        }
        return true;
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
