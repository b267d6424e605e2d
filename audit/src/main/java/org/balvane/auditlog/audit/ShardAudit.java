package org.balvane.auditlog.audit;

import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.custody.CodedDirectory;
import org.balvane.auditlog.custody.SegmentRebuilder;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Standing;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.jspecify.annotations.Nullable;

/** Joins the verified segments of one shard into one chain, and then compares claims with it. Not thread-safe. */
final class ShardAudit implements Closeable {
    /** A block was saved before the log time of the second window after its own. */
    private static final int UPPER_BOUND_WINDOW_COUNT = 2;

    private final int shard;
    private final CheckpointTable table = new CheckpointTable();
    private final Coverage coverage = new Coverage();
    private final ShardHistory history = new ShardHistory();
    private final List<Finding> invalidSegments = new ArrayList<>();
    private final Set<Checkpoint> uncommitted = new HashSet<>();
    private final List<Expiry> expiries = new ArrayList<>();
    private final Instant until;
    private final @Nullable PeriodBounds bounds;

    /** The log times of the last windows up to {@link #until}. */
    private final NavigableSet<Long> lastWindowTimes = new TreeSet<>();

    private final RetentionCheck retention;
    private LedgerState newest;
    /** The last verified header of a coded range that existed when the segments were listed, or null. */
    private @Nullable BlockHeader codedEnd;

    private long requiredHeight;
    private long expiredRangeHeight;
    private SegmentRebuilder.@Nullable Replay replay;
    private long segmentCount;
    private long prunedHeight;

    /** The runs of coded blocks whose signed headers verify. */
    private final List<CodedDirectory.Verdict> codedRuns = new ArrayList<>();

    private @Nullable Fork firstFork;
    private @Nullable Claim firstConflict;
    private @Nullable Claim longestExtension;
    private long matchedCount;
    private long matchedSize;
    private long anchoredSize;
    private long claimedSize;
    private long uncheckedCount;

    /** A segment that is valid by itself and differs from {@code existing}. */
    private record Fork(CheckpointTable.Row existing, SegmentFile file) {}

    ShardAudit(ConfigurationChain genesis, int shard, Instant until, @Nullable PeriodBounds bounds) throws IOException {
        this.bounds = bounds;
        this.shard = shard;
        this.until = until;
        newest = LedgerState.createGenesis(genesis, shard);
        retention = new RetentionCheck(genesis);
        retention.addHeader(newest.getHeader());
    }

    /** Has the gaps up to {@code height} reported as pruned. */
    void addPrunedHeight(long height) {
        prunedHeight = Math.max(prunedHeight, height);
    }

    /**
     * Has the gaps in the runs of {@code verdicts} reported as coded, and requires the log to reach their end.
     *
     * @param maxHeight later ranges were coded after the segments were listed
     */
    void addCodedRuns(List<CodedDirectory.Verdict> verdicts, long maxHeight) {
        for (CodedDirectory.Verdict verdict : verdicts) {
            codedRuns.add(verdict);
            Stream.concat(Stream.of(verdict.start(), verdict.end()), verdict.epochEnds().stream())
                    .forEach(retention::addHeader);
            long height = Math.min(verdict.end().height(), maxHeight);
            if (height > Math.max(requiredHeight, verdict.start().height())) {
                requiredHeight = height;
                codedEnd = verdict.end();
            }
        }
    }

    void setReplay(SegmentRebuilder.@Nullable Replay rebuilt) {
        replay = rebuilt;
    }

    /** Returns the coded entries after the last segment, or null if there is none in the audited period. */
    private Coverage.@Nullable Span findCodedTail() {
        BlockHeader tail = newest.getHeader();
        return codedEnd == null
                        || requiredHeight <= tail.height()
                        || codedEnd.treeSize() <= tail.treeSize()
                        || !Instant.ofEpochMilli(tail.summary().timeMillis()).isBefore(until)
                ? null
                : new Coverage.Span(Coverage.Position.of(tail), Coverage.Position.of(codedEnd));
    }

    /** No segment can end after the last stored checkpoint, so it suffices that the later blocks were rebuilt and match their headers. */
    private boolean isCodedTailReplayed() {
        return replay != null
                && replay.firstHeight() <= newest.getHeader().height() + 1
                && replay.lastHeight() >= requiredHeight;
    }

