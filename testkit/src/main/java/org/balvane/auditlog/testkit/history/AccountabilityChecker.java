package org.balvane.auditlog.testkit.history;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;

/** P6: each equivocator has a verifiable proof in the log and never leads after it, and no honest member is banned. */
final class AccountabilityChecker {
    private AccountabilityChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        ReferenceLog log = record.reference();
        if (log == null) {
            return;
        }
        MemberSet banned = MemberSet.EMPTY;
        for (BlockHeader header : log.headers) {
            MemberSet earlier = banned;
            banned = banned.union(header.summary().banned());
            verdict.require(
                    !earlier.contains(header.leader()),
                    () -> "banned member " + header.leader() + " leads at height " + header.height());
            verdict.require(
                    banned.equals(header.summary().banned()),
                    () -> "a ban of " + earlier + " is lifted at height " + header.height());
        }
        MemberSet honestBanned = banned.subtract(record.history().liars);
        verdict.require(honestBanned.isEmpty(), () -> "honest members " + honestBanned + " are banned");
        for (int member : record.history().equivocators) {
            verdict.require(
                    banned.contains(member)
                            && log.evidence.stream().anyMatch(proof -> isProofAgainst(record, proof, member)),
                    () -> "member " + member + " equivocated, but the log lacks a valid proof or the ban");
        }
    }

    private static boolean isProofAgainst(ShardRecord record, Evidence proof, int member) {
        try {
            proof.verify(record.chain());
            return proof.getAccused() == member;
        } catch (VerificationException e) {
            return false;
        }
    }
}
