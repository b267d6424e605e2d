package org.balvane.auditlog.cli.source;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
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
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.node.service.KeySearch;
import org.balvane.auditlog.node.service.PageBuilder;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ArchiveListing;
import org.balvane.auditlog.storage.ArchivedSegments;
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
    private final @Nullable Expiry expiry;
    private final SegmentRange expectedRange;
    private final ConfigurationChain chain;
    private final CertifiedHeader head;
    private final PageVerifier verifier;

    private ArchivedShard(ConfigurationChain genesis, int shard, ArchivedSegments segments, ArchiveListing listing)
            throws IOException, VerificationException {
        this.shard = shard;
        this.segments = segments;
        expiry = listing.readExpiry(genesis);
        expectedRange = listing.getExpectedRange();
        SegmentRange newest = segments.listRanges().getLast();
        head = segments.readEnd(newest);
        List<SignedConfiguration> successors = segments.readConfigurations(newest);
        if (successors.size() < head.header().epoch()) {
            successors = segments.useSegment(newest, file -> Audit.verifySegment(genesis, shard, file))
                    .configurations()
                    .getSuccessors();
        }
        chain = genesis.extendAll(successors);
        head.toCertifiedCheckpoint().verify(chain, shard);
        verifier = new PageVerifier(chain, shard);
    }

    public static ArchivedShard open(Archive archive, ConfigurationChain genesis, int shard)
            throws IOException, VerificationException {
        FormatException.checkRange("--shard", shard, 0, genesis.getNewest().shardCount() - 1);
        ArchiveListing listing = ArchiveListing.read(archive, shard);
        if (listing.listSegments().isEmpty()) {
            throw new FormatException(
                    "--archive is '" + archive + "', which holds no segment below " + Archive.getPrefix(shard));
        }
        ArchivedSegments segments = new ArchivedSegments(archive, listing, genesis.getOrigin(shard));
        try {
            return new ArchivedShard(genesis, shard, segments, listing);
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

    public @Nullable Expiry getExpiry() {
        return expiry;
    }

    SegmentRange getExpectedRange() {
        return expectedRange;
    }

    BlockHeader getHead() {
        return head.header();
    }

    @Override
    public List<LogEntry> readPage(long index, int maxBytes) throws VerificationException {
        checkNotExpired(index);
        return verifier.verifyEntries(
                head.toCertifiedCheckpoint(),
                index,
                PageBuilder.buildExcerpt(segments.getHistory(), getHead().treeSize(), index, maxBytes));
    }

    /** Returns the start of the log if the archive lacks the blocks around {@code sinceMillis}. */
    public RangeStart findRangeStart(long sinceMillis) throws IOException, VerificationException, InterruptedException {
        try {
            return RangeStart.find(this::findLastBefore, sinceMillis);
        } catch (HistoryUnavailableException e) {
            if (e.getReason() != HistoryUnavailableException.Reason.GAP) {
                throw e;
            }
            return new RangeStart(0, 0);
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
        Receipt receipt = new Receipt(
                index,
                leaf,
                MerkleProofs.buildInclusionProof(
                        segments.getHistory(), index, getHead().treeSize()),
                head.toCertifiedCheckpoint());
        receipt.verifyInclusion();
        return receipt;
    }

    /** Verifies that the newest tree extends that of {@code older}, and returns the proof. */
    public Response.Head proveConsistency(Checkpoint older) throws VerificationException {
        checkReachesSize(older.treeSize());
        Response.Head proof = PageBuilder.buildHead(segments.getHistory(), head, older.treeSize());
        if (older.treeSize() > 0) {
            MerkleProofs.verifyConsistency(
                    older.treeSize(),
                    older.treeRoot(),
                    getHead().treeSize(),
                    getHead().summary().treeRoot(),
                    proof.consistencyProof());
        }
        return proof;
    }

    void checkNotExpired(long index) {
        if (expiry != null && index < expiry.header().treeSize()) {
            throw new FormatException("shard " + shard + ": " + expiry);
        }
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
}
