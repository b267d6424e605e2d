package org.balvane.auditlog.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.balvane.auditlog.custody.CodedDirectory;
import org.balvane.auditlog.custody.LogPeriod;
import org.balvane.auditlog.custody.SegmentRebuilder;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/** Verifies segments in parallel, each by itself, and then against each other, the anchors and the receipts. */
public final class Audit implements Closeable {
    private static final int ANCHOR_ROW_LENGTH = 136;
    private static final int ANCHOR_BATCH_ROW_COUNT = 4096;

    private final AuditOptions options;
    private final SortedMap<Integer, ShardAudit> shards = new TreeMap<>();
    private final Map<SegmentFile, ShardAudit> shardsByFile = new HashMap<>();
    private final ScratchFile anchorRows = new ScratchFile(ANCHOR_ROW_LENGTH);
    private final List<Finding> findings = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private final EquivocationSearch equivocations = new EquivocationSearch();
    private ConfigurationChain chain;
    private @Nullable PeriodSelection selection;
    private final Set<Integer> shardsWithOnlyFragments = new HashSet<>();
    private boolean hasVanishedSegment;
    private long anchorCount;
    private long receiptCount;
    private boolean receiptsInLog = true;

    /** Turns the fragments in data directories into segments. */
    public interface Rebuilder {
        List<SegmentFile> rebuildSegments(List<Path> dataDirectories) throws IOException;

        /** Returns how far {@link #rebuildSegments} came in {@code shard}, or null if it rebuilt no range. */
        default SegmentRebuilder.@Nullable Replay findReplay(int shard) {
            return null;
        }
    }

    private Audit(ConfigurationChain genesis, AuditOptions options) throws IOException {
        this.chain = genesis;
        this.options = options;
    }

    /**
     * Runs an audit on all cores.
     *
     * @param onProgress receives the length of each verified file, on any thread
     * @throws VerificationException if a file changes during the audit
     */
    public static AuditReport run(
            ConfigurationChain genesis, SegmentInventory inventory, AuditOptions options, LongConsumer onProgress)
            throws IOException, VerificationException {
        return run(genesis, inventory, options, onProgress, _ -> List.of());
    }

    /** Also verifies the segments of {@code rebuilder}. It runs last, so that it covers those that running nodes have deleted meanwhile. */
    public static AuditReport run(
            ConfigurationChain genesis,
            SegmentInventory inventory,
            AuditOptions options,
            LongConsumer onProgress,
            Rebuilder rebuilder)
            throws IOException, VerificationException {
        try (Audit audit = new Audit(genesis, options)) {
            SegmentInventory current = inventory;
            if (options.period() == null) {
                current = audit.addInventory(genesis, inventory, onProgress);
                audit.addSegments(genesis, rebuilder.rebuildSegments(current.listFragmentDirectories()), _ -> {});
            } else {
                current = audit.addPeriod(genesis, inventory, options.period(), rebuilder, onProgress);
            }
            for (Map.Entry<SegmentFile, ShardAudit> valid : audit.shardsByFile.entrySet()) {
                valid.getValue().addPrunedHeight(current.getPrunedHeight(valid.getKey()));
            }
            audit.addCodedDirectories(current.listFragmentDirectories(), inventory, rebuilder);
            audit.shards.values().forEach(shard -> shard.getRetentionCheck().setConfigurations(audit.chain));
            audit.addExpiryRecords(current.getExpiryRecords());
            audit.addRetainedHeaders(inventory);
            audit.checkAnchors();
            for (Path file : options.receiptFiles()) {
                try {
                    audit.checkReceipts(file);
                } catch (VerificationException e) {
                    audit.findings.add(new Finding(
                            e instanceof UnknownEpochException
                                    ? Finding.Kind.UNKNOWN_EPOCH
                                    : Finding.Kind.INVALID_RECEIPT,
                            null,
                            0,
                            0,
                            String.valueOf(e.getMessage())));
                }
            }
            return audit.createReport();
        }
    }

    /** Verifies one sealed segment of {@code shard} by itself, and that it holds what its file name says. */
    public static VerifiedSegment verifySegment(ConfigurationChain genesis, int shard, SegmentFile file)
            throws VerificationException {
        return verifySegment(genesis, shard, file, _ -> {});
    }

    /**
     * Also passes each block to {@code onBlock}, in order, and again if a second pass is needed. A block's memory is reused after the call, and
     * the block is verified only once this method returns.
     */
    public static VerifiedSegment verifySegment(
            ConfigurationChain genesis, int shard, SegmentFile file, Consumer<Block> onBlock)
            throws VerificationException {
        return verifySegment(genesis, shard, file, false, onBlock);
    }

