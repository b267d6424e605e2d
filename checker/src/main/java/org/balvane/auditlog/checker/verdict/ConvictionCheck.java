package org.balvane.auditlog.checker.verdict;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;

/** P6 across members: every log of every shard convicts and bans each provable equivocator, and no honest member. */
final class ConvictionCheck {
    /** Time for the recipients to compare their headers, and to store and relay the proof. */
    private static final long PROOF_MILLIS = 2000;

    private ConvictionCheck() {}

    /** Returns a line of statistics. */
    static String checkConvictions(List<MemberReport> reports, FaultTimeline timeline, Findings findings) {
        Set<Integer> equivocators = new TreeSet<>(timeline.findMembersWith(FaultKind.EQUIVOCATED));
        Set<Integer> liars = new TreeSet<>(timeline.findMembersWith(FaultKind.LYING));
        liars.addAll(equivocators);
        Set<Integer> provableMembers = new TreeSet<>();
        reports.stream()
                .flatMap(report -> report.equivocations().stream())
                .filter(equivocation -> isProvable(equivocation, timeline))
                .forEach(equivocation -> provableMembers.add(equivocation.member()));
        reports.forEach(report -> provableMembers.addAll(report.expectedBans()));
        equivocators.addAll(provableMembers);
        List<MemberReport.Shard> logs =
                reports.stream().flatMap(report -> report.shards().stream()).toList();
        Set<Integer> expectedMembers = new TreeSet<>(provableMembers);
        logs.forEach(log -> expectedMembers.addAll(log.convictedMembers()));
        for (MemberReport.Shard log : logs) {
            expectedMembers.forEach(_ -> findings.countCheck(Promise.P6));
            if (!log.convictedMembers().equals(expectedMembers)
                    || !log.bannedMembers().equals(expectedMembers)
                    || !liars.containsAll(expectedMembers)) {
                findings.addViolation(
                        Promise.P6,
                        "shard %d: liars %s, expected %s, convicted %s, banned %s"
                                .formatted(
                                        log.shard(),
                                        liars,
                                        expectedMembers,
                                        log.convictedMembers(),
                                        log.bannedMembers()));
            }
        }
        return "members %s sent conflicting proposals; those of %s had to yield a proof%n"
                .formatted(equivocators, provableMembers);
    }

    /** Returns whether two of the headers must have reached connected honest nodes, which then had time to sync them. */
    private static boolean isProvable(Event.Equivocation equivocation, FaultTimeline timeline) {
        long timeMillis = equivocation.timeMillis();
        BitSet quorum = timeline.findStableQuorum(timeMillis, timeMillis + PROOF_MILLIS, Set.of(equivocation.member()));
        long deliveredCount = equivocation.recipients().stream()
                .filter(members -> members.stream().anyMatch(quorum::get))
                .count();
        return quorum.get(equivocation.member()) && deliveredCount >= 2;
    }
}
