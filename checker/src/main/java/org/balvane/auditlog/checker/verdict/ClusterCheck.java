package org.balvane.auditlog.checker.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.history.Event;
import org.balvane.auditlog.checker.history.FaultKind;

/** The second stage: checks the promises that span members. */
public final class ClusterCheck {
    private static final long MAX_PAUSE_MILLIS = 10_000;

    private final Findings findings = Findings.createEmpty();
    private final StringBuilder statistics = new StringBuilder();
    private final FaultTimeline timeline;
    private final long clockErrorMillis;

    /**
     * @param externalFaults faults that the members' runners did not inject themselves
     * @param clockErrorMillis the largest difference between two hosts' clocks
     */
    public ClusterCheck(List<MemberReport> reports, List<Event.Fault> externalFaults, long clockErrorMillis) {
        int memberCount = reports.getFirst().memberCount();
        List<Integer> members =
                reports.stream().map(MemberReport::member).sorted().toList();
        if (!members.equals(IntStream.range(0, memberCount).boxed().toList())) {
            throw new IllegalArgumentException(
                    "the reports are of members " + members + "; expected each of " + memberCount);
        }
        this.clockErrorMillis = clockErrorMillis;
        List<Event.Fault> faults = new ArrayList<>(externalFaults);
        Map<Integer, List<MemberReport.Shard>> logsByShard = new TreeMap<>();
        for (MemberReport report : reports) {
            findings.addAll(report.findings(), "member " + report.member() + ", ");
            faults.addAll(report.faults());
            report.shards()
                    .forEach(log -> logsByShard
                            .computeIfAbsent(log.shard(), _ -> new ArrayList<>())
                            .add(log));
        }
        timeline = new FaultTimeline(memberCount, faults, clockErrorMillis);
        logsByShard.forEach(this::checkShard);
    }

    public Findings getFindings() {
        return findings;
    }

    public String formatResult() {
        return statistics + findings.formatTable();
    }

    private void checkShard(int shard, List<MemberReport.Shard> logs) {
        List<Operation> operations = logs.stream()
                .flatMap(log -> log.operations().stream())
                .sorted(Comparator.comparingLong(Operation::startMillis))
                .toList();
        Findings shardFindings = Findings.createEmpty();
        checkLogs(logs, operations, shardFindings);
        checkConvictions(logs, shardFindings);
        checkFreshness(operations, clockErrorMillis, shardFindings);
        if (clockErrorMillis > 0) {
            logs.forEach(log -> checkFreshness(log.operations(), 0, shardFindings));
        }
        checkMinorities(operations, shardFindings);
        MemberReport.Shard log = logs.getFirst();
        statistics.append("shard %d: %d entries, %d terms, epoch %d, convicted %s; %s%n"
                .formatted(
                        shard,
                        log.treeSize(),
                        log.termCount(),
                        log.epoch(),
                        log.convictedMembers(),
                        checkProgress(operations, shardFindings)));
        findings.addAll(shardFindings, "shard " + shard + ": ");
    }

    private static void checkLogs(List<MemberReport.Shard> logs, List<Operation> operations, Findings findings) {
        long certifiedSize =
                operations.stream().mapToLong(Operation::certifiedSize).max().orElse(0);
        Map<Long, String> headerHashes = new HashMap<>();
        for (MemberReport.Shard log : logs) {
            findings.countCheck(Promise.P3);
            log.headerHashes().forEach((height, hash) -> {
                if (!headerHashes.computeIfAbsent(height, _ -> hash).equals(hash)) {
                    findings.addViolation(Promise.P3, "two final logs differ at height " + height);
                }
            });
            if (log.treeSize() < certifiedSize) {
                findings.addViolation(
                        Promise.P2, "a final log has " + log.treeSize() + " entries; a client saw " + certifiedSize);
            }
        }
    }