    /** {@code allSignatures} is as in {@link AuditOptions}. */
    public static VerifiedSegment verifySegment(
            ConfigurationChain genesis, int shard, SegmentFile file, boolean allSignatures, Consumer<Block> onBlock)
            throws VerificationException {
        SegmentResult result = SegmentVerifier.verify(genesis, file, allSignatures, onBlock);
        if (result instanceof SegmentResult.Invalid invalid) {
            throw new VerificationException(invalid.finding().toString());
        }
        if (!(result instanceof SegmentResult.Valid valid)
                || valid.start().origin().shard() != shard
                || !new SegmentRange(
                                valid.start().height() + 1,
                                valid.end().getHeader().height(),
                                valid.start().treeSize(),
                                valid.end().getHeader().treeSize())
                        .equals(file.range())) {
            throw new VerificationException(file.path() + " does not hold " + file.range() + " of shard " + shard);
        }
        return new VerifiedSegment(valid.end().getHeader(), valid.end().getConfigurations(), valid.checkpointDigests());
    }

    /** Verifies a sealed or open segment by itself, and returns the state after it, or null if the file has been deleted. */
    public static @Nullable LedgerState readEndState(ConfigurationChain genesis, SegmentFile file)
            throws VerificationException {
        return switch (SegmentVerifier.verify(genesis, file, false)) {
            case SegmentResult.Valid valid -> valid.end();
            case SegmentResult.Vanished _ -> null;
            case SegmentResult.Invalid(Finding finding) -> throw new VerificationException(finding.toString());
        };
    }