    Optional<String> describeReplayedTail() {
        return Optional.ofNullable(findCodedTail())
                .filter(_ -> isCodedTailReplayed())
                .map(
                        tail -> "shard " + shard + ": the "
                                + (tail.end().size() - tail.start().size()) + " entries from index "
                                + tail.start().size()
                                + " match their signed headers, but follow the last stored checkpoint, so no segment holds them and their producers' signatures were not verified");
    }

    /** Returns the height up to which the blocks after {@code height} are coded, in one directory or several. */
    private long findCodedEnd(long height) {
        NavigableMap<Long, Long> codedHeights = new TreeMap<>();
        for (CodedDirectory.Verdict run : codedRuns) {
            BlockHeader start = run.start();
            boolean isLogStart = (bounds != null && bounds.isBeforeStart(start))
                    || retention.hasExpired(start.summary().timeMillis());
            codedHeights.merge(isLogStart ? 0 : start.height(), run.end().height(), Math::max);
        }
        long endHeight = height;
        for (Map.Entry<Long, Long> run : codedHeights.entrySet()) {
            endHeight = run.getKey() <= endHeight ? Math.max(endHeight, run.getValue()) : endHeight;
        }
        return endHeight;
    }

    RetentionCheck getRetentionCheck() {
        return retention;
    }

    /** Takes the epochs and log times of a valid segment, which may lie after the audited period. */
    void addTimes(SegmentResult.Valid segment) {
        expiredRangeHeight =
                Math.max(expiredRangeHeight, segment.end().getRanges().expired().lastHeight());
        retention.addHeader(segment.start());
        segment.history().getAnnouncements().forEach(retention::addAnnouncement);
        retention.addHeader(segment.end().getHeader());
        segment.history()
                .getActivations()
                .forEach(activation -> retention.addActivation(activation.epoch(), activation.timeMillis()));
    }

    boolean hasGapInPeriod() {
        return hasGapIn(getStartHeight() + 1, Long.MAX_VALUE);
    }

    /**
     * Returns the end of the last gap whose retention has ended, or null. Deletions remove a start, so a later gap counts only if the ledger
     * has expired its ranges, as beside a copy that keeps older segments.
     */
    private Coverage.@Nullable Position findRetentionEnd() {
        return coverage.findGaps().reversed().stream()
                .filter(gap -> gap.start().height() == 0
                        || (expiredRangeHeight > 0
                                && gap.end().height() <= expiredRangeHeight + SegmentRebuilder.MAX_START_DISTANCE))
                .map(Coverage.Span::end)
                .filter(end -> end.height() > getStartHeight() && retention.hasExpired(end.timeMillis()))
                .findFirst()
                .orElse(null);
    }

    private long findExpiredHeight(@Nullable Expiry expiry) {
        Coverage.Position end = findRetentionEnd();
        return Math.max(
                end == null ? 0 : end.height(),
                expiry == null ? 0 : expiry.header().height());
    }

    private @Nullable String describeExpiry(@Nullable Expiry expiry) {
        Coverage.Position end = findRetentionEnd();
        if (end == null || (expiry != null && expiry.header().height() >= end.height())) {
            return expiry == null ? null : expiry.toString();
        }
        return "the entries before index " + end.size() + " (up to height " + end.height() + " and log time "
                + Instant.ofEpochMilli(end.timeMillis()) + ") have expired under the retention policy";
    }

    /** Lets {@code record} excuse the gaps that it covers if the log continues from its checkpoint. Call it after the last segment was added. */
    void addExpiry(Expiry record) throws IOException, VerificationException {
        CheckpointTable.Row row = table.findRow(record.header().height());
        if (row != null && !row.digest().equals(VerifiedSegment.computeDigest(record.header()))) {
            throw new VerificationException(
                    "the expiry record and the log certify different blocks at height " + row.height());
        }
        if (row != null) {
            expiries.add(record);
        }
    }

