package org.balvane.auditlog.testkit.history;

import java.util.List;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.loadgen.history.Event;

/** P7: while a shard is split or short of nodes, only a side with a quorum saves appends or answers default reads. */
final class MinorityChecker {
    private MinorityChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        for (History.Period period : record.history().listPeriods()) {
            List<Integer> majority = period.conditions().sides().stream()
                    .filter(side -> side.size() >= record.computeQuorum())
                    .findFirst()
                    .orElse(List.of());
            if (majority.size() < record.chain().getNewest().getMemberCount()) {
                checkPeriod(record, period, majority, verdict);
            }
        }
    }

    private static void checkPeriod(
            ShardRecord record, History.Period period, List<Integer> majority, Verdict verdict) {
        History history = record.history();
        long startUs = period.startUs() + record.clockErrorUs();
        long endUs = period.endUs() - record.clockErrorUs();
        for (Event.Saved saved : history.saved) {
            if (saved.sentUs() >= startUs && saved.sentUs() < endUs) {
                MemberSet signers =
                        history.getCheckpoint(saved.checkpoint()).signatures().signers();
                verdict.require(
                        saved.completedUs() >= endUs
                                || majority.stream().filter(signers::contains).count() >= record.computeQuorum(),
                        () -> saved + " was signed by " + signers + " during " + period.conditions());
            }
        }
        for (Event.Read read : history.listHonestReads()) {
            if (read.confirmed() && read.sentUs() >= startUs && read.completedUs() < endUs) {
                verdict.require(
                        majority.contains(read.node()), () -> read + " was answered during " + period.conditions());
            }
        }
    }
}
