package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.json.GapNotice.Cause;

/** Finds out whether the records of a new file were already saved from another file. See journal/source-losses.md. */
final class CopyDetector {
    // Files that share less than this, such as one header line, are taken to be equal by coincidence.
    private static final int MIN_RECORD_COUNT = 2;
    private static final int MIN_LENGTH = 64;
    /** How long a file that has only saved records must not grow, because it may still be being copied, or may yet differ. */
    private static final Duration QUIET_TIME = Duration.ofSeconds(3);
    /** An undecided comparison is repeated after this multiple of its duration. */
    private static final int BACKOFF_FACTOR = 10;

    private record Candidate(FollowedFile original, Fingerprints.Match match) {}

    private final Map<FollowedFile, Long> retryNanosByFile = new WeakHashMap<>();

    /**
     * Lets the unread {@code file} inherit the records that it shares with one of {@code others}. Returns false if that cannot
     * be decided yet.
     */
    boolean tryInherit(FollowedFile file, List<FollowedFile> others) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        if (startNanos - retryNanosByFile.getOrDefault(file, startNanos) < 0) {
            return false;
        }
        List<Candidate> candidates = findCandidates(file, others);
        Candidate best = candidates.stream()
                .max(Comparator.comparingLong(candidate -> candidate.match().end()))
                .orElse(null);
        if (best == null) {
            return true;
        }
        if (candidates.stream().anyMatch(candidate -> isUndecided(file, candidate))) {
            retryNanosByFile.put(file, startNanos + BACKOFF_FACTOR * (System.nanoTime() - startNanos));
            return false;
        }
        Fingerprints.Outcome outcome = best.match().outcome();
        file.getCursor().inheritedEnd = best.match().end();
        if (outcome == Fingerprints.Outcome.EQUAL) {
            file.getCursor().unterminatedFingerprint = best.original().getCursor().unterminatedFingerprint;
        }
        SourceBatch batch = file.createBatch();
        file.addGap(
                batch,
                outcome == Fingerprints.Outcome.DIFFERENT ? Cause.FILE_REWRITTEN : Cause.ASSUMED_DUPLICATE,
                "its first " + best.match().recordCount() + " records were saved from "
                        + best.original().getPath());
        file.storeCursor(batch).submit();
        return true;
    }

    private static List<Candidate> findCandidates(FollowedFile file, List<FollowedFile> others) throws IOException {
        FileCursor cursor = file.getCursor();
        FileContent content = file.openContent();
        List<Long> head = readHeadFingerprints(content, cursor.size);
        List<Candidate> candidates = new ArrayList<>();
        for (FollowedFile other : others) {
            FileCursor original = other.getCursor();
            boolean isReplaced = !other.isListed()
                    && original.name.equals(cursor.name)
                    && original.state != FileCursor.State.REWRITTEN;
            int count = Math.min(
                    isReplaced ? 1 : Integer.MAX_VALUE, Math.min(head.size(), original.headFingerprints.size()));
            if (count == 0 || !head.subList(0, count).equals(original.headFingerprints.subList(0, count))) {
                continue;
            }
            Fingerprints.Match match = other.getFingerprints().compareAll(content, cursor.size);
            boolean isLongEnough = match.recordCount() >= MIN_RECORD_COUNT && match.end() >= MIN_LENGTH;
            if ((isReplaced || match.outcome() != Fingerprints.Outcome.DIFFERENT)
                    && (isLongEnough || isCopyTruncate(original, cursor))) {
                candidates.add(new Candidate(other, match));
            }
        }
        return candidates;
    }

    /** Returns whether {@code copy} appeared when another file, {@code original}, was truncated. */
    private static boolean isCopyTruncate(FileCursor original, FileCursor copy) {
        return original.state == FileCursor.State.REWRITTEN
                && original.inode != copy.inode
                && Math.abs(original.timeMillis - copy.timeMillis) < QUIET_TIME.toMillis();
    }

    private static boolean isUndecided(FollowedFile file, Candidate candidate) {
        return switch (candidate.match().outcome()) {
            case EQUAL ->
                candidate.original().getCursor().state == FileCursor.State.PRESENT
                        && candidate.original().getSpooler().hasBacklog();
            case SHORTER -> file.getQuietTime().compareTo(QUIET_TIME) < 0;
            case DIFFERENT -> false;
        };
    }

    private static List<Long> readHeadFingerprints(FileContent content, long size) throws IOException {
        RecordReader reader = content.openRecords(0, 1, size);
        List<Long> fingerprints = new ArrayList<>();
        for (InputRecord record;
                fingerprints.size() < FileCursor.MAX_HEAD_RECORD_COUNT
                        && (record = reader.readTerminated()) != null; ) {
            fingerprints.add(content.computeFingerprint(record));
        }
        return fingerprints;
    }
}