    /** Returns a record that covers every gap that any covers: the lowest under a current key, or else the lowest. Null if none covers a gap. */
    @Nullable
    Expiry findExpiry(ConfigurationChain chain) {
        return coverage.findGaps().reversed().stream()
                .flatMap(gap -> expiries.stream()
                        .filter(record -> record.header().height() >= gap.end().height())
                        .min(Comparator.comparing((Expiry record) -> !record.isSignerCurrent(chain))
                                .thenComparingLong(record -> record.header().height()))
                        .stream())
                .findFirst()
                .orElse(null);
    }

    boolean hasGapIn(long firstHeight, long lastHeight) {
        return coverage.findGaps().stream()
                .anyMatch(gap -> gap.start().height() < lastHeight && gap.end().height() >= firstHeight);
    }

    /** Returns whether a block with the log time {@code timeMillis}, which is only a lower bound, was certainly saved by {@link #until}. */
    boolean isInAuditedPeriod(long timeMillis) {
        return until.equals(Instant.MAX)
                || lastWindowTimes.tailSet(timeMillis, false).size() >= UPPER_BOUND_WINDOW_COUNT;
    }

    void addInvalid(Finding finding) {
        segmentCount++;
        invalidSegments.add(finding);
    }

    /** Returns false if {@code segment} contradicts an earlier one. */
    boolean addValid(SegmentFile file, SegmentResult.Valid segment) throws IOException {
        segmentCount++;
        CheckpointTable.Row contradiction = table.addRows(segment.start().height(), segment.checkpointDigests(), file);
        if (contradiction != null) {
            if (firstFork == null
                    || contradiction.height() < firstFork.existing().height()) {
                firstFork = new Fork(contradiction, file);
            }
            return false;
        }
        coverage.add(segment.start(), segment.end().getHeader());
        if (bounds != null) {
            bounds.addSegment(segment.start(), segment.end().getHeader());
        }
        history.merge(segment.history());
        addTimes(segment);
        uncommitted.addAll(segment.uncommitted());
        for (long timeMillis : segment.windowTimes()) {
            if (!Instant.ofEpochMilli(timeMillis).isAfter(until)
                    && lastWindowTimes.add(timeMillis)
                    && lastWindowTimes.size() > UPPER_BOUND_WINDOW_COUNT) {
                lastWindowTimes.removeFirst();
            }
        }
        if (segment.end().getHeader().height() > newest.getHeader().height()) {
            newest = segment.end();
        }
        return true;
    }

    /** Compares an anchor; if it is not {@code required}, the log may end before it. */
    void checkAnchor(Claim claim, boolean required) throws IOException {
        if (!isBeyondRecoveryPoint(claim.getCheckpoint())) {
            claimedSize = Math.max(claimedSize, claim.getCheckpoint().treeSize());
        }
        if (checkClaim(claim, required)) {
            anchoredSize = Math.max(anchoredSize, claim.getCheckpoint().treeSize());
        }
    }

    /** Returns whether the stored blocks contain the receipt's tree. */
    boolean checkReceipt(Claim claim) throws IOException {
        Checkpoint checkpoint = claim.getCheckpoint();
        // A verified receipt's entry precedes the recovery point, even if the rest of its tree is lost.
        return checkClaim(claim, true) || uncommitted.contains(checkpoint) || isBeyondRecoveryPoint(checkpoint);
    }

    /** Returns whether this log has been restarted from a block that may precede {@code checkpoint}, which then contradicts nothing. */
    private boolean isBeyondRecoveryPoint(Checkpoint checkpoint) {
        ConfigurationChain activated = newest.getConfigurations();
        return checkpoint.height() > activated.computeRetainedHeight(shard, checkpoint.epoch())
                || !activated.isRetained(checkpoint);
    }

