package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.source.FileCursor.Origin;

/**
 * Decides which records of one file were saved under another cursor. Equal bytes never suffice: the file must start as the other did,
 * and either a rotation or a timestamp must state that the records are the same. See journal/file-record-identity.md.
 */
final class RecordInheritance {
    /** How long a possible rotation copy waits for the truncation or deletion of its original, in addition to the time for copying. */
    private static final Duration TRUNCATION_TIMEOUT = Duration.ofSeconds(10);

    private static final long MIN_COPIED_BYTES_PER_SECOND = 10 << 20;

    private final FollowedFile file;
    private final FileCursor cursor;
    private final RecordIndex index;
    private final long startNanos = System.nanoTime();
    /** The records that end by this offset are known to need saving. */
    private long decidedEnd;

    RecordInheritance(FollowedFile file, FileCursor cursor, RecordIndex index) {
        this.file = file;
        this.cursor = cursor;
        this.index = index;
    }

    /** Must precede each batch of the file. Returns false if its next records have to wait. */
    boolean tryInherit(List<FollowedFile> files) throws IOException, InterruptedException {
        FileContent content = file.openContent();
        InputRecord next =
                content.openRecords(cursor.offset, cursor.line, cursor.size).readNext();
        if (next == null || cursor.isInherited(next) || next.offset() + next.length() <= decidedEnd) {
            return true;
        }
        if (cursor.origin == Origin.UNDECIDED && !tryInheritByRenaming(content, files)) {
            return false;
        }
        if (cursor.origin == Origin.UNDECIDED && !tryInheritByTruncation(content, files)) {
            return false;
        }
        return cursor.isInherited(next) || tryInheritByTimestamp(content, files);
    }

    /** logrotate's {@code renamecopy} moves the records of a file into a copy. One deletion accounts for one copy. */
    private boolean tryInheritByRenaming(FileContent content, List<FollowedFile> files)
            throws IOException, InterruptedException {
        for (FollowedFile other : files) {
            RenamedOriginal renamed = other.hasRotationCopy() ? null : RenamedOriginal.findRename(other, cursor);
            if (renamed == null) {
                continue;
            }
            if (!renamed.isDeleted()) {
                if (!hasTimedOut() && other.mayStartLike(content)) {
                    return false;
                }
            } else if (renamed.changeMillis() >= Math.max(file.getCreatedMillis(), file.getLastWriteMillis())) {
                // The original saves all that the copy has, and does so first, because a crash would close it.
                FileContent original = other.openContent();
                if (content.readSize() != cursor.size
                        || (other.getCursor().getSavedEnd() < cursor.size
                                && (!other.isComplete() || original.readSize() != other.getCursor().size))) {
                    return false;
                }
                if (content.hasSamePrefix(original, cursor.size)) {
                    other.markRotationCopy();
                    cursor.origin = Origin.OWN;
                    inheritRecords(cursor.size, "a file that was renamed and deleted")
                            .submit();
                    return true;
                }
            }
        }
        return true;
    }

    /** logrotate's {@code copytruncate} moves the records of a file into a copy. One truncation accounts for one copy. */
    private boolean tryInheritByTruncation(FileContent content, List<FollowedFile> files)
            throws IOException, InterruptedException {
        List<FollowedFile> originals = files.stream()
                .filter(other -> mayBeRotatedFrom(cursor, other.getCursor()))
                .sorted(Comparator.comparingLong(other -> other.getCursor().timeMillis))
                .toList();
        if (!originals.isEmpty() && content.readSize() != cursor.size && !hasTimedOut()) {
            return false;
        }
        for (FollowedFile other : originals) {
            if (precedesTruncation(file, other) && inheritFromTruncated(content, other, files)) {
                return true;
            }
        }
        for (FollowedFile other : originals) {
            if (other.isListed() && !hasTimedOut() && other.mayStartLike(content)) {
                return false;
            }
        }
        return true;
    }

    /** A copy has the name of its original with a rotation number or date, and is younger. A renamed file is older than its successor. */
    private static boolean mayBeRotatedFrom(FileCursor copy, FileCursor original) {
        return original.inode != copy.inode
                && original.birthNanos <= copy.birthNanos
                && SourceDirectory.isDerivedName(copy.name, original.name);
    }

    private static boolean precedesTruncation(FollowedFile copy, FollowedFile truncated) {
        FileCursor original = truncated.getCursor();
        return original.state == FileCursor.State.REWRITTEN
                && original.timeMillis >= Math.max(copy.getCreatedMillis(), copy.getLastWriteMillis());
    }

    private boolean hasLongerCopy(FollowedFile truncated, List<FollowedFile> files) {
        return files.stream()
                .anyMatch(copy -> copy.getCursor().origin == Origin.UNDECIDED
                        && copy.getCursor().size > cursor.size
                        && mayBeRotatedFrom(copy.getCursor(), truncated.getCursor())
                        && precedesTruncation(copy, truncated));
    }

