package org.balvane.auditlog.testkit.history;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Answers how long, from any moment, it took until an append sent at or after that moment was saved. */
final class Responsiveness {
    static final long NEVER = Long.MAX_VALUE;

    /** From the send time of every append to the earliest completion among those sent then or later. */
    private final NavigableMap<Long, Long> earliestCompletions = new TreeMap<>();

    /** A wait that began with the append sent at {@code sentUs}. */
    record Wait(long sentUs, long durationUs) {}

    Responsiveness(History history) {
        history.unconfirmed.forEach(append -> earliestCompletions.put(append.sentUs(), NEVER));
        history.saved.forEach(saved -> earliestCompletions.merge(saved.sentUs(), saved.completedUs(), Math::min));
        long earliestUs = NEVER;
        for (Map.Entry<Long, Long> entry : earliestCompletions.descendingMap().entrySet()) {
            earliestUs = Math.min(earliestUs, entry.getValue());
            entry.setValue(earliestUs);
        }
    }

    /** Returns the longest wait that began in {@code period}, counted up to the period's end at most. */
    Wait findLongestWait(History.Period period) {
        Wait longest = new Wait(period.startUs(), 0);
        for (Map.Entry<Long, Long> entry :
                earliestCompletions.subMap(period.startUs(), period.endUs()).entrySet()) {
            long durationUs = Math.min(entry.getValue(), period.endUs()) - entry.getKey();
            if (durationUs > longest.durationUs()) {
                longest = new Wait(entry.getKey(), durationUs);
            }
        }
        return longest;
    }
}