    /** Returns whether the log contains the claim's tree. Call it after the last segment was added. */
    private boolean checkClaim(Claim claim, boolean required) throws IOException {
        Checkpoint checkpoint = claim.getCheckpoint();
        BlockHeader tail = newest.getHeader();
        boolean matches;
        if (checkpoint.height() <= tail.height()) {
            CheckpointTable.Row row = table.findRow(checkpoint.height());
            if (row == null) {
                uncheckedCount += checkpoint.height() < getStartHeight() ? 0 : 1;
                return false;
            }
            matches = row.digest().equals(CheckpointTable.computeDigest(checkpoint));
        } else if (checkpoint.treeSize() <= tail.treeSize()) {
            // A node stores only some of the checkpoints that add no entries.
            matches = checkpoint.treeSize() == tail.treeSize()
                    && checkpoint.treeRoot().equals(tail.summary().treeRoot());
        } else {
            if (required
                    && !isBeyondRecoveryPoint(checkpoint)
                    && !excludesLaterBlocks()
                    && !uncommitted.contains(checkpoint)
                    && (longestExtension == null
                            || checkpoint.treeSize()
                                    > longestExtension.getCheckpoint().treeSize())) {
                longestExtension = claim;
            }
            return false;
        }
        if (matches) {
            matchedCount++;
            matchedSize = Math.max(matchedSize, checkpoint.treeSize());
        } else if (!isBeyondRecoveryPoint(checkpoint)
                && (firstConflict == null
                        || checkpoint.height() < firstConflict.getCheckpoint().height())) {
            firstConflict = claim;
        }
        return matches;
    }

    /** Returns the anchor that the verified block of {@code row} holds. */
    CertifiedCheckpoint readAnchor(AnchorRow row) throws IOException, VerificationException {
        SegmentFile source =
                Objects.requireNonNull(table.findRow(row.sourceHeight())).source();
        for (ControlRecord record :
                SegmentSource.readBlock(source, row.sourceHeight()).payload().records()) {
            if (record instanceof Anchor anchor
                    && anchor.certified().checkpoint().equals(row.checkpoint())) {
                return anchor.certified();
            }
        }
        throw new VerificationException("shard " + shard + " has two different blocks at height " + row.sourceHeight());
    }

    /** Returns the greatest size that an anchor gives this shard. */
    long getClaimedSize() {
        return claimedSize;
    }

    boolean excludesLaterBlocks() {
        return bounds != null && bounds.excludesLaterBlocks(newest.getHeader());
    }

    Optional<String> findEarlyEnd() {
        return bounds == null ? Optional.empty() : bounds.findEarlyEnd(newest.getHeader());
    }

    private long getStartHeight() {
        return bounds == null ? 0 : bounds.getStartHeight();
    }

    long getUncheckedCount() {
        return uncheckedCount;
    }

    Set<Evidence> getEvidence() {
        return history.getEvidence();
    }

    List<Finding> collectFindings(ConfigurationChain chain) throws IOException, VerificationException {
        List<Finding> findings = new ArrayList<>(invalidSegments);
        Expiry expiry = findExpiry(chain);
        if (expiry != null && expiry.header().height() > getStartHeight()) {
            String violation = retention.findViolation(expiry);
            String doubt = retention.findUnconfirmedEpoch(expiry);
            if (violation != null) {
                findings.add(new Finding(Finding.Kind.FORBIDDEN_DELETION, shard, 1, 0, violation));
            } else if (doubt != null) {
                findings.add(new Finding(Finding.Kind.UNCONFIRMED_EXPIRY, shard, 1, 0, doubt));
            }
        }
        long expiredHeight = findExpiredHeight(expiry);
        List<Coverage.Span> gaps = new ArrayList<>(coverage.findGaps());
        Coverage.Span codedTail = findCodedTail();
        if (codedTail != null && !isCodedTailReplayed()) {
            gaps.add(codedTail);
        }
        for (Coverage.Span gap : gaps) {
            if (gap.end().height() > expiredHeight
                    && gap.end().height() > getStartHeight()
                    && !hasInvalidSegmentAt(gap.start().height() + 1, gap.end().height())) {
                Finding.Kind kind = gap.end().height()
                                <= findCodedEnd(Math.max(gap.start().height(), expiredHeight))
                        ? Finding.Kind.CODED
                        : gap.end().height() <= prunedHeight ? Finding.Kind.PRUNED : Finding.Kind.MISSING_SEGMENT;
                findings.add(new Finding(
                        kind,
                        shard,
                        gap.start().height() + 1,
                        gap.start().size(),
                        "no segment holds the "
                                + (gap.end().size() - gap.start().size()) + " entries before index "
                                + gap.end().size() + " (heights " + (gap.start().height() + 1) + " to "
                                + gap.end().height() + ")"
                                + (kind == Finding.Kind.CODED ? "; their signed headers verify" : "")
                                + describeRecordedLosses(chain, gap)));
            }
        }
        if (firstFork != null) {
            findings.add(describeFork(firstFork, chain));
        }
        BlockHeader tail = newest.getHeader();
        if (!chain.isRetained(tail)) {
            findings.add(new Finding(
                    Finding.Kind.BEYOND_RECOVERY_POINT,
                    shard,
                    Math.min(tail.height(), chain.computeRetainedHeight(shard, tail.epoch()) + 1),
                    chain.computeRetainedSize(shard, tail.epoch(), tail.treeSize()),
                    "this copy ends at height " + tail.height() + " of epoch " + tail.epoch()
                            + ", on a branch that the disaster recovery of epoch " + chain.findExcludingEpoch(tail)
                            + " may have lost; expected a copy from a node that has rejoined the shard"));
        }
        if (bounds != null && !hasInvalidSegmentAt(tail.height() + 1, Long.MAX_VALUE)) {
            bounds.findMissingEnd(tail).ifPresent(findings::add);
            bounds.findDiscontinuity(table, tail).ifPresent(findings::add);
        }
        if (firstConflict != null) {
            findings.add(describeConflict(firstConflict, chain));
        } else if (longestExtension != null && !hasInvalidSegmentAt(tail.height() + 1, Long.MAX_VALUE)) {
            longestExtension.readCertified().verifySignatures(chain, shard);
            findings.add(new Finding(
                    Finding.Kind.CUT_TAIL,
                    shard,
                    tail.height() + 1,
                    tail.treeSize(),
                    "the log ends at size " + tail.treeSize() + ", but " + longestExtension.describe()
                            + " certifies size "
                            + longestExtension.getCheckpoint().treeSize()));
        }
        return findings;
    }

