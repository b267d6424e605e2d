package org.balvane.auditlog.checker.verdict;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.proof.ProofException;
import org.balvane.auditlog.checker.proof.ShardLog;
import org.balvane.auditlog.history.Event;

/** The first stage: checks one member's history against the final logs of its own nodes. */
public final class MemberCheck {
    private MemberCheck() {}

    /** {@code logDirectories} has, for each shard, the data directory and any archive. */
    public static MemberReport checkMember(
            Epoch genesis, int member, List<Event> history, List<List<Path>> logDirectories) throws IOException {
        Findings findings = Findings.createEmpty();
        List<MemberReport.Shard> shards = new ArrayList<>();
        for (int shard = 0; shard < genesis.getShardCount(); shard++) {
            findings.countCheck(Promise.RECOVERY);
            ShardLog log;
            try {
                log = new ShardLog(genesis, shard, logDirectories.get(shard));
            } catch (ProofException e) {
                findings.addViolation(Promise.P4, "shard " + shard + ": " + e.getMessage());
                continue;
            }
            shards.add(new ShardCheck(member, shard, log, findings).checkHistory(history));
        }
        return createReport(genesis, member, history, shards, findings);
    }

    static MemberReport createReport(
            Epoch genesis, int member, List<Event> history, List<MemberReport.Shard> shards, Findings findings) {
        Set<Integer> expectedBans = new TreeSet<>();
        List<Event.Fault> faults = new ArrayList<>();
        List<Event.Equivocation> equivocations = new ArrayList<>();
        for (Event event : history) {
            if (event instanceof Event.Fault fault) {
                faults.add(fault);
            } else if (event instanceof Event.Equivocation equivocation) {
                equivocations.add(equivocation);
            } else if (event instanceof Event.ExpectedBan ban) {
                expectedBans.add(ban.member());
            } else if (event instanceof Event.Defect defect) {
                findings.addViolation(Promise.RECOVERY, defect.toString());
            }
        }
        return new MemberReport(
                member, genesis.getMemberCount(), findings, faults, equivocations, expectedBans, shards);
    }
}
