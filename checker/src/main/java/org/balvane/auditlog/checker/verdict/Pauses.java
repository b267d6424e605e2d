package org.balvane.auditlog.checker.verdict;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** Measures how long clients waited until a newly sent append was saved. All lists are in order of start time. */
final class Pauses {
    private static final long WARM_UP_US = 10_000_000;

    private Pauses() {}

    static Map<Integer, List<Operation>> groupAppendsByMember(List<Operation> operations) {
        return operations.stream().filter(Operation::isAppend).collect(Collectors.groupingBy(Operation::member));
    }

    /** Returns the appends after the start of the run's processes and each member's first receipt, which waits for its own. */
    static List<Operation> selectWarmAppends(List<Operation> operations) {
        Map<Integer, Long> firstReceiptsUs = operations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.APPEND)
                .collect(Collectors.toMap(Operation::member, Operation::endUs, Math::min));
        long warmUs = firstReceiptsUs.values().stream().min(Long::compare).orElse(0L) + WARM_UP_US;
        return operations.stream()
                .filter(operation -> operation.isAppend()
                        && operation.startUs()
                                >= Math.max(warmUs, firstReceiptsUs.getOrDefault(operation.member(), 0L)))
                .toList();
    }

    /**
     * Returns the longest time, counted up to {@code cutoffMillis}, from a send between {@code startMillis} and {@code
     * endMillis} until that append or a later one was saved.
     *
     * @param isLoadSteady whether a pause begins at any instant instead, so that a client that stops sending is noticed
     * @param getCountedStart maps the time at which a pause began to the time from which it counts
     */
    static long measureLongest(
            List<Operation> appends,
            long startMillis,
            long endMillis,
            long cutoffMillis,
            boolean isLoadSteady,
            LongUnaryOperator getCountedStart) {
        long nextReceiptMillis = cutoffMillis;
        long longestPause = 0;
        for (Operation append : appends.reversed()) {
            if (append.getStartMillis() < startMillis) {
                break;
            }
            long laterReceiptMillis = nextReceiptMillis;
            if (append.kind() == Operation.Kind.APPEND) {
                nextReceiptMillis = Math.min(nextReceiptMillis, append.getEndMillis());
            }
            if (append.getStartMillis() < endMillis) {
                longestPause = Math.max(
                        longestPause,
                        (isLoadSteady ? laterReceiptMillis : nextReceiptMillis)
                                - getCountedStart.applyAsLong(append.getStartMillis()));
            }
        }
        return isLoadSteady ? Math.max(longestPause, nextReceiptMillis - startMillis) : longestPause;
    }

    /** Returns the longest time, within the interval, from a send until the next receipt of any of {@code appends}. */
    static long measureLongestWithoutReceipt(
            List<Operation> appends, long startMillis, long endMillis, LongUnaryOperator getCountedStart) {
        NavigableSet<Long> receiptsMillis = appends.stream()
                .filter(append -> append.kind() == Operation.Kind.APPEND)
                .map(Operation::getEndMillis)
                .collect(Collectors.toCollection(TreeSet::new));
        receiptsMillis.add(endMillis);
        return appends.stream()
                .mapToLong(Operation::getStartMillis)
                .filter(sentMillis -> sentMillis >= startMillis && sentMillis < endMillis)
                .map(sentMillis -> Objects.requireNonNull(receiptsMillis.ceiling(sentMillis))
                        - getCountedStart.applyAsLong(sentMillis))
                .max()
                .orElse(0);
    }
}
