package org.balvane.auditlog.loadgen.workload;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.balvane.auditlog.format.Entry;
import org.jspecify.annotations.Nullable;

/** A stream of entries in order of their planned send times. */
public interface Workload {
    /** Returns the next entry, or null at the end. */
    @Nullable
    PlannedEntry takeNext();

    /** Returns the entries whose keys route to one of {@code shards}. */
    default Workload selectShards(List<Integer> shards, int shardCount) {
        return shards.size() == shardCount
                ? this
                : select(planned ->
                        shards.contains(Entry.computeShard(planned.entry().key(), shardCount)));
    }

    /** Returns the entries that are planned for {@code offset} or later. */
    default Workload skipUntil(Duration offset) {
        long offsetNanos = offset.toNanos();
        return select(planned -> planned.offsetNanos() >= offsetNanos);
    }

    private Workload select(Predicate<PlannedEntry> predicate) {
        return () -> {
            PlannedEntry next;
            do {
                next = takeNext();
            } while (next != null && !predicate.test(next));
            return next;
        };
    }

    /** Returns the entries of both workloads in order of time. */
    static Workload merge(Workload first, Workload second) {
        return new Workload() {
            private @Nullable PlannedEntry firstHead = first.takeNext();
            private @Nullable PlannedEntry secondHead = second.takeNext();

            @Override
            public @Nullable PlannedEntry takeNext() {
                PlannedEntry next;
                if (secondHead == null || (firstHead != null && firstHead.offsetNanos() <= secondHead.offsetNanos())) {
                    next = firstHead;
                    firstHead = first.takeNext();
                } else {
                    next = secondHead;
                    secondHead = second.takeNext();
                }
                return next;
            }
        };
    }
}
