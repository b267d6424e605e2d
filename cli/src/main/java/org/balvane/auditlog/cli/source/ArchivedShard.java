package org.balvane.auditlog.cli.source;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.balvane.auditlog.archive.ArchiveListing;
import org.balvane.auditlog.archive.ArchivedSegments;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.PageVerifier;
import org.balvane.auditlog.client.lookup.PageSource;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.node.service.KeySearch;
import org.balvane.auditlog.node.service.PageBuilder;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * One shard of an archive. A node's code builds each page and a client's code verifies it, against the archive's newest checkpoint.
 * Thread-safe.
 */
public final class ArchivedShard implements PageSource, Closeable {
    private final int shard;
    private final ArchivedSegments segments;
    private final List<Expiry> expiries;
    private final List<SegmentRange> gaps;
    private final ConfigurationChain chain;
    private final CertifiedHeader head;
    private final PageVerifier verifier;
    private final Consumer<String> onWarning;
    private final Set<CertifiedHeader> verifiedGapStarts = ConcurrentHashMap.newKeySet();

    private interface Prover<T> {
        T proveUnder(CertifiedHeader checkpoint) throws VerificationException;
    }

    private ArchivedShard(
            ConfigurationChain genesis,
            int shard,
            ArchivedSegments segments,
            ArchiveListing listing,
            Consumer<String> onWarning)
            throws IOException, VerificationException {
        this.shard = shard;
        this.segments = segments;
        this.onWarning = onWarning;
        gaps = listing.getExpectedRange().findGaps(segments.listRanges());
        SegmentRange newest = segments.listRanges().getLast();
        head = segments.readEnd(newest);
        ConfigurationChain known = genesis.extendAll(segments.readConfigurations(newest));
        int activeEpoch = head.header().epoch() + (head.header().handover() == Handover.CONFIGURATION ? 1 : 0);
        if (known.getEpoch() < activeEpoch) {
            known = known.extendAll(segments.useSegment(newest, file -> Audit.verifySegment(genesis, shard, file))
                    .configurations()
                    .getSuccessors());
        }
        chain = known;
        head.verify(chain, shard);
        verifier = new PageVerifier(chain, shard);
        expiries = listing.readExpiries(chain);
    }

    public static ArchivedShard open(Archive archive, ConfigurationChain genesis, int shard, Consumer<String> onWarning)
            throws IOException, VerificationException {
        FormatException.checkRange("--shard", shard, 0, genesis.getNewest().shardCount() - 1);
        ArchiveListing listing = ArchiveListing.read(archive, shard);
        if (listing.listSegments().isEmpty()) {
            throw new FormatException(
                    "--archive is '" + archive + "', which holds no segment below " + Archive.getPrefix(shard));
        }
        ArchivedSegments segments = new ArchivedSegments(archive, listing, genesis.getOrigin(shard));
        try {
            return new ArchivedShard(genesis, shard, segments, listing, onWarning);
        } catch (IOException | VerificationException | RuntimeException e) {
            segments.close();
            throw e;
        }
    }

    public ConfigurationChain getConfigurations() {
        return chain;
    }

    public ArchivedSegments getSegments() {
        return segments;
    }

    /** Returns each signer's furthest record, by height. */
    public List<Expiry> listExpiries() {
        return expiries;
    }

    /** Returns the record that reaches furthest. It explains missing segments, and hides none that the archive holds. */
    @Nullable
    Expiry getExpiry() {
        return expiries.isEmpty() ? null : expiries.getLast();
    }

    String describeExpiry(Expiry expiry) {
        return expiry + (expiry.isSignerCurrent(chain) ? "" : ", with an admin key that is now retired");
    }

    /** Throws if an index shows that entries after the head were archived and are lost. */
    void checkTail() throws VerificationException {
        if (!gaps.isEmpty() && gaps.getLast().endIndex() > getHead().treeSize()) {
            throw new VerificationException("shard " + shard + ": the archive lacks " + gaps.getLast());
        }
    }

    public BlockHeader getHead() {
        return head.header();
    }

    @Override
    public List<LogEntry> readPage(long index, int maxBytes) throws VerificationException {
        checkNotExpired(index);
        return proveUnderNewest(
                index + 1,
                checkpoint -> verifier.verifyEntries(
                        checkpoint.toCertifiedCheckpoint(),
                        index,
                        PageBuilder.buildExcerpt(
                                segments.getHistory(), checkpoint.header().treeSize(), index, maxBytes)));
    }

