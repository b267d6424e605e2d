package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * Turns the fragments in several members' data directories or fragment stores back into ordinary segments, without a cluster. The directories may be
 * damaged or forged. It starts at the first checkpoint in the ranges that have not expired, and stops at the first range that has too few
 * intact fragments, unless a disaster recovery has recorded losses.
 */
public final class SegmentRebuilder {
    /** The first rebuilt segment starts at most this many blocks after the expired ranges, and those blocks are past their retention too. */
    public static final int MAX_START_DISTANCE =
            LogHistory.TARGET_RANGE_BLOCK_COUNT + ExpiryPlanner.MAX_CHECKPOINT_DISTANCE;

    private final List<CodedDirectory> directories;
    private final LogPeriod period;
    private final Path output;
    private final Origin origin;

    /** Unverified checkpoints that a range may lack: where the first rebuilt segment can start, and where the directories' own do after a gap. */
    private final Map<BlockHeader, List<CertifiedHeader>> joiningCheckpoints = new HashMap<>();

    private ConfigurationChain chain;
    private LedgerState state;
    private @Nullable Snapshot segmentStart;
    private boolean hasStarted;
    private boolean hasSegmentAfterPeriod;
    private @Nullable SegmentWriter segment;
    private @Nullable Replay replay;

    /**
     * The last run of blocks that were rebuilt and matched their signed headers. A segment ends at a checkpoint, so it may end before them.
     */
    public record Replay(long firstHeight, long lastHeight) {}

    private SegmentRebuilder(
            ConfigurationChain chain, int shard, List<CodedDirectory> directories, LogPeriod period, Path output) {
        this.chain = chain;
        this.directories = directories;
        this.period = period;
        this.output = output;
        origin = chain.getOrigin(shard);
        state = LedgerState.createGenesis(chain, shard);
    }

    /** Writes the segments of {@code period} and the next one below {@code output}, in the layout of an archive. Returns, by shard, why the later ranges could not be rebuilt. */
    public static Map<Integer, String> rebuildSegments(
            ConfigurationChain chain, List<Path> paths, LogPeriod period, Path output) throws IOException {
        return rebuildSegments(chain, paths, period, output, new HashMap<>());
    }

    /** Also puts into {@code replays}, by shard, how far it came. */
    public static Map<Integer, String> rebuildSegments(
            ConfigurationChain chain, List<Path> paths, LogPeriod period, Path output, Map<Integer, Replay> replays)
            throws IOException {
        SortedMap<Integer, List<CodedDirectory>> directoriesByShard = new TreeMap<>();
        for (Path path : paths) {
            CodedDirectory directory = new CodedDirectory(path);
            int shard = directory.exists() ? directory.findShard(chain) : -1;
            if (shard >= 0) {
                directoriesByShard
                        .computeIfAbsent(shard, _ -> new ArrayList<>())
                        .add(directory);
            }
        }
        Map<Integer, String> problems = new TreeMap<>();
        for (Map.Entry<Integer, List<CodedDirectory>> shard : directoriesByShard.entrySet()) {
            SegmentRebuilder rebuilder = new SegmentRebuilder(chain, shard.getKey(), shard.getValue(), period, output);
            try {
                rebuilder.rebuildShard();
            } catch (HistoryUnavailableException | VerificationException | FormatException e) {
                problems.put(shard.getKey(), String.valueOf(e.getMessage()));
            }
            if (rebuilder.replay != null) {
                replays.put(shard.getKey(), rebuilder.replay);
            }
        }
        return problems;
    }

    private void rebuildShard() throws IOException, VerificationException {
        directories.stream().filter(directory -> !directory.isOfStore()).forEach(this::readSegmentStarts);
        try {
            long firstNumber = PeriodSearch.findFirstNumber(findFirstNumber(), period, this::selectFiles);
            for (long number = firstNumber; !hasSegmentAfterPeriod; number++) {
                List<RangeFile> files = selectFiles(number);
                if (!hasEnoughFragments(files)
                        && !chain.listLostSpans(origin.shard()).isEmpty()) {
                    NavigableSet<Long> numbers = new TreeSet<>();
                    for (CodedDirectory directory : directories) {
                        numbers.addAll(directory.listNumbers());
                    }
                    number = findRebuildable(numbers.tailSet(number, false), number);
                    files = selectFiles(number);
                    closeSegment();
                    hasStarted = false;
                }
                if (isUncertified(files)) {
                    return;
                }
                rebuildRange(files);
            }
        } finally {
            closeSegment();
        }
    }

