package org.balvane.auditlog.node.service;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.format.merkle.SubtreeSource;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;

/** Compares a resubmitted bundle with the stored log. Blocks on the disk. */
final class ReceiptLookup {
    private ReceiptLookup() {}

    /**
     * Returns receipts for the leaves from {@code firstSequence} to {@code endSequence}, exclusive, up to the first that
     * differs from the log, and then the proof of that conflict. The tree of {@code certified} holds all these numbers.
     */
    static List<Response> findAnswers(
            LogHistory history,
            CertifiedCheckpoint certified,
            ProducerId producer,
            SubmittedLeaves leaves,
            long firstSequence,
            long endSequence) {
        long treeSize = certified.checkpoint().treeSize();
        List<IncludedRun> runs = new ArrayList<>();
        List<Response> answers = new ArrayList<>();
        for (long sequence = firstSequence; sequence < endSequence; ) {
            long index = findLeafIndex(history, producer, sequence);
            int matchCount = countMatches(
                    history, leaves, sequence, index, (int) Math.min(endSequence - sequence, treeSize - index));
            if (matchCount == 0) {
                try {
                    answers.add(new Response.Conflict(new Receipt(
                            index,
                            history.readBlockOfLeaf(index).getLeaf(index),
                            MerkleProofs.buildInclusionProof(history, index, treeSize),
                            certified)));
                } catch (HistoryUnavailableException _) {
                    answers.add(new Response.PrunedConflict(sequence));
                }
                break;
            }
            runs.add(new IncludedRun(
                    sequence, index, matchCount, RangeProof.build(history, index, index + matchCount, treeSize)));
            sequence += matchCount;
        }
        if (!runs.isEmpty()) {
            answers.addFirst(new Response.Receipts(certified, runs));
        }
        return answers;
    }

    static long findLeafIndex(LogHistory history, ProducerId producer, long sequence) {
        return history.findLeafIndex(producer, sequence)
                .orElseThrow(() -> new RefusalException(
                        RefusalReason.HISTORY_MISSING, "the node lacks old entries of producer " + producer));
    }

    /**
     * Returns how many consecutive leaves from {@code index} are the submitted ones. A leaf commits to its producer's
     * earlier leaves, so a binary search over the tree suffices, and it works after the entries are pruned.
     */
    private static int countMatches(
            SubtreeSource tree, SubmittedLeaves leaves, long sequence, long index, int maxCount) {
        int low = 0;
        int high = maxCount;
        for (int count = high; low < high; count = (low + high + 1) >>> 1) {
            if (tree.getSubtreeRoot(0, index + count - 1).equals(leaves.getLeafHash(sequence + count - 1))) {
                low = count;
            } else {
                high = count - 1;
            }
        }
        return low;
    }
}