    private boolean hasTimedOut() {
        return System.nanoTime() - startNanos
                > TRUNCATION_TIMEOUT
                        .plusSeconds(cursor.size / MIN_COPIED_BYTES_PER_SECOND)
                        .toNanos();
    }

    private boolean inheritFromTruncated(FileContent content, FollowedFile truncated, List<FollowedFile> files)
            throws IOException, InterruptedException {
        FileCursor original = truncated.getCursor();
        long end = original.getSavedEnd();
        if (original.isUnread()) {
            return false;
        }
        if (!original.hasSameSamples(content)) {
            // The copy lacks what was written between the copying and the truncation.
            RecordIndex.Repetition repetition = index.findRepetition(content);
            if (repetition.prefix().end() == 0
                    || (repetition.prefix().end() < end
                            && (!repetition.isAtEnd() || hasLongerCopy(truncated, files)))) {
                return false;
            }
            end = Math.min(end, repetition.prefix().end());
        }
        cursor.unterminatedFingerprint = end == original.getSavedEnd() ? original.unterminatedFingerprint : 0;
        cursor.origin = Origin.OWN;
        SourceBatch batch = inheritRecords(end, "a file that was truncated");
        original.name = "";
        truncated.storeCursor(batch).submit();
        return true;
    }

    /** Of two files of which one is the start of the other, the shared records up to the last timestamp are saved once. */
    private boolean tryInheritByTimestamp(FileContent content, List<FollowedFile> files)
            throws IOException, InterruptedException {
        RecordIndex.Repetition repetition = index.findRepetition(content);
        boolean hasDiverged = (repetition.timestampEnd() > 0 || cursor.origin == Origin.COPY)
                && !repetition.isAtEnd()
                && files.stream().noneMatch(other -> isEndOf(other.getCursor(), repetition.prefix()));
        if (hasDiverged && cursor.origin == Origin.COPY) {
            decidedEnd = repetition.prefix().end();
            return file.tryRewind(0);
        }
        if (!hasDiverged && repetition.timestampEnd() > 0) {
            cursor.origin = cursor.origin == Origin.UNDECIDED ? Origin.COPY : cursor.origin;
            inheritRecords(repetition.timestampEnd(), "another file").submit();
        } else if (reportExcerpt(content, repetition)) {
            cursor.origin = Origin.EXCERPT;
            decidedEnd = cursor.size;
        } else if (!repetition.isAtEnd() || repetition.prefix().end() > cursor.offset) {
            if (mayBeCopied(repetition, files)) {
                submitDuplicateGap(
                        "its records up to byte " + repetition.prefix().end() + " equal saved ones");
            }
            cursor.origin = Origin.OWN;
            decidedEnd = repetition.prefix().end();
        }
        return true;
    }

    /** Returns whether records without a timestamp follow inherited ones, or are all of a file of another name that is gone. */
    private boolean mayBeCopied(RecordIndex.Repetition repetition, List<FollowedFile> files) {
        Stream<FileCursor> goneFiles = files.stream()
                .filter(other -> !other.isListed())
                .map(FollowedFile::getCursor)
                .filter(other -> other.inode != cursor.inode && !other.name.equals(cursor.name));
        return repetition.prefix().end() > cursor.offset
                && (cursor.origin == Origin.COPY
                        || (cursor.origin == Origin.UNDECIDED
                                && goneFiles.anyMatch(other -> isEndOf(other, repetition.prefix()))));
    }

    private boolean isEndOf(FileCursor other, FilePrefix prefix) {
        FilePrefix saved = other.getPrefix();
        return other.origin != Origin.COPY
                && (saved.hash() == prefix.hash()
                        || saved.addRecord(other.unterminatedFingerprint, 0).hash() == prefix.hash());
    }

    /** A file that starts with a timestamped record from elsewhere, as after {@code grep} or {@code tail}, is saved with a gap entry. */
    private boolean reportExcerpt(FileContent content, RecordIndex.Repetition repetition)
            throws IOException, InterruptedException {
        InputRecord next = repetition.next();
        if ((cursor.origin != Origin.UNDECIDED && cursor.origin != Origin.EXCERPT)
                || next == null
                || (repetition.prefix().end() > cursor.offset && repetition.timestampEnd() == 0)
                || !RecordIndex.hasTimestamp(next)
                || !index.hasRecord(next, content.computeFingerprint(next))) {
            return false;
        }
        submitDuplicateGap("line " + next.line() + " equals a saved record");
        return true;
    }

    private void submitDuplicateGap(String detail) throws InterruptedException {
        SourceBatch batch = file.createBatch();
        file.addGap(batch, Cause.POSSIBLE_DUPLICATE, detail);
        batch.submit();
    }

    private SourceBatch inheritRecords(long end, String description) {
        cursor.inheritedEnd = end;
        SourceBatch batch = file.createBatch();
        file.addGap(batch, Cause.ASSUMED_DUPLICATE, "its first " + end + " bytes were saved from " + description);
        return file.storeCursor(batch);
    }
}
