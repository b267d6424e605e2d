package org.balvane.auditlog.testkit.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.loadgen.history.Event;

/** Answers how long, from any moment, it took until an append sent at or after that moment was saved. */
final class Responsiveness {
    private static final long NEVER = Long.MAX_VALUE;

    /** From the send time of every append to the earliest completion among those sent then or later. */
    private final NavigableMap<Long, Long> earliestCompletions = new TreeMap<>();

    /** A wait that began with the append sent at {@code sentUs}. */
    record Wait(long sentUs, long durationUs) {}

    private Responsiveness(List<Event.Append> appends) {
        appends.forEach(append -> earliestCompletions.merge(
                append.sentUs(), append instanceof Event.Saved saved ? saved.completedUs() : NEVER, Math::min));
        long earliestUs = NEVER;
        for (Map.Entry<Long, Long> entry : earliestCompletions.descendingMap().entrySet()) {
            earliestUs = Math.min(earliestUs, entry.getValue());
            entry.setValue(earliestUs);
        }
    }

    /** Counts the appends of all members together. */
    static Responsiveness ofShard(History history) {
        return new Responsiveness(streamAppends(history).toList());
    }

    /** Counts each honest member's appends apart, by member number. */
    static Map<Integer, Responsiveness> ofHonestMembers(History history) {
        return streamAppends(history)
                .filter(append -> !history.liars.contains(append.member()))
                .collect(Collectors.groupingBy(
                        Event.Append::member,
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), Responsiveness::new)));
    }

    /** Returns the longest wait that began from {@code startUs} to {@code endUs}, counted up to {@code cutoffUs}. */
    Wait findLongestWait(long startUs, long endUs, long cutoffUs) {
        Wait longest = new Wait(startUs, 0);
        for (Map.Entry<Long, Long> entry :
                earliestCompletions.subMap(startUs, endUs).entrySet()) {
            long durationUs = Math.min(entry.getValue(), cutoffUs) - entry.getKey();
            if (durationUs > longest.durationUs()) {
                longest = new Wait(entry.getKey(), durationUs);
            }
        }
        return longest;
    }

    private static Stream<Event.Append> streamAppends(History history) {
        return Stream.concat(history.saved.stream(), history.unconfirmed.stream());
    }
}
