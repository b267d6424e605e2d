package org.balvane.auditlog.testkit.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What one checker found. Thread-safe. */
final class Verdict {
    private static final int MAX_EXAMPLE_COUNT = 3;

    private final List<String> examples = new ArrayList<>();
    private long checkCount;
    private long violationCount;

    synchronized void require(boolean isSatisfied, Supplier<String> violation) {
        checkCount++;
        if (!isSatisfied && violationCount++ < MAX_EXAMPLE_COUNT) {
            examples.add(violation.get());
        }
    }

    synchronized boolean hasViolations() {
        return violationCount > 0;
    }

    @Override
    public synchronized String toString() {
        if (violationCount > 0) {
            return "VIOLATED in " + violationCount + " of " + checkCount + " checks\n    "
                    + String.join("\n    ", examples);
        }
        return checkCount == 0 ? "not exercised" : "holds in " + checkCount + " checks";
    }
}
