package org.balvane.auditlog.testkit.history;

/** P4: each honest node's log verifies offline as one unbroken chain from genesis. */
final class ChainChecker {
    private ChainChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        for (NodeLog log : record.logs()) {
            verdict.require(
                    log.problems().isEmpty(),
                    () -> "member " + log.member() + ": " + log.problems().getFirst());
        }
    }
}
