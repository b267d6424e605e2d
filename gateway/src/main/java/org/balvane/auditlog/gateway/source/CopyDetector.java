package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.jspecify.annotations.Nullable;

/** Finds out whether the records of a new file were already saved from another file. See journal/source-losses.md. */
final class CopyDetector {
    /** Whether another file has saved the bytes of a record without a newline. A later constant takes precedence. */
    enum TailState {
        NEW,
        POSSIBLY_SAVED,
        /** Another file continues the record, and has not been read that far. */
        PENDING,
        /** The file's replacement has saved it, but shares too little with the file to have inherited from it. */
        ASSUMED_SAVED,
        SAVED
    }

    // Files that share less than this, such as one header line, may be equal by coincidence.
    private static final int MIN_RECORD_COUNT = 2;
    private static final int MIN_LENGTH = 64;
    /** How long a file that has only saved records must not grow, because it may still be being copied, or may yet differ. */
    private static final Duration QUIET_TIME = Duration.ofSeconds(3);
    /** A comparison is repeated no sooner than after this multiple of its duration. */
    private static final int BACKOFF_FACTOR = 10;

    private static final long DIFFERENT_CONTENT = -1;

    /** {@code shift} is the number of bytes that {@code original} has before the first shared record. */
    private record Candidate(FollowedFile original, long shift, Fingerprints.Match match) {}

    private final int minRecordCount;
    private final Map<FollowedFile, Long> retryNanosByFile = new WeakHashMap<>();
    /** The files that have a record to save, and from then on inherit only in {@link #inheritGrowth}. */
    private final Set<FollowedFile> divergedFiles = Collections.newSetFromMap(new WeakHashMap<>());
    /** By the id of another cursor: the offset up to which both have the same records, or {@link #DIFFERENT_CONTENT}. */
    private final Map<FollowedFile, Map<Long, Long>> equalEndsByFile = new WeakHashMap<>();
    /** By the id of a cursor from which the file has inherited: {@link Candidate#shift}. */
    private final Map<FollowedFile, Map<Long, Long>> shiftsByFile = new WeakHashMap<>();

    CopyDetector(LogFormat format) {
        // A file of JSON records has no header line.
        minRecordCount = format == LogFormat.JSONLOG ? 1 : MIN_RECORD_COUNT;
    }

    /**
     * Lets {@code file} inherit the records that it shares with one of {@code others}, also as it grows. Returns false if
     * that cannot be decided yet.
     */
    boolean tryInherit(FollowedFile file, List<FollowedFile> others) throws IOException, InterruptedException {
        FileCursor cursor = file.getCursor();
        if (cursor.size <= cursor.inheritedEnd) {
            return true;
        }
        if (hasDiverged(file)) {
            divergedFiles.add(file);
            inheritGrowth(file, others);
            return true;
        }
        long startNanos = System.nanoTime();
        if (startNanos - retryNanosByFile.getOrDefault(file, startNanos) < 0) {
            return false;
        }
        FileContent content = file.openContent();
        List<Long> head = readHeadFingerprints(content, cursor.size);
        if (head.isEmpty()) {
            return true;
        }
        List<Candidate> candidates = findCandidates(file, head, others);
        // An earlier release may have stored other boundaries for a torn CSV record among the first ones.
        List<Long> unjoinedHead = readHeadFingerprints(content, content.openUnjoinedRecords(0, 1, cursor.size));
        for (int i = 0; i < Math.min(head.size(), unjoinedHead.size()); i++) {
            if (!head.get(i).equals(unjoinedHead.get(i))) {
                candidates.addAll(findCandidates(file, unjoinedHead.subList(0, i + 1), others));
                break;
            }
        }
        FollowedFile possibleOriginal = compareWithPredecessor(file, head, others, candidates);
        retryNanosByFile.put(file, startNanos + BACKOFF_FACTOR * (System.nanoTime() - startNanos));
        if (candidates.stream().anyMatch(candidate -> isUndecided(file, candidate))) {
            return false;
        }
        candidates.removeIf(candidate -> candidate.match().end() <= cursor.inheritedEnd);
        Candidate best = candidates.stream()
                .filter(candidate -> isConclusive(candidate, cursor))
                .max(Comparator.comparingLong(
                                (Candidate candidate) -> candidate.match().end())
                        .thenComparingLong(candidate -> candidate.original().getCursor().size))
                .orElse(null);
        if (!candidates.isEmpty()) {
            possibleOriginal = candidates.getFirst().original();
        }
        if (best != null) {
            inheritRecords(file, best);
            shiftsByFile
                    .computeIfAbsent(file, _ -> new HashMap<>())
                    .put(best.original().getCursor().id, best.shift());
        } else if (possibleOriginal != null && cursor.inheritedEnd == 0) {
            SourceBatch batch = file.createBatch();
            file.addGap(batch, Cause.POSSIBLE_DUPLICATE, "it starts with records of " + possibleOriginal.getPath());
            file.getSpooler().markRepeatsReported();
            batch.submit();
        }
        if (content.openRecords(cursor.inheritedEnd, 1, cursor.size).readTerminated() != null) {
            divergedFiles.add(file);
        }
        return true;
    }

