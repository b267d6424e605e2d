package org.balvane.auditlog.checker.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.balvane.auditlog.history.Event;

/** Formats what external clients saw in each period between faults. */
final class PeriodTable {
    private static final String ROW = "%7s %7s %7s %8s %7s %8s %8s %8s %9s %6s %7s  %s%n";

    /** Shorter periods are the transitions of a fault. Their pauses count toward the next period. */
    private static final long MIN_PERIOD_MILLIS = 500;

    /** {@code healthyCount} is the size of the healthy quorum, or 0. */
    private record Row(long startMillis, long endMillis, int healthyCount, String cause) {}

    private PeriodTable() {}

    static String format(
            List<Event> history,
            List<Operation> operations,
            Set<Integer> liars,
            FaultTimeline timeline,
            long endMillis) {
        List<Row> rows = listRows(history, timeline, endMillis);
        if (rows.isEmpty()) {
            return "";
        }
        List<Operation> appends = operations.stream()
                .filter(Operation::isAppend)
                .sorted(Comparator.comparingLong(Operation::startUs))
                .toList();
        Map<Integer, List<Operation>> appendsByMember = new HashMap<>(Pauses.groupAppendsByMember(appends));
        appendsByMember.keySet().removeAll(liars);
        StringBuilder table = new StringBuilder(ROW.formatted(
                "from s",
                "for s",
                "healthy",
                "saved",
                "errors",
                "p50 ms",
                "p99 ms",
                "pause ms",
                "member ms",
                "reads",
                "refused",
                "after"));
        long printedUntilMillis = 0;
        for (Row row : rows) {
            if (row.endMillis() - row.startMillis() < MIN_PERIOD_MILLIS) {
                continue;
            }
            long pausesFromMillis = printedUntilMillis;
            printedUntilMillis = row.endMillis();
            long cutoffMillis = row.healthyCount() == 0
                    ? row.endMillis()
                    : rows.stream()
                            .filter(later -> later.healthyCount() == 0 && later.startMillis() >= row.endMillis())
                            .mapToLong(Row::startMillis)
                            .min()
                            .orElse(endMillis);
            ToLongFunction<List<Operation>> measurePause = sent -> Pauses.measureLongest(
                    sent, pausesFromMillis, row.endMillis(), cutoffMillis, false, LongUnaryOperator.identity());
            List<Operation> begun = operations.stream()
                    .filter(operation -> operation.getStartMillis() >= row.startMillis()
                            && operation.getStartMillis() < row.endMillis())
                    .toList();
            long[] latencies = begun.stream()
                    .filter(operation -> operation.kind() == Operation.Kind.APPEND)
                    .mapToLong(append -> (append.endUs() - append.startUs()) / 1000)
                    .sorted()
                    .toArray();
            table.append(ROW.formatted(
                    roundToSeconds(row.startMillis() - rows.getFirst().startMillis()),
                    roundToSeconds(row.endMillis() - row.startMillis()),
                    row.healthyCount() == 0 ? "-" : row.healthyCount(),
                    latencies.length,
                    countKind(begun, Operation.Kind.FAILED_APPEND),
                    latencies.length == 0 ? "" : latencies[latencies.length / 2],
                    latencies.length == 0 ? "" : latencies[(int) (latencies.length * 0.99)],
                    measurePause.applyAsLong(appends),
                    appendsByMember.values().stream()
                            .mapToLong(measurePause)
                            .max()
                            .orElse(0),
                    countKind(begun, Operation.Kind.CONFIRMED_READ) + countKind(begun, Operation.Kind.UNCONFIRMED_READ),
                    countKind(begun, Operation.Kind.FAILED_READ),
                    row.cause()));
        }
        return table.toString();
    }

    private static List<Row> listRows(List<Event> history, FaultTimeline timeline, long lastEndMillis) {
        List<Row> rows = new ArrayList<>();
        long endMillis = lastEndMillis;
        for (Event.Period period : history.stream()
                .filter(Event.Period.class::isInstance)
                .map(Event.Period.class::cast)
                .sorted(Comparator.comparingLong(Event.Period::startMillis))
                .toList()
                .reversed()) {
            long middleMillis = (period.startMillis() + endMillis) / 2;
            rows.addFirst(new Row(
                    period.startMillis(),
                    endMillis,
                    timeline.findStableQuorum(middleMillis, middleMillis, Set.of())
                            .cardinality(),
                    period.cause()));
            endMillis = period.startMillis();
        }
        return rows;
    }

    private static long countKind(List<Operation> operations, Operation.Kind kind) {
        return operations.stream().filter(operation -> operation.kind() == kind).count();
    }

    private static double roundToSeconds(long millis) {
        return Math.round(millis / 100.0) / 10.0;
    }
}
