package org.balvane.auditlog.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.jspecify.annotations.Nullable;

/** Verifies the entries of one page against a verified checkpoint, and their times against a certified header chain. */
final class PageVerifier {
    private PageVerifier() {}

    static List<LogEntry> verify(
            ShardContext shard, CertifiedCheckpoint head, long firstIndex, @Nullable LogExcerpt excerpt)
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
                Leaf leaf = new Leaf(run.producer(), sequence++, previousHash, Hash.compute(entry.data()), entry.key());
                previousHash = leaf.computeHash();
                leaves.add(leaf);
                leafHashes.write(previousHash);
            }
        }
        ProvenRun proven = ProvenRun.verify(head, firstIndex, leafHashes.toBytes(), excerpt.proof());
        Iterator<BlockHeader> headers = verifyHeaders(shard, excerpt.headers(), firstIndex, firstIndex + leaves.size())
                .iterator();
        BlockHeader header = headers.next();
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
                        entry.data(),
                        header.summary().timeMillis()));
            }
        }
        return Collections.unmodifiableList(entries);
    }

    /** An entry's block is the first whose tree holds it, so the chain must start before {@code firstIndex} was added. */
    private static List<BlockHeader> verifyHeaders(
            ShardContext shard, CertifiedRange range, long firstIndex, long endIndex) throws VerificationException {
        List<BlockHeader> headers = shard.getVerified().verifyHeaders(range, shard.getShard());
        if (headers.getFirst().treeSize() > firstIndex || headers.getLast().treeSize() < endIndex) {
            throw new VerificationException(
                    "the headers span tree sizes " + headers.getFirst().treeSize() + " to "
                            + headers.getLast().treeSize() + "; expected " + firstIndex + " to " + endIndex);
        }
        return headers;
    }
}
