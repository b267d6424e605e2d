package org.balvane.auditlog.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.jspecify.annotations.Nullable;

/** Verifies the entries of one page against a verified checkpoint, and their times against a certified header chain. */
public final class PageVerifier {
    private final VerifiedState verified;
    private final int shard;

    /** Creates a verifier for pages from another source than a client's nodes, such as an archive. Thread-safe. */
    public PageVerifier(ConfigurationChain chain, int shard) {
        this(new VerifiedState(chain, new CheckpointCache(), _ -> {}), shard);
    }

    PageVerifier(VerifiedState verified, int shard) {
        this.verified = verified;
        this.shard = shard;
    }

    /** Verifies that {@code range} spans the log time {@code timeMillis} or reaches {@code head}, and returns the last header before that time. */
    public Optional<BlockHeader> verifyTimeBoundary(CertifiedRange range, long timeMillis, Checkpoint head)
            throws VerificationException, UnavailableException {
        List<BlockHeader> headers = verified.verifyHeaders(range, shard);
        List<BlockHeader> earlier = headers.stream()
                .takeWhile(header -> header.summary().timeMillis() < timeMillis)
                .toList();
        if (earlier.isEmpty() && headers.getFirst().height() > 1) {
            throw new VerificationException("the headers start after log time " + timeMillis);
        }
        if (earlier.size() == headers.size() && headers.getLast().height() < head.height()) {
            throw new UnavailableException("the headers end before height " + head.height());
        }
        return earlier.reversed().stream().findFirst();
    }

    /** Returns the entries of {@code excerpt}. The caller has verified the signatures of {@code head}. */
    public List<LogEntry> verifyEntries(CertifiedCheckpoint head, long firstIndex, @Nullable LogExcerpt excerpt)
            throws VerificationException {
        return verifyEntries(head, firstIndex, excerpt, null);
    }

    /** Unless {@code member} is null, the excerpt has only the hashes of other members' data, and their entries get none. */
    List<LogEntry> verifyEntries(
            CertifiedCheckpoint head, long firstIndex, @Nullable LogExcerpt excerpt, @Nullable Integer member)
            throws VerificationException {
        if (excerpt == null) {
            if (firstIndex < head.checkpoint().treeSize()) {
                throw new VerificationException("the page omits index " + firstIndex + " of tree size "
                        + head.checkpoint().treeSize());
            }
            return List.of();
        }
        List<Leaf> leaves = new ArrayList<>();
        Encoder leafHashes = new Encoder();
        for (LogExcerpt.Run run : excerpt.runs()) {
            long sequence = run.start().nextSequence();
            Hash previousHash = run.start().lastLeafHash();
            for (Entry entry : run.entries()) {
                Hash entryHash = hasData(run, member) ? Hash.compute(entry.data()) : readHash(entry.data());
                Leaf leaf = new Leaf(run.producer(), sequence++, previousHash, entryHash, entry.key());
                previousHash = leaf.computeHash();
                leaves.add(leaf);
                leafHashes.write(previousHash);
            }
        }
        ProvenRun proven = ProvenRun.verify(head, firstIndex, leafHashes.toBytes(), excerpt.proof());
        Iterator<BlockHeader> headers = verifyHeaders(excerpt.headers(), firstIndex, firstIndex + leaves.size())
                .iterator();
        BlockHeader header = headers.next();
        ConfigurationChain configurations = verified.getConfigurations();
        List<LogEntry> entries = new ArrayList<>(leaves.size());
        for (LogExcerpt.Run run : excerpt.runs()) {
            for (Entry entry : run.entries()) {
                long index = firstIndex + entries.size();
                while (header.treeSize() <= index) {
                    header = headers.next();
                }
                entries.add(new LogEntry(
                        proven,
                        index,
                        leaves.get(entries.size()),
                        hasData(run, member) ? entry.data() : Bytes.EMPTY,
                        header,
                        excerpt.headers(),
                        configurations));
            }
        }
        return Collections.unmodifiableList(entries);
    }

    private static boolean hasData(LogExcerpt.Run run, @Nullable Integer member) {
        return member == null || run.producer().member() == member;
    }

    private static Hash readHash(Bytes data) throws VerificationException {
        if (data.length() != Hash.LENGTH) {
            throw new VerificationException(
                    "an entry of another member has " + data.length() + " bytes; expected its hash");
        }
        return Hash.fromBytes(data);
    }

    /** An entry's block is the first whose tree holds it, so the chain must start before {@code firstIndex} was added. */
    private List<BlockHeader> verifyHeaders(CertifiedRange range, long firstIndex, long endIndex)
            throws VerificationException {
        List<BlockHeader> headers = verified.verifyHeaders(range, shard);
        if (headers.getFirst().treeSize() > firstIndex || headers.getLast().treeSize() < endIndex) {
            throw new VerificationException(
                    "the headers span tree sizes " + headers.getFirst().treeSize() + " to "
                            + headers.getLast().treeSize() + "; expected " + firstIndex + " to " + endIndex);
        }
        for (BlockHeader header : headers) {
            // A disclosure needs the certificate of the entry's own epoch, which an honest node always sends.
            if (header.treeSize() > firstIndex
                    && header.epoch() != headers.getLast().epoch()) {
                throw new VerificationException("the headers span epochs " + header.epoch() + " to "
                        + headers.getLast().epoch() + "; expected one");
            }
        }
        return headers;
    }
}