    /** Returns the verified state at the end of a node's log, or null if it has no segment. */
    public static @Nullable LedgerState readNodeState(ConfigurationChain genesis, Path dataDirectory)
            throws IOException, VerificationException {
        for (SegmentFile file : SegmentFiles.list(dataDirectory).reversed()) {
            LedgerState state = readEndState(genesis, file);
            if (state != null) {
                return state;
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        try (anchorRows) {
            for (ShardAudit shard : shards.values()) {
                shard.close();
            }
        }
    }

    /**
     * Adds the segments of {@code inventory}, and then those that appeared meanwhile in place of missing ones, as when an archive and
     * a prune run beside the audit. Returns the last listing, whose markers and records explain what is still missing.
     */
    private SegmentInventory addInventory(
            ConfigurationChain genesis, SegmentInventory inventory, LongConsumer onProgress) throws IOException {
        SegmentInventory current = inventory;
        Set<Path> listedPaths = new HashSet<>();
        List<SegmentFile> files = inventory.getFiles();
        while (!files.isEmpty()) {
            files.forEach(file -> listedPaths.add(file.path()));
            addSegments(genesis, files, onProgress);
            if (shards.isEmpty() || shards.values().stream().anyMatch(shard -> shard.hasGapIn(1, Long.MAX_VALUE))) {
                current = current.scanAgain();
            }
            files = current.getFiles().stream()
                    .filter(file -> !listedPaths.contains(file.path()) && mayFillGap(file))
                    .toList();
        }
        return current;
    }

    /** Like {@link #addInventory}, for the segments of {@code period}. */
    private SegmentInventory addPeriod(
            ConfigurationChain genesis,
            SegmentInventory inventory,
            AuditPeriod period,
            Rebuilder rebuilder,
            LongConsumer onProgress)
            throws IOException {
        List<SegmentFile> files = new ArrayList<>(inventory.getFiles());
        files.addAll(rebuilder.rebuildSegments(inventory.listFragmentDirectories()));
        selection = new PeriodSelection(files, period);
        List<SegmentFile> selected = selection.getFiles();
        onProgress.accept(Math.max(
                0,
                inventory.getByteCount()
                        - selected.stream().mapToLong(SegmentFile::syncedLength).sum()));
        addSegments(genesis, selected, onProgress);
        SegmentInventory current = inventory;
        Set<Path> listedPaths = new HashSet<>();
        while (hasVanishedSegment) {
            hasVanishedSegment = false;
            files.forEach(file -> listedPaths.add(file.path()));
            current = current.scanAgain();
            List<SegmentFile> added = current.getFiles().stream()
                    .filter(file -> !listedPaths.contains(file.path()))
                    .toList();
            files.addAll(added);
            addSegments(
                    genesis,
                    new PeriodSelection(files, period)
                            .getFiles().stream()
                                    .filter(Set.copyOf(added)::contains)
                                    .toList(),
                    _ -> {});
        }
        if (!options.receiptFiles().isEmpty() || shards.values().stream().anyMatch(ShardAudit::hasGapInPeriod)) {
            addLaterEpochs(genesis, selection);
        }
        return current;
    }

    /** Deletions are judged at the end of the log, and receipts may be of its last epoch, whatever the period. */
    private void addLaterEpochs(ConfigurationChain genesis, PeriodSelection selected) throws IOException {
        for (SegmentFile file : selected.listLaterEpochEnds()) {
            // A fault after the period is a finding of its own period.
            if (SegmentVerifier.verify(genesis, file, false) instanceof SegmentResult.Valid valid) {
                try {
                    chain = chain.extendAll(valid.end().getConfigurations().getSuccessors());
                    Optional.ofNullable(shards.get(valid.start().origin().shard()))
                            .ifPresent(shard -> shard.addTimes(valid));
                } catch (VerificationException e) {
                    warnings.add(file.path() + ", which follows the period, was ignored: " + e.getMessage());
                }
            }
        }
    }

    /** {@code first} is the inventory from before the verification of any segment. */
    private void addCodedDirectories(List<Path> directories, SegmentInventory first, Rebuilder rebuilder)
            throws IOException {
        for (Path path : directories) {
            CodedDirectory directory = new CodedDirectory(path);
            int shard = directory.exists() ? directory.findShard(chain) : -1;
            if (shard >= 0 && shards.containsKey(shard)) {
                List<CodedDirectory.Verdict> verdicts = directory.verifyHeaders(
                        chain, shard, Objects.requireNonNullElse(options.period(), LogPeriod.ALL));
                getShard(shard).addCodedRuns(verdicts, first.getClaimedCodedHeight(path));
                getShard(shard).setReplay(rebuilder.findReplay(shard));
                verdicts.stream()
                        .map(CodedDirectory.Verdict::problem)
                        .filter(Objects::nonNull)
                        .forEach(warnings::add);
            } else if (shard >= 0 && first.getClaimedCodedHeight(path) > 0) {
                shardsWithOnlyFragments.add(shard);
            }
        }
    }

    private boolean mayFillGap(SegmentFile file) {
        SegmentRange range = file.range();
        return range != null
                && (shards.isEmpty()
                        || shards.values().stream()
                                .anyMatch(shard -> shard.hasGapIn(range.firstHeight(), range.lastHeight())));
    }

    private void addSegments(ConfigurationChain genesis, List<SegmentFile> files, LongConsumer onProgress)
            throws IOException {
        try (Stream<SegmentResult> results = Parallel.mapInOrder(files.stream(), file -> {
            SegmentResult result = SegmentVerifier.verify(genesis, file, options.allSignatures());
            onProgress.accept(file.syncedLength());
            return result;
        })) {
            Iterator<SegmentResult> iterator = results.iterator();
            for (SegmentFile file : files) {
                switch (iterator.next()) {
                    case SegmentResult.Valid valid -> {
                        shardsByFile.put(file, getShard(valid.start().origin().shard()));
                        addValid(file, valid);
                    }
                    case SegmentResult.Vanished _ -> hasVanishedSegment = true;
                    case SegmentResult.Invalid(Finding finding) -> {
                        if (finding.shard() == null) {
                            findings.add(finding);
                        } else {
                            getShard(finding.shard()).addInvalid(finding);
                        }
                    }
                }
            }
        }
    }

    private void addValid(SegmentFile file, SegmentResult.Valid segment) throws IOException {
        BlockHeader start = segment.start();
        int shard = start.origin().shard();
        try {
            chain = chain.extendAll(segment.end().getConfigurations().getSuccessors());
        } catch (VerificationException e) {
            getShard(shard)
                    .addInvalid(new Finding(
                            Finding.Kind.CONFLICTING_CONFIGURATIONS,
                            shard,
                            start.height() + 1,
                            start.treeSize(),
                            file.path() + ": " + e.getMessage()));
            return;
        }
        equivocations.addSegment(file, segment);
        if (getShard(shard).addValid(file, segment) && options.wholeCluster()) {
            Encoder rows = new Encoder();
            segment.anchors().forEach(rows::write);
            anchorRows.writeRows(anchorCount, rows.toBytes());
            anchorCount += segment.anchors().size();
        }
    }

    private void addRetainedHeaders(SegmentInventory inventory) throws IOException {
        for (Path directory : inventory.getDataDirectories()) {
            try {
                equivocations.addDataDirectory(directory);
            } catch (FormatException e) {
                warnings.add("damaged headers were not searched for equivocation: " + e.getMessage());
            }
        }
    }

    private ShardAudit getShard(int shard) throws IOException {
        ShardAudit audit = shards.get(shard);
        if (audit == null) {
            audit = new ShardAudit(
                    chain,
                    shard,
                    options.until(),
                    options.period() == null || selection == null
                            ? null
                            : new PeriodBounds(options.period(), shard, selection.findLaterIndex(shard)));
            shards.put(shard, audit);
        }
        return audit;
    }

    private void addExpiryRecords(List<Path> files) throws IOException {
        for (Path file : files) {
            try {
                Expiry expiry = Expiry.verify(TextFiles.read(file), chain);
                ShardAudit shard = shards.get(expiry.header().origin().shard());
                if (shard != null) {
                    shard.addExpiry(expiry);
                }
            } catch (VerificationException e) {
                findings.add(new Finding(Finding.Kind.INVALID_EXPIRY, null, 0, 0, file + ": " + e.getMessage()));
            }
        }
    }

    private void checkAnchors() throws IOException {
        for (long firstRow = 0; firstRow < anchorCount; firstRow += ANCHOR_BATCH_ROW_COUNT) {
            Decoder rows =
                    anchorRows.readRows(firstRow, (int) Math.min(ANCHOR_BATCH_ROW_COUNT, anchorCount - firstRow));
            while (rows.getRemainingLength() > 0) {
                AnchorRow row = AnchorRow.readFrom(rows);
                ShardAudit target = shards.get(row.checkpoint().origin().shard());
                if (target != null) {
                    ShardAudit source = getShard(row.sourceShard());
                    target.checkAnchor(
                            new Claim.OfAnchor(row, source), source.isInAuditedPeriod(row.sourceTimeMillis()));
                }
            }
        }
    }

    private void checkReceipts(Path file) throws IOException, VerificationException {
        Set<Integer> absentShards = new TreeSet<>();
        ReceiptVerifier verifier = new ReceiptVerifier(chain);
        try {
            receiptCount += verifier.verifyFile(file, (certified, lineNumber) -> {
                int shard = certified.checkpoint().origin().shard();
                ShardAudit target = shards.get(shard);
                if (target == null) {
                    absentShards.add(shard);
                }
                receiptsInLog &=
                        target != null && target.checkReceipt(new Claim.OfReceipt(certified, file, lineNumber));
            });
        } finally {
            chain = verifier.getChain();
            verifier.close();
        }
        if (!absentShards.isEmpty() && !options.wholeCluster()) {
            warnings.add("the receipts of shards " + absentShards + " in " + file + " were not compared with a log");
        }
    }

    private AuditReport createReport() throws IOException, VerificationException {
        List<ShardReport> reports = new ArrayList<>();
        List<Evidence> evidence = new ArrayList<>();
        for (int shard = 0; shard < chain.getNewest().shardCount(); shard++) {
            ShardAudit audit = shards.get(shard);
            if (audit != null) {
                List<Finding> shardFindings = audit.collectFindings(chain);
                shardFindings.forEach(this::addFinding);
                reports.add(audit.createReport(shardFindings.isEmpty(), chain));
                evidence.addAll(audit.getEvidence());
                addWarnings(reports.getLast(), audit);
            } else if (options.wholeCluster() || shardsWithOnlyFragments.contains(shard)) {
                findings.add(
                        new Finding(Finding.Kind.MISSING_SHARD, shard, 1, 0, "no segment of this shard was found"));
            }
        }
        equivocations.findProofs(chain, evidence).forEach((name, proof) -> {
            evidence.add(proof);
            warnings.add(
                    "member " + name + " signed conflicting headers in shard "
                            + proof.first().header().origin().shard()
                            + ", and no audited log holds the proof: write it with 'audit --export' and send it with 'evidence --submit'");
        });
        findings.sort(Finding.ORDER);
        return new AuditReport(
                findings,
                warnings,
                reports,
                receiptCount,
                receiptsInLog,
                chain,
                evidence.stream().distinct().toList(),
                options.period());
    }

    private void addFinding(Finding finding) {
        if ((finding.kind() == Finding.Kind.PRUNED || finding.kind() == Finding.Kind.CODED) && options.allowPruned()) {
            warnings.add(finding.toString());
        } else {
            findings.add(finding);
        }
    }

    private void addWarnings(ShardReport report, ShardAudit audit) {
        audit.findEarlyEnd().ifPresent(warnings::add);
        if (audit.getClaimedSize() > report.size()
                && !audit.excludesLaterBlocks()
                && !options.until().equals(Instant.MAX)) {
            warnings.add("shard " + report.shard() + " ends at size " + report.size() + ", but an anchor gives it size "
                    + audit.getClaimedSize() + ": the later entries were not audited");
        }
        Expiry expiry = audit.findExpiry(chain);
        if (expiry != null && !expiry.isSignerCurrent(chain)) {
            warnings.add("shard " + report.shard() + ": " + expiry.describeRetiredSigner());
        }
        audit.describeReplayedTail().ifPresent(warnings::add);
        long uncheckedCount = audit.getUncheckedCount();
        if (uncheckedCount > 0) {
            warnings.add("shard " + report.shard() + ": " + uncheckedCount
                    + " checkpoints of receipts or anchors lie in missing segments");
        }
        if (report.epoch() < chain.getEpoch() && !audit.excludesLaterBlocks()) {
            warnings.add("shard " + report.shard() + " ends in epoch " + report.epoch() + ", but epoch "
                    + chain.getEpoch() + " exists: its last entries rest on keys that may be retired");
        }
    }
}