    private String describeRecordedLosses(ConfigurationChain chain, Coverage.Span gap) {
        return chain.listLostSpans(shard).stream()
                .filter(span ->
                        span.overlapsHeights(gap.start().height() + 1, gap.end().height()))
                .map(span -> "; the disaster recovery of epoch " + chain.findRecoveryEpoch(shard)
                        + " could not rebuild " + span)
                .collect(Collectors.joining());
    }

    ShardReport createReport(boolean complete, ConfigurationChain chain) {
        Expiry expiry = findExpiry(chain);
        BlockHeader header = newest.getHeader();
        Coverage.Span codedTail = findCodedTail();
        List<Member> members = newest.getConfigurations().getNewest().members();
        return new ShardReport(
                shard,
                coverage.getFirstIndex(
                        Math.max(Math.max(prunedHeight, getStartHeight()), findCodedEnd(findExpiredHeight(expiry)))),
                header.treeSize(),
                codedTail == null ? 0 : codedTail.end().size() - header.treeSize(),
                header.summary().treeRoot().toBytes().toBase64(),
                header.height(),
                header.epoch(),
                header.summary().timeMillis(),
                VerifiedSegment.computeDigest(header).toString(),
                bounds == null ? null : bounds.findSinceHash(),
                complete && findExpiredHeight(expiry) == 0 && getStartHeight() == 0,
                describeExpiry(expiry),
                segmentCount,
                anchoredSize,
                matchedCount,
                history.getGapEntries().describeGaps(shard),
                history.getActivations(),
                history.getTerms(),
                history.getEligibilityChanges(),
                IntStream.of(newest.getConfigurations().getNewest().getVoters().toArray())
                        .mapToObj(member -> {
                            Standing standing = newest.getStanding(member);
                            return new ShardReport.MemberStanding(
                                    member,
                                    members.get(member).name(),
                                    standing.score(),
                                    standing.eligible(),
                                    standing.banned(),
                                    standing.strikes(),
                                    standing.reason());
                        })
                        .toList(),
                history.getProducers());
    }

    @Override
    public void close() throws IOException {
        table.close();
    }

    private boolean hasInvalidSegmentAt(long firstHeight, long lastHeight) {
        return invalidSegments.stream()
                .anyMatch(finding -> finding.height() >= firstHeight && finding.height() <= lastHeight);
    }