    /** Returns the start of the log if the archive lacks the blocks around {@code sinceMillis}. */
    public RangeStart findRangeStart(long sinceMillis) throws IOException, VerificationException, InterruptedException {
        try {
            return RangeStart.find(this::findLastBefore, sinceMillis);
        } catch (HistoryUnavailableException e) {
            if (e.getReason() != HistoryUnavailableException.Reason.GAP) {
                throw e;
            }
            return RangeStart.LOG_START;
        }
    }

    /** Returns the last header whose log time is less than {@code timeMillis}, or null if there is none. */
    @Nullable
    BlockHeader findLastBefore(long timeMillis) throws IOException, VerificationException {
        return verifier.verifyTimeBoundary(
                        KeySearch.findTimeBoundary(segments.getHistory(), head, timeMillis)
                                .headers(),
                        timeMillis,
                        getHead().toCheckpoint())
                .orElse(null);
    }

    Receipt proveInclusion(long index, Leaf leaf) throws VerificationException {
        checkNotExpired(index);
        checkReachesSize(index + 1);
        Receipt receipt = proveUnderNewest(
                index + 1,
                checkpoint -> new Receipt(
                        index,
                        leaf,
                        MerkleProofs.buildInclusionProof(
                                segments.getHistory(),
                                index,
                                checkpoint.header().treeSize()),
                        checkpoint.toCertifiedCheckpoint()));
        receipt.verifyInclusion();
        return receipt;
    }

    /** Verifies that the newest tree extends that of {@code older}, and returns the proof. */
    public Response.Head proveConsistency(Checkpoint older) throws VerificationException {
        checkReachesSize(older.treeSize());
        return buildConsistencyProof(older, head);
    }

    /** Verifies that the entries up to {@code end} are those that {@link #readPage} returns. */
    void checkPrefix(Checkpoint end) throws VerificationException {
        checkReachesSize(end.treeSize());
        proveUnderNewest(end.treeSize(), checkpoint -> buildConsistencyProof(end, checkpoint));
    }

    /** Throws if the archive lacks {@code index} because of an expiry. */
    void checkNotExpired(long index) {
        Expiry expiry = getExpiry();
        if (expiry != null
                && index < expiry.header().treeSize()
                && gaps.stream().anyMatch(gap -> gap.firstIndex() <= index && index < gap.endIndex())) {
            throw new FormatException("shard " + shard + ": " + describeExpiry(expiry));
        }
    }

    /** Returns whether an expiry removed entries from {@code size} on, without which no proof extends a tree of that size. */
    boolean hasExpiredGapAfter(long size) {
        Expiry expiry = getExpiry();
        return expiry != null
                && size < expiry.header().treeSize()
                && gaps.stream()
                        .anyMatch(gap -> gap.endIndex() > size
                                && gap.firstIndex() < expiry.header().treeSize());
    }

    @Override
    public void close() throws IOException {
        segments.close();
    }

    private void checkReachesSize(long size) throws VerificationException {
        if (size > getHead().treeSize()) {
            throw new VerificationException("the archive of shard " + shard + " ends at size "
                    + getHead().treeSize() + ", but a receipt certifies at least size " + size);
        }
    }

    private Response.Head buildConsistencyProof(Checkpoint older, CertifiedHeader newer) throws VerificationException {
        Response.Head proof = PageBuilder.buildHead(segments.getHistory(), newer, older.treeSize());
        if (older.treeSize() > 0) {
            MerkleProofs.verifyConsistency(
                    older.treeSize(),
                    older.treeRoot(),
                    newer.header().treeSize(),
                    newer.header().summary().treeRoot(),
                    proof.consistencyProof());
        }
        return proof;
    }

    /** Proves under the head or, if that needs the hashes of a gap after the first {@code size} entries, under the last checkpoint before it. */
    private <T> T proveUnderNewest(long size, Prover<T> prover) throws VerificationException {
        try {
            return prover.proveUnder(head);
        } catch (HistoryUnavailableException e) {
            SegmentRange gap = gaps.stream()
                    .filter(candidate -> candidate.firstIndex() >= size)
                    .findFirst()
                    .orElse(null);
            if (e.getReason() != HistoryUnavailableException.Reason.GAP || gap == null) {
                throw e;
            }
            CertifiedHeader checkpoint = segments.getHistory().readCheckpoint(gap.firstHeight() - 1);
            if (checkpoint.header().treeSize() < size) {
                throw e;
            }
            if (!verifiedGapStarts.contains(checkpoint)) {
                checkpoint.verify(chain, shard);
            }
            T proof = prover.proveUnder(checkpoint);
            if (verifiedGapStarts.add(checkpoint)) {
                onWarning.accept("shard " + shard + ": the archive lacks " + gap
                        + ", so the entries before it are verified against the checkpoint of size "
                        + checkpoint.header().treeSize() + " instead of the newest");
            }
            return proof;
        }
    }
}