    /**
     * Lets {@code file}, which has own records, inherit those that another file with the same content had first. Of a growing file
     * and its growing copy, either can be ahead in any poll.
     */
    private void inheritGrowth(FollowedFile file, List<FollowedFile> others) throws IOException, InterruptedException {
        FileCursor cursor = file.getCursor();
        List<Long> head = cursor.headFingerprints.size() == FileCursor.MAX_HEAD_RECORD_COUNT
                ? cursor.headFingerprints
                : readHeadFingerprints(file.openContent(), cursor.size);
        for (FollowedFile other : others) {
            FileCursor original = other.getCursor();
            long savedEnd = Math.max(cursor.offset, cursor.inheritedEnd);
            boolean hasInherited = cursor.inheritedEnd > 0 || original.inheritedEnd > 0;
            if (original.offset < savedEnd
                    || (original.offset == savedEnd && original.unterminatedFingerprint == 0)
                    || original.inode == cursor.inode
                    || (original.state != FileCursor.State.PRESENT && !hasInherited)
                    || countShared(head, original)
                            < Math.max(minRecordCount, Math.min(head.size(), original.headFingerprints.size()))) {
                continue;
            }
            Map<Long, Long> equalEnds = equalEndsByFile.computeIfAbsent(file, _ -> new HashMap<>());
            long equalEnd = equalEnds.getOrDefault(original.id, 0L);
            if (equalEnd == DIFFERENT_CONTENT) {
                continue;
            }
            Fingerprints.Match match = other.getFingerprints().compareFrom(file.openContent(), cursor.size, equalEnd);
            boolean isDifferent = match.outcome() == Fingerprints.Outcome.DIFFERENT;
            equalEnds.put(original.id, isDifferent ? DIFFERENT_CONTENT : match.end());
            boolean hasSavedTail =
                    match.outcome() == Fingerprints.Outcome.EQUAL && original.unterminatedFingerprint != 0;
            if (!isDifferent && match.end() >= MIN_LENGTH && (match.end() > savedEnd || hasSavedTail)) {
                inheritRecords(file, new Candidate(other, 0, match));
            }
        }
    }

    /** A copy that was made while its original grew, or was interrupted, ends inside a record of that original or of a later copy. */
    TailState classifyTail(FollowedFile file, InputRecord tail, List<FollowedFile> others) throws IOException {
        long fingerprint = file.openContent().computeFingerprint(tail);
        TailState state = TailState.NEW;
        for (FollowedFile other : others) {
            if (!other.equals(file)) {
                state = Collections.max(List.of(state, compareTail(file, tail, fingerprint, other)));
            }
        }
        return state;
    }

