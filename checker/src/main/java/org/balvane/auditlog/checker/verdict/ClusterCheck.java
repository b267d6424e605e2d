package org.balvane.auditlog.checker.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.history.Event;

/** The second stage: checks the promises that span members. */
public final class ClusterCheck {
    private static final long MAX_PAUSE_MILLIS = 10_000;

    private final Findings findings = Findings.createEmpty();
    private final StringBuilder statistics = new StringBuilder();
    private final FaultTimeline timeline;
    private final List<Operation> warmAppends = new ArrayList<>();
    private final long clockErrorMillis;
    private final boolean isExternal;

    /**
     * @param externalFaults faults that the members' runners did not inject themselves
     * @param clockErrorMillis the largest difference between two hosts' clocks
     */
    public ClusterCheck(List<MemberReport> reports, List<Event.Fault> externalFaults, long clockErrorMillis) {
        List<Integer> members =
                reports.stream().map(MemberReport::member).sorted().toList();
        isExternal = members.equals(List.of(MemberReport.EXTERNAL));
        this.clockErrorMillis = clockErrorMillis;
        List<Event.Fault> faults = new ArrayList<>(externalFaults);
        Map<Integer, List<MemberReport.Shard>> logsByShard = new TreeMap<>();
        for (MemberReport report : reports) {
            findings.addAll(report.findings(), isExternal ? "" : "member " + report.member() + ", ");
            faults.addAll(report.faults());
            report.shards()
                    .forEach(log -> logsByShard
                            .computeIfAbsent(log.shard(), _ -> new ArrayList<>())
                            .add(log));
        }
        VoterTimeline voters =
                new VoterTimeline(logsByShard.values(), reports.getFirst().memberCount(), clockErrorMillis);
        int memberCount = Math.max(voters.getSlotCount(), isExternal ? 0 : members.size());
        if (!isExternal
                && !members.equals(IntStream.range(0, memberCount).boxed().toList())) {
            throw new IllegalArgumentException(
                    "the reports are of members " + members + "; expected each of " + memberCount);
        }
        timeline = new FaultTimeline(memberCount, voters, faults, clockErrorMillis);
        logsByShard.forEach(this::checkShard);
        statistics.append(ConvictionCheck.checkConvictions(reports, timeline, findings));
    }

    /** Adds a violation for each append that failed or took over {@code maxMillis}, whatever the faults. */
    public void checkLongestWait(long maxMillis) {
        for (Operation append : warmAppends) {
            if (append.kind() == Operation.Kind.FAILED_APPEND || append.getDurationMillis() > maxMillis) {
                findings.addViolation(Promise.P8, append + " was not saved within " + maxMillis + " ms");
            }
        }
    }

    public Findings getFindings() {
        return findings;
    }

    FaultTimeline getTimeline() {
        return timeline;
    }

    public String formatResult() {
        return statistics + findings.formatTable();
    }

    private void checkShard(int shard, List<MemberReport.Shard> logs) {
        List<Operation> operations = logs.stream()
                .flatMap(log -> log.operations().stream())
                .sorted(Comparator.comparingLong(Operation::startUs))
                .toList();
        Findings shardFindings = Findings.createEmpty();
        checkLogs(
                logs.stream()
                        .filter(log -> !isExternal || !log.headerHashes().isEmpty())
                        .toList(),
                operations,
                shardFindings);
        checkFreshness(operations, clockErrorMillis, shardFindings);
        // The operations of one member's report share a clock; those of external clients need not.
        if (clockErrorMillis > 0 && !isExternal) {
            logs.forEach(log -> checkFreshness(log.operations(), 0, shardFindings));
        }
        checkMinorities(operations, shardFindings);
        MemberReport.Shard log = logs.getFirst();
        List<Operation> appends = Pauses.selectWarmAppends(operations);
        warmAppends.addAll(appends);
        statistics.append(
                "shard %d: %d entries, %d terms, epoch %d, convicted %s; longest pause in a healthy quorum %d ms; longest wait %d ms, %d appends failed%n"
                        .formatted(
                                shard,
                                log.treeSize(),
                                log.termCount(),
                                log.epochs().size() - 1,
                                log.convictedMembers(),
                                checkProgress(operations, shardFindings),
                                appends.stream()
                                        .mapToLong(Operation::getDurationMillis)
                                        .max()
                                        .orElse(0),
                                appends.stream()
                                        .filter(append -> append.kind() == Operation.Kind.FAILED_APPEND)
                                        .count()));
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

    /** An append or confirmed read must lie beyond every checkpoint that any client held before it began. */
    private static void checkFreshness(List<Operation> operations, long errorMillis, Findings findings) {
        NavigableMap<Long, Long> certifiedSizesByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
        operations.forEach(
                operation -> certifiedSizesByTime.merge(operation.endUs(), operation.certifiedSize(), Math::max));
        long largestSize = 0;
        for (Map.Entry<Long, Long> entry : certifiedSizesByTime.entrySet()) {
            largestSize = Math.max(largestSize, entry.getValue());
            entry.setValue(largestSize);
        }
        for (Operation operation : operations) {
            long earlierSize = certifiedSizesByTime
                    .lowerEntry(operation.startUs() - 1000 * errorMillis)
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
                .filter(operation -> !timeline.mayReachQuorum(operation, operation.getStartMillis()))
                .toList();
        for (Operation operation : isolated) {
            shardFindings.countCheck(Promise.P7);
            if (operation.needsQuorum() && !timeline.mayReachQuorum(operation, operation.getEndMillis())) {
                shardFindings.addViolation(Promise.P7, operation + " succeeded without a reachable quorum");
            }
        }
    }

    /** Checks P8 for each member, and returns the longest pause. */
    private long checkProgress(List<Operation> operations, Findings shardFindings) {
        Map<Integer, List<Operation>> appendsByMember = Pauses.groupAppendsByMember(operations);
        long longestPause = 0;
        List<FaultTimeline.HealthyPeriod> healthyPeriods = timeline.findHealthyPeriods(isExternal);
        for (FaultTimeline.HealthyPeriod period : healthyPeriods) {
            shardFindings.countCheck(Promise.P8);
            long pause = Pauses.measureLongest(
                    appendsByMember.getOrDefault(period.member(), List.of()),
                    period.startMillis(),
                    period.endMillis(),
                    period.endMillis(),
                    !isExternal,
                    timeline::findPauseCauseMillis);
            if (pause > MAX_PAUSE_MILLIS) {
                shardFindings.addViolation(Promise.P8, "no new receipt for " + pause + " ms in " + period);
            }
            longestPause = Math.max(longestPause, pause);
        }
        // A slow quorum may have less capacity than the load. It must resume too, but a backlog may grow.
        for (FaultTimeline.HealthyPeriod period : timeline.findConnectedPeriods(isExternal)) {
            if (!healthyPeriods.contains(period)) {
                shardFindings.countCheck(Promise.P8);
                long pause = Pauses.measureLongestWithoutReceipt(
                        appendsByMember.getOrDefault(period.member(), List.of()),
                        period.startMillis(),
                        period.endMillis(),
                        timeline::findPauseCauseMillis);
                if (pause > MAX_PAUSE_MILLIS) {
                    shardFindings.addViolation(
                            Promise.P8, "no receipt from a slow quorum for " + pause + " ms in " + period);
                }
            }
        }
        return longestPause;
    }
}