    private Finding describeFork(Fork fork, ConfigurationChain chain) throws IOException, VerificationException {
        long height = fork.existing().height();
        SegmentFile existingFile = fork.existing().source();
        SegmentFile blockSource = height >= fork.file().firstHeight() ? fork.file() : existingFile;
        for (SegmentFile file : List.of(existingFile, fork.file())) {
            List<SignedHeader> headers = SegmentSource.readCommittedHeaders(file);
            if (!headers.isEmpty() && !chain.isRetained(headers.getLast().header())) {
                BlockHeader last = headers.getLast().header();
                return new Finding(
                        Finding.Kind.BEYOND_RECOVERY_POINT,
                        shard,
                        height,
                        chain.computeRetainedSize(shard, last.epoch(), last.treeSize()),
                        file.path() + " holds a branch that the disaster recovery of epoch "
                                + chain.findExcludingEpoch(last)
                                + " has lost; move it and that branch's later segments out of the copy");
            }
        }
        return new Finding(
                Finding.Kind.CONFLICTING_CHECKPOINTS,
                shard,
                height,
                height >= blockSource.firstHeight()
                        ? SegmentSource.readBlock(blockSource, height).getFirstIndex()
                        : 0,
                existingFile.path() + " and " + fork.file().path() + " certify different blocks at this height",
                findDoubleSigners(existingFile, fork.file(), chain),
                findCommonSigners(
                        SegmentSource.readCheckpoint(existingFile, height),
                        SegmentSource.readCheckpoint(fork.file(), height),
                        chain));
    }

    private Finding describeConflict(Claim claim, ConfigurationChain chain) throws IOException, VerificationException {
        Checkpoint claimed = claim.getCheckpoint();
        long height = Math.min(claimed.height(), newest.getHeader().height());
        CertifiedCheckpoint logged = SegmentSource.readCheckpoint(
                Objects.requireNonNull(table.findRow(height)).source(), height);
        return new Finding(
                Finding.Kind.CONFLICTING_CHECKPOINTS,
                shard,
                height,
                Math.min(matchedSize, claimed.treeSize()),
                claim.describe() + " certifies size " + claimed.treeSize() + " at height " + claimed.height()
                        + " in epoch " + claimed.epoch()
                        + ", which contradicts the log's checkpoint of size "
                        + logged.checkpoint().treeSize() + " at height "
                        + logged.checkpoint().height() + " in epoch "
                        + logged.checkpoint().epoch(),
                List.of(),
                findCommonSigners(claim.readCertified(), logged, chain));
    }

    /** Returns the leaders that signed conflicting headers at one height of two segments. */
    private static List<String> findDoubleSigners(SegmentFile first, SegmentFile second, ConfigurationChain chain)
            throws IOException, VerificationException {
        Map<Long, SignedHeader> headersByHeight = new HashMap<>();
        SegmentSource.readCommittedHeaders(first)
                .forEach(signed -> headersByHeight.put(signed.header().height(), signed));
        Set<String> names = new TreeSet<>();
        for (SignedHeader signed : SegmentSource.readCommittedHeaders(second)) {
            SignedHeader other = headersByHeight.get(signed.header().height());
            if (other != null && Evidence.isConflict(other.header(), signed.header())) {
                Evidence proof = new Evidence(other, signed);
                try {
                    proof.verify(chain);
                    names.add(proof.getAccusedName(chain));
                } catch (VerificationException _) {
                    // A header without its leader's signature accuses nobody.
                }
            }
        }
        return List.copyOf(names);
    }

    /** Names nobody if a checkpoint's signatures do not verify in {@code chain}, as under a forked configuration. */
    private List<String> findCommonSigners(
            CertifiedCheckpoint first, CertifiedCheckpoint second, ConfigurationChain chain) {
        try {
            List<String> names = new ArrayList<>(verifySigners(first, chain));
            names.retainAll(verifySigners(second, chain));
            return names;
        } catch (VerificationException _) {
            return List.of();
        }
    }

    private List<String> verifySigners(CertifiedCheckpoint certified, ConfigurationChain chain)
            throws VerificationException {
        certified.verifySignatures(chain, shard);
        List<Member> members =
                chain.getConfiguration(certified.checkpoint().epoch()).members();
        return Arrays.stream(certified.signatures().signers().toArray())
                .mapToObj(member -> members.get(member).name())
                .toList();
    }
}