    private void checkConvictions(List<MemberReport.Shard> logs, Findings shardFindings) {
        Set<Integer> liars = timeline.findMembersWith(FaultKind.LYING);
        Set<Integer> equivocators = timeline.findMembersWith(FaultKind.EQUIVOCATED);
        for (MemberReport.Shard log : logs) {
            log.convictedMembers().forEach(_ -> shardFindings.countCheck(Promise.P6));
            if (!log.convictedMembers().containsAll(equivocators)
                    || !liars.containsAll(log.convictedMembers())
                    || !log.convictedMembers().equals(log.bannedMembers())) {
                shardFindings.addViolation(
                        Promise.P6,
                        "liars %s, equivocators %s, convicted %s, banned %s"
                                .formatted(liars, equivocators, log.convictedMembers(), log.bannedMembers()));
            }
        }
    }

    /** An append or confirmed read must lie beyond every checkpoint that any client held before it began. */
    private static void checkFreshness(List<Operation> operations, long errorMillis, Findings findings) {
        NavigableMap<Long, Long> certifiedSizesByTime = new TreeMap<>(Map.of(0L, 0L));
        operations.forEach(
                operation -> certifiedSizesByTime.merge(operation.endMillis(), operation.certifiedSize(), Math::max));
        long largestSize = 0;
        for (Map.Entry<Long, Long> entry : certifiedSizesByTime.entrySet()) {
            largestSize = Math.max(largestSize, entry.getValue());
            entry.setValue(largestSize);
        }
        for (Operation operation : operations) {
            long earlierSize = certifiedSizesByTime
                    .lowerEntry(operation.startMillis() - errorMillis)
                    .getValue();
            if (operation.needsQuorum() && operation.position() < earlierSize) {
                findings.addViolation(
                        operation.kind() == Operation.Kind.APPEND ? Promise.ORDER : Promise.P5,
                        operation + " began after a client held a checkpoint of size " + earlierSize);
            }
        }
    }

    private void checkMinorities(List<Operation> operations, Findings shardFindings) {
        List<Operation> isolated = operations.parallelStream()
                .filter(operation -> operation.kind() != Operation.Kind.UNCONFIRMED_READ)
                .filter(operation ->
                        !timeline.mayReachQuorum(operation.member(), operation.startMillis(), operation.startMillis()))
                .toList();
        for (Operation operation : isolated) {
            shardFindings.countCheck(Promise.P7);
            if (operation.needsQuorum()
                    && !timeline.mayReachQuorum(operation.member(), operation.startMillis(), operation.endMillis())) {
                shardFindings.addViolation(Promise.P7, operation + " succeeded without a reachable quorum");
            }
        }
    }

    /** Checks P8 for the side as a whole and for each of its members, and describes the longest pauses. */
    private String checkProgress(List<Operation> operations, Findings shardFindings) {
        List<Operation> appends = operations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.APPEND)
                .toList();
        long longestSidePause = 0;
        long longestMemberPause = 0;
        for (FaultTimeline.HealthyPeriod period : timeline.findHealthyPeriods()) {
            shardFindings.countCheck(Promise.P8);
            List<Operation> periodAppends = appends.stream()
                    .filter(append ->
                            append.startMillis() >= period.startMillis() && append.endMillis() <= period.endMillis())
                    .toList();
            longestSidePause =
                    Math.max(longestSidePause, checkPause(period, period.senders(), periodAppends, shardFindings));
            for (int member : period.senders()) {
                longestMemberPause =
                        Math.max(longestMemberPause, checkPause(period, Set.of(member), periodAppends, shardFindings));
            }
        }
        return "longest pause with a healthy quorum %d ms, of one member %d ms"
                .formatted(longestSidePause, longestMemberPause);
    }

    /** Returns the longest time from any instant of {@code period} until an append sent after it was saved. */
    private static long checkPause(
            FaultTimeline.HealthyPeriod period, Set<Integer> senders, List<Operation> appends, Findings findings) {
        long nextReceiptMillis = period.endMillis();
        long longestPause = 0;
        for (Operation append : appends.reversed()) {
            if (senders.contains(append.member())) {
                longestPause = Math.max(longestPause, nextReceiptMillis - append.startMillis());
                nextReceiptMillis = Math.min(nextReceiptMillis, append.endMillis());
            }
        }
        longestPause = Math.max(longestPause, nextReceiptMillis - period.startMillis());
        if (longestPause > MAX_PAUSE_MILLIS) {
            findings.addViolation(
                    Promise.P8, "members " + senders + " had no receipt for " + longestPause + " ms in " + period);
        }
        return longestPause;
    }
}