    private void closeSegment() throws IOException {
        if (segment != null) {
            segment.close();
        }
        segment = null;
        segmentStart = null;
    }

    /** Members delete expired ranges at different times, so this is the lowest that enough of them still have. */
    private long findFirstNumber() throws IOException {
        NavigableSet<Long> numbers = new TreeSet<>();
        for (CodedDirectory directory : directories) {
            numbers.add(directory.findFirstNumber());
        }
        return findRebuildable(numbers, numbers.first());
    }

    private long findRebuildable(Collection<Long> numbers, long fallback) {
        return numbers.stream()
                .filter(number -> hasEnoughFragments(selectFiles(number)))
                .findFirst()
                .orElse(fallback);
    }

    /** Members write their pending files at different times, so too few of those are no loss. */
    private static boolean isUncertified(List<RangeFile> files) {
        return !hasEnoughFragments(files) && files.stream().allMatch(RangeFile::isPending);
    }

    private static boolean hasEnoughFragments(List<RangeFile> files) {
        return !files.isEmpty()
                && files.stream()
                                .flatMap(file -> file.summary().getFragmentIndexes().stream())
                                .distinct()
                                .count()
                        >= files.getFirst().getCustody().code().dataCount();
    }

    private void readSegmentStarts(CodedDirectory directory) {
        try {
            chain = chain.extendAll(DataDirectory.open(directory.path()).readSuccessors());
            long coveredHeight = 0;
            for (SegmentFile file : SegmentFiles.list(directory.path())) {
                if (file.firstHeight() > coveredHeight + 1) {
                    try (SegmentReader reader = SegmentReader.open(file)) {
                        Snapshot start = reader.getStart();
                        if (start != null) {
                            addJoiningCheckpoint(start.certified());
                        }
                    }
                }
                coveredHeight = Math.max(
                        coveredHeight,
                        file.range() == null ? file.firstHeight() : file.range().lastHeight());
            }
        } catch (IOException | FormatException | VerificationException _) {
            // The verification of that directory's segments reports it.
        }
    }

    private void addJoiningCheckpoint(CertifiedHeader checkpoint) {
        joiningCheckpoints
                .computeIfAbsent(checkpoint.header(), _ -> new ArrayList<>())
                .add(checkpoint);
    }