    private TailState compareTail(FollowedFile file, InputRecord tail, long fingerprint, FollowedFile other)
            throws IOException {
        FileCursor cursor = file.getCursor();
        FileCursor original = other.getCursor();
        long shift = getShift(file, other) - getShift(other, file);
        boolean isOvertaken = original.offset > tail.offset() + shift;
        if (!isOvertaken
                && other.isOpen()
                && !other.getSpooler().isFinished()
                && continuesTail(other, shift, file, tail)) {
            return TailState.PENDING;
        }
        if (shift == 0 && countShared(cursor.headFingerprints, original) < cursor.headFingerprints.size()) {
            return TailState.NEW;
        }
        long inheritedEnd = Math.max(cursor.inheritedEnd, original.inheritedEnd - shift);
        boolean isCopy = inheritedEnd > 0
                && !cursor.headFingerprints.isEmpty()
                && file.openContent()
                                .openRecords(/* offset= */ inheritedEnd, 1, /* end= */ tail.offset())
                                .readTerminated()
                        == null;
        boolean isReplaced = hadSameName(/* other= */ file, /* file= */ other);
        boolean mayBeCopy = isCopy || isReplaced || (isOvertaken && !cursor.hasOwnRecords());
        boolean isContinued = mayBeCopy
                && (other.isOpen() || (isCopy && other.isListed()))
                && (isOvertaken || other.getSpooler().isFinished())
                && continuesTail(other, shift, file, tail);
        boolean isEqual = isContinued
                || original.unterminatedFingerprint == fingerprint + shift
                || original.headFingerprints.contains(fingerprint + shift);
        if (isEqual && isCopy) {
            return TailState.SAVED;
        }
        if (isContinued && isReplaced) {
            return TailState.ASSUMED_SAVED;
        }
        return isEqual || (isOvertaken && isCopy) ? TailState.POSSIBLY_SAVED : TailState.NEW;
    }

    /** Returns whether {@code other} has {@code tail}, the bytes just before it, and more, all {@code shift} bytes later. */
    private static boolean continuesTail(FollowedFile other, long shift, FollowedFile file, InputRecord tail)
            throws IOException {
        long start = Math.max(Math.max(0, -shift), tail.offset() - FileContent.SAMPLE_LENGTH);
        long end = tail.offset() + tail.length();
        return tail.data() != null
                && start <= tail.offset()
                && other.getCursor().size > end + shift
                && other.openContent()
                        .readRange(start + shift, end + shift)
                        .equals(file.openContent().readRange(start, end));
    }

    private long getShift(FollowedFile copy, FollowedFile original) {
        return shiftsByFile.getOrDefault(copy, Map.of()).getOrDefault(original.getCursor().id, 0L);
    }

    private static void inheritRecords(FollowedFile file, Candidate candidate) throws InterruptedException {
        Fingerprints.Match match = candidate.match();
        long unterminatedFingerprint = candidate.original().getCursor().unterminatedFingerprint;
        file.getCursor().inheritedEnd = match.end();
        file.getCursor().unterminatedFingerprint = match.outcome() == Fingerprints.Outcome.EQUAL
                        && unterminatedFingerprint != 0
                ? unterminatedFingerprint - candidate.shift()
                : 0;
        SourceBatch batch = file.createBatch();
        file.addGap(
                batch,
                match.outcome() == Fingerprints.Outcome.DIFFERENT ? Cause.FILE_REWRITTEN : Cause.ASSUMED_DUPLICATE,
                "its first " + match.recordCount() + " records were saved from "
                        + candidate.original().getPath());
        if (match.outcome() == Fingerprints.Outcome.DIFFERENT) {
            file.getSpooler().markRepeatsReported();
        }
        file.storeCursor(batch).submit();
    }

    private static List<Candidate> findCandidates(FollowedFile file, List<Long> head, List<FollowedFile> others)
            throws IOException {
        FileCursor cursor = file.getCursor();
        List<Candidate> candidates = new ArrayList<>();
        for (FollowedFile other : others) {
            FileCursor original = other.getCursor();
            boolean isReplaced = hadSameName(other, file) && original.state != FileCursor.State.REWRITTEN;
            int sharedCount = countShared(head, original);
            if (original.id == cursor.id
                    || sharedCount == 0
                    || (!isReplaced && sharedCount < Math.min(head.size(), original.headFingerprints.size()))) {
                continue;
            }
            Fingerprints.Match match = other.getFingerprints().compareAll(file.openContent(), cursor.size);
            boolean isCandidate = match.outcome() == Fingerprints.Outcome.DIFFERENT
                    ? isReplaced && match.recordCount() >= MIN_RECORD_COUNT
                    : match.recordCount() >= MIN_RECORD_COUNT || !startsWithHeaderLine(head, others);
            if (isCandidate) {
                candidates.add(new Candidate(other, 0, match));
            }
        }
        return candidates;
    }

