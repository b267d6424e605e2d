package org.balvane.auditlog.node;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Runs computations on the event loop while they take a small share of a core, and otherwise on a pool. Handing a task to
 * another thread costs two wake-ups, and moves its data to another core's cache (journal/wake-ups.md). Thread-safe.
 */
final class ComputeExecutor implements Executor {
    /** The loop may compute for one part in this many of its time. */
    static final int LOOP_SHARE_DIVISOR = 4;

    /** The computing beyond that share which the loop takes in one burst: the decoding and validation of an ordinary block. */
    static final long BURST_NANOS = 5_000_000;

    /** After a long overload, the pool keeps the tasks for at most this long. */
    static final long MAX_BACKLOG_NANOS = 1_000_000_000;

    private final Executor eventLoop;
    private final Executor pool;
    private final LongSupplier nanoClock;

    /** When the loop's share would have covered all tasks so far, wherever they ran. */
    private long coveredNanos;

    ComputeExecutor(Executor eventLoop, Executor pool, LongSupplier nanoClock) {
        this.eventLoop = eventLoop;
        this.pool = pool;
        this.nanoClock = nanoClock;
        coveredNanos = nanoClock.getAsLong();
    }

    @Override
    public void execute(Runnable task) {
        Runnable timedTask = () -> runTimed(task);
        if (isShareUsed()) {
            pool.execute(timedTask);
        } else {
            // The tasks that are ahead in the loop's queue may use the share up.
            eventLoop.execute(() -> {
                if (isShareUsed()) {
                    pool.execute(timedTask);
                } else {
                    timedTask.run();
                }
            });
        }
    }

    private void runTimed(Runnable task) {
        long startNanos = nanoClock.getAsLong();
        try {
            task.run();
        } finally {
            recordTask(startNanos, nanoClock.getAsLong());
        }
    }

    private synchronized boolean isShareUsed() {
        return coveredNanos - nanoClock.getAsLong() > LOOP_SHARE_DIVISOR * BURST_NANOS;
    }

    private synchronized void recordTask(long startNanos, long endNanos) {
        long backlogNanos = Math.max(0, coveredNanos - startNanos) + LOOP_SHARE_DIVISOR * (endNanos - startNanos);
        coveredNanos = startNanos + Math.min(backlogNanos, endNanos - startNanos + MAX_BACKLOG_NANOS);
    }
}
