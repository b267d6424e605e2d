package org.balvane.auditlog.cli.bench.workload;

import org.jspecify.annotations.Nullable;

/** A stream of entries in order of their planned send times. */
public interface Workload {
    /** Returns the next entry, or null at the end. */
    @Nullable
    PlannedEntry takeNext();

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
