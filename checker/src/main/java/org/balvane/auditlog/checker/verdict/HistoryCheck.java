package org.balvane.auditlog.checker.verdict;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.proof.Header;
import org.balvane.auditlog.checker.proof.ProofException;
import org.balvane.auditlog.checker.proof.ShardLog;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;

/**
 * Both stages for one shard and the history of external clients, such as load generators. Those reach every node, so P8
 * covers every honest member's client, and P7 is judged by the signers of a receipt.
 */
public final class HistoryCheck {
    private final ShardLog log;
    private final ClusterCheck check;
    private final String periodTable;

    /** {@code logDirectories} are the data directories of any number of stopped honest nodes. */
    public HistoryCheck(
            Epoch genesis, int shard, List<Event> history, List<Path> logDirectories, long clockErrorMillis) {
        Findings findings = Findings.createEmpty();
        // A node seals no segment without entries, so the logs of an unused shard cannot be replayed.
        boolean isUsed = history.stream().anyMatch(event -> event instanceof Event.Call call && call.shard() == shard);
        log = logDirectories.parallelStream()
                .filter(_ -> isUsed)
                .map(directory -> readLog(genesis, shard, directory, findings))
                .reduce(new ShardLog(genesis, shard), (first, second) -> compareLogs(first, second, findings));
        Map<Integer, Long> firstLieMillis = findFirstLies(history);
        List<Event> events = history.stream()
                .filter(event -> !(event instanceof Event.Read read)
                        || read.completedUs() / 1000 + clockErrorMillis
                                < firstLieMillis.getOrDefault(read.node(), Long.MAX_VALUE))
                .toList();
        MemberReport.Shard result = new ShardCheck(MemberReport.EXTERNAL, shard, log, findings).checkHistory(events);
        MemberReport report =
                MemberCheck.createReport(genesis, MemberReport.EXTERNAL, events, List.of(result), findings);

        long endMillis = result.operations().stream()
                .mapToLong(Operation::getEndMillis)
                .max()
                .orElse(0);
        List<Event.Fault> clientFaults = new ArrayList<>();
        for (int member = 0; member < genesis.getMemberCount(); member++) {
            clientFaults.add(new Event.Fault(member, FaultKind.CLIENT_DOWN, true, List.of(), 0, 0));
            if (!firstLieMillis.containsKey(member)) {
                clientFaults.add(new Event.Fault(member, FaultKind.CLIENT_DOWN, false, List.of(), 0, 0));
                clientFaults.add(new Event.Fault(member, FaultKind.CLIENT_DOWN, true, List.of(), endMillis, endMillis));
            }
        }
        check = new ClusterCheck(List.of(report), clientFaults, clockErrorMillis);
        periodTable = PeriodTable.format(
                events, result.operations(), firstLieMillis.keySet(), check.getTimeline(), endMillis);
    }

    /** Returns when each member that ever lied began to. The promises about honest nodes do not cover it. */
    public static Map<Integer, Long> findFirstLies(List<Event> history) {
        Map<Integer, Long> startsByMember = new HashMap<>();
        for (Event event : history) {
            if (event instanceof Event.Fault fault && fault.kind() == FaultKind.LYING) {
                startsByMember.merge(fault.member(), fault.startMillis(), Math::min);
            }
        }
        return startsByMember;
    }

    public Findings getFindings() {
        return check.getFindings();
    }

    /** Returns the headers of the longest log. */
    public List<Header> getHeaders() {
        return log.getHeaders();
    }

    public String formatResult() {
        return periodTable + check.formatResult();
    }

    private static ShardLog readLog(Epoch genesis, int shard, Path directory, Findings findings) {
        try {
            return new ShardLog(genesis, shard, List.of(directory));
        } catch (IOException | ProofException e) {
            findings.addViolation(Promise.P4, directory + ": " + e);
            return new ShardLog(genesis, shard);
        }
    }

    /** Returns the longer log, of which the other must be a prefix. A header's hash covers all blocks below it. */
    private static ShardLog compareLogs(ShardLog first, ShardLog second, Findings findings) {
        int commonHeight =
                Math.min(first.getHeaders().size(), second.getHeaders().size());
        if (commonHeight > 0) {
            findings.countCheck(Promise.P3);
            if (!first.getHeaders()
                    .get(commonHeight - 1)
                    .getHash()
                    .equals(second.getHeaders().get(commonHeight - 1).getHash())) {
                findings.addViolation(Promise.P3, "two final logs differ at height " + commonHeight);
            }
        }
        return first.getHeaders().size() >= second.getHeaders().size() ? first : second;
    }
}
