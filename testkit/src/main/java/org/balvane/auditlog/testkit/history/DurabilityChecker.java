package org.balvane.auditlog.testkit.history;

import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.loadgen.history.Event;

/** P2: a saved entry never vanishes, moves or repeats, and one that the client reported as not saved is absent. */
final class DurabilityChecker {
    private DurabilityChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        History history = record.history();
        ReferenceLog log = record.reference();
        Map<Long, Event.Saved> savedByIndex = new HashMap<>();
        for (Event.Saved saved : history.saved) {
            Event.Saved other = savedByIndex.put(saved.index(), saved);
            verdict.require(other == null, () -> saved + " has the index of " + other);
            if (log != null) {
                String found = log.findEntryHash(saved.index());
                verdict.require(
                        saved.entryHash().equals(found),
                        () -> saved + " is not in the final log, which holds " + (found == null ? "nothing" : found)
                                + " there");
            }
        }
        if (log != null) {
            checkMultiplicity(history, log, verdict);
        }
    }

    private static void checkMultiplicity(History history, ReferenceLog log, Verdict verdict) {
        Map<String, Integer> allowedCounts = new HashMap<>();
        history.saved.forEach(saved -> allowedCounts.merge(saved.entryHash(), 1, Integer::sum));
        history.unconfirmed.forEach(
                append -> allowedCounts.merge(append.entryHash(), append.mayBeSaved() ? 1 : 0, Integer::sum));
        // Earlier entries may come from an earlier replay of the same trace.
        long firstIndex =
                history.saved.stream().mapToLong(Event.Saved::index).min().orElse(0);
        for (long index = firstIndex; index < log.entryHashes.size(); index++) {
            String hash = log.findEntryHash(index);
            Integer remainingCount = allowedCounts.computeIfPresent(hash, (_, count) -> count - 1);
            long position = index;
            verdict.require(
                    remainingCount == null || remainingCount >= 0,
                    () -> "entry " + hash + " at index " + position + " is in the log more often than it was accepted");
        }
    }
}
