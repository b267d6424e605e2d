package org.balvane.auditlog.testkit.history;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.loadgen.history.Event;

/** P1: an entry is reported as saved only under a checkpoint that covers it and that a quorum of its shard signed. */
final class QuorumReceiptChecker {
    private QuorumReceiptChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        History history = record.history();
        Map<String, Long> signatureCounts = history.saved.parallelStream()
                .map(Event.Saved::checkpoint)
                .distinct()
                .collect(Collectors.toMap(
                        Function.identity(), id -> countValidSignatures(record, history.getCheckpoint(id))));
        for (Event.Saved saved : history.saved) {
            long signatureCount = signatureCounts.getOrDefault(saved.checkpoint(), 0L);
            long treeSize =
                    history.getCheckpoint(saved.checkpoint()).checkpoint().treeSize();
            verdict.require(
                    signatureCount >= record.computeQuorum() && saved.index() < treeSize,
                    () -> saved + " has " + signatureCount + " valid signatures over " + treeSize + " entries");
        }
    }

    private static long countValidSignatures(ShardRecord record, CertifiedCheckpoint certified) {
        Checkpoint checkpoint = certified.checkpoint();
        try {
            Committee committee = record.chain().findCommittee(checkpoint.origin(), checkpoint.epoch());
            return certified.signatures().toMap().entrySet().stream()
                    .filter(entry ->
                            committee.isSignedBy(entry.getKey(), checkpoint.getSignedMessage(), entry.getValue()))
                    .count();
        } catch (VerificationException e) {
            return 0;
        }
    }
}