    /**
     * Looks for {@code head} at any offset of the file that last had the name of {@code file}. Adds a candidate if only a
     * prefix was removed. Returns that file if it has most of {@code head} at other positions, as after an edit, or else null.
     */
    private static @Nullable FollowedFile compareWithPredecessor(
            FollowedFile file, List<Long> head, List<FollowedFile> others, List<Candidate> candidates)
            throws IOException {
        FollowedFile predecessor = others.stream()
                .filter(other -> hadSameName(other, file)
                        && !other.getCursor().headFingerprints.isEmpty())
                .max(Comparator.comparingLong((FollowedFile other) -> other.getCursor().birthNanos)
                        .thenComparing(FollowedFile::getModifiedTime)
                        .thenComparingLong(other -> other.getCursor().timeMillis))
                .orElse(null);
        if (predecessor == null) {
            return null;
        }
        FileCursor original = predecessor.getCursor();
        long size = file.getCursor().size;
        List<Long> unshared = head.subList(countShared(head, original), head.size());
        Map<Long, Long> shifts = predecessor.getFingerprints().findShifts(unshared, Math.max(original.size, size));
        Long shift = shifts.get(head.getFirst());
        if (shift != null) {
            Fingerprints.Match match =
                    predecessor.getFingerprints().compareSuffix(file.openContent(), size, head.getFirst(), shift);
            if (match.outcome() != Fingerprints.Outcome.DIFFERENT) {
                candidates.add(new Candidate(predecessor, shift, match));
            }
        }
        // A rewrite has its gap entry already.
        return 2 * shifts.size() > unshared.size() && original.state != FileCursor.State.REWRITTEN ? predecessor : null;
    }

    private static boolean hadSameName(FollowedFile other, FollowedFile file) {
        return !other.equals(file)
                && !other.isListed()
                && other.getCursor().name.equals(file.getCursor().name);
    }

    /** A first record is a header line if two files continue it differently. */
    private static boolean startsWithHeaderLine(List<Long> head, List<FollowedFile> others) {
        return others.stream()
                        .map(other -> other.getCursor().headFingerprints)
                        .filter(other -> other.size() > 1 && other.getFirst().equals(head.getFirst()))
                        .map(other -> other.get(1))
                        .distinct()
                        .limit(2)
                        .count()
                == 2;
    }

    private static int countShared(List<Long> head, FileCursor other) {
        int count = 0;
        while (count < Math.min(head.size(), other.headFingerprints.size())
                && head.get(count).equals(other.headFingerprints.get(count))) {
            count++;
        }
        return count;
    }

    /** A short match counts only if {@code copy} appeared when the original was truncated. */
    private boolean isConclusive(Candidate candidate, FileCursor copy) {
        FileCursor original = candidate.original().getCursor();
        return (candidate.match().recordCount() >= minRecordCount
                        && candidate.match().end() >= MIN_LENGTH)
                || (original.state == FileCursor.State.REWRITTEN
                        && original.inode != copy.inode
                        && Math.abs(original.timeMillis - copy.timeMillis) < QUIET_TIME.toMillis());
    }

    private boolean hasDiverged(FollowedFile file) {
        return file.getCursor().hasOwnRecords() || divergedFiles.contains(file);
    }

    /** A diverged file waits for no other, so two files never wait for each other. */
    private boolean isUndecided(FollowedFile file, Candidate candidate) {
        FollowedFile original = candidate.original();
        return switch (candidate.match().outcome()) {
            case EQUAL ->
                original.getCursor().state == FileCursor.State.PRESENT
                        && original.getSpooler().hasBacklog()
                        && hasDiverged(original);
            case SHORTER ->
                file.getCursor().inheritedEnd == 0 && file.getQuietTime().compareTo(QUIET_TIME) < 0;
            case DIFFERENT -> false;
        };
    }

    private static List<Long> readHeadFingerprints(FileContent content, long size) throws IOException {
        return readHeadFingerprints(content, content.openRecords(0, 1, size));
    }

    private static List<Long> readHeadFingerprints(FileContent content, RecordReader reader) throws IOException {
        List<Long> fingerprints = new ArrayList<>();
        for (InputRecord record;
                fingerprints.size() < FileCursor.MAX_HEAD_RECORD_COUNT
                        && (record = reader.readTerminated()) != null; ) {
            fingerprints.add(content.computeFingerprint(record));
        }
        return fingerprints;
    }
}
