package org.balvane.auditlog.checker.verdict;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How often each promise was checked and violated, with the first violations of each. */
public record Findings(
        Map<Promise, Long> checkCounts, Map<Promise, Long> violationCounts, Map<Promise, List<String>> examples) {
    private static final int MAX_EXAMPLE_COUNT = 6;

    public static Findings createEmpty() {
        return new Findings(new EnumMap<>(Promise.class), new EnumMap<>(Promise.class), new EnumMap<>(Promise.class));
    }

    public Set<Promise> getViolatedPromises() {
        return violationCounts.keySet();
    }

    public String formatTable() {
        StringBuilder table = new StringBuilder();
        for (Promise promise : Promise.values()) {
            long checkCount = checkCounts.getOrDefault(promise, 0L);
            String result = violationCounts.containsKey(promise)
                    ? "VIOLATED " + violationCounts.get(promise)
                    : checkCount == 0 ? "not exercised" : "held";
            table.append("%-12s %-14s %9d %s%n".formatted(promise, result, checkCount, promise.subject));
            examples.getOrDefault(promise, List.of()).forEach(example -> table.append("    %s%n".formatted(example)));
        }
        return table.toString();
    }

    public synchronized void countCheck(Promise promise) {
        checkCounts.merge(promise, 1L, Long::sum);
    }

    public synchronized void addViolation(Promise promise, String detail) {
        violationCounts.merge(promise, 1L, Long::sum);
        addExample(promise, detail);
    }

    void addAll(Findings other, String prefix) {
        other.checkCounts.forEach((promise, count) -> checkCounts.merge(promise, count, Long::sum));
        other.violationCounts.forEach((promise, count) -> violationCounts.merge(promise, count, Long::sum));
        other.examples.forEach((promise, details) -> details.forEach(detail -> addExample(promise, prefix + detail)));
    }

    private void addExample(Promise promise, String detail) {
        List<String> details = examples.computeIfAbsent(promise, _ -> new ArrayList<>());
        if (details.size() < MAX_EXAMPLE_COUNT) {
            details.add(detail);
        }
    }
}