    /** Returns the files with the most common statement. Enough fragments to rebuild a range outnumber the liars. */
    private List<RangeFile> selectFiles(long number) {
        Map<Custody, List<RangeFile>> filesByStatement = new LinkedHashMap<>();
        for (CodedDirectory directory : directories) {
            RangeFile file = directory.findRangeFile(number);
            if (file != null) {
                filesByStatement
                        .computeIfAbsent(file.getCustody(), _ -> new ArrayList<>())
                        .add(file);
            }
        }
        return filesByStatement.values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private void rebuildRange(List<RangeFile> files) throws IOException, VerificationException {
        Custody custody = files.getFirst().getCustody();
        ContentReader content = new ContentReader((run, decoder) -> collectCells(files, run, decoder));
        RangeStart start = content.readStart(custody);
        if (!hasStarted && start.parent().height() > 0) {
            // Fragments hold no earlier configuration, so the message names where to get them.
            chain.findCommittee(
                    origin, start.parent().epoch() + (start.parent().handover() == Handover.CONFIGURATION ? 1 : 0));
            // The signed headers of the range follow this parent, and so prove it.
            state = LedgerState.resume(chain, start.parent(), start.frontier(), start.state());
        }
        long firstHeight = hasStarted && replay != null
                ? replay.firstHeight()
                : custody.range().firstHeight();
        hasStarted = true;
        if (!start.parent().origin().equals(origin) || !start.equals(RangeStart.of(state))) {
            throw new VerificationException(custody.range() + " does not start with the state of the log");
        }
        RangeHeaders headers = selectHeaders(files, start, content);
        RangeBlocks blocks = new RangeBlocks(custody, headers, start);
        for (long height = custody.range().firstHeight();
                height <= custody.range().lastHeight();
                height++) {
            Block block = blocks.readBlock(custody, height, content);
            if (!block.isPayloadIntact()) {
                throw new VerificationException("the coded payload at height " + height + " does not match its header");
            }
            state = state.apply(block, Validation.TRUSTED);
            CertifiedHeader next = headers.findRun(height).last();
            appendBlock(block, next.header().height() == height ? next : findJoiningCheckpoint(block.header()));
        }
        replay = new Replay(firstHeight, custody.range().lastHeight());
        if (segment == null && segmentStart == null) {
            // PeriodSearch may have chosen this range for its checkpoint in a later range, which need not repeat it.
            addJoiningCheckpoint(headers.runs().getLast().last());
        }
    }

    private void appendBlock(Block block, @Nullable CertifiedHeader checkpoint) throws IOException {
        if (segmentStart == null && segment == null && block.header().height() > 1) {
            // A segment cannot start before a checkpoint.
            segmentStart = checkpoint == null ? null : state.toSnapshot(checkpoint.signatures());
            return;
        }
        if (segment == null) {
            segment = new SegmentWriter(output, origin, segmentStart);
        }
        segment.appendBlock(block);
        if (checkpoint != null && (segment.appendCheckpoint(checkpoint) || isPeriodBoundary(checkpoint.header()))) {
            hasSegmentAfterPeriod |= segmentStart != null && period.isAfterEnd(segmentStart.header());
            segment.close();
            segment = null;
            segmentStart = state.toSnapshot(checkpoint.signatures());
        }
    }

    /** A segment ends at the first checkpoint after each end of the period, so that the audits of adjacent periods meet there. */
    private boolean isPeriodBoundary(BlockHeader checkpoint) {
        boolean startsBefore =
                !period.equals(LogPeriod.ALL) && (segmentStart == null || period.isBeforeStart(segmentStart.header()));
        return period.isAfterEnd(checkpoint) || (startsBefore && !period.isBeforeStart(checkpoint));
    }

    private @Nullable CertifiedHeader findJoiningCheckpoint(BlockHeader header) {
        for (CertifiedHeader checkpoint : joiningCheckpoints.getOrDefault(header, List.of())) {
            try {
                checkpoint.verify(chain.findCommittee(origin, header.epoch()));
                return checkpoint;
            } catch (VerificationException _) {
                // Another directory may have a valid one.
            }
        }
        return null;
    }

    private RangeHeaders selectHeaders(List<RangeFile> files, RangeStart start, ContentReader content)
            throws VerificationException {
        String problem = "";
        for (RangeFile file : files) {
            try {
                try {
                    return CodedDirectory.verifyHeaders(file, state.getHeader(), chain);
                } catch (UnknownEpochException _) {
                    addConfigurations(file, start, content);
                    return CodedDirectory.verifyHeaders(file, state.getHeader(), chain);
                }
            } catch (IOException | FormatException | VerificationException e) {
                problem = file.location() + ": " + e.getMessage();
            }
        }
        throw new VerificationException("no directory has valid headers; " + problem);
    }

    /** Extends the chain by the successors that the range of {@code file} activates. Their own signatures prove them. */
    private void addConfigurations(RangeFile file, RangeStart start, ContentReader content)
            throws IOException, VerificationException {
        Custody custody = file.getCustody();
        RangeBlocks blocks = new RangeBlocks(custody, file.readHeaders(), start);
        LedgerState replayed = state;
        for (long height = custody.range().firstHeight();
                height <= custody.range().lastHeight();
                height++) {
            replayed = replayed.apply(blocks.readBlock(custody, height, content), Validation.TRUSTED);
        }
        chain = chain.extendAll(replayed.getConfigurations().getSuccessors());
    }

    private static void collectCells(List<RangeFile> files, StripeRun run, StripeDecoder decoder) {
        for (Iterator<RangeFile> remaining = files.iterator();
                remaining.hasNext() && decoder.countMissingFragments() > 0; ) {
            RangeFile file = remaining.next();
            try {
                decoder.addCells(file.readCells(run));
            } catch (IOException | FormatException | VerificationException _) {
                // CodedDirectory.verifyHeaders names the file.
            }
        }
    }
}
