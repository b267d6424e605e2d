package org.balvane.auditlog.cli.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.balvane.auditlog.cli.bench.history.Event;
import org.balvane.auditlog.cli.bench.history.HistoryWriter;
import org.balvane.auditlog.cli.bench.result.ReceiptRun;
import org.balvane.auditlog.cli.bench.result.Tallies;
import org.balvane.auditlog.cli.bench.workload.PlannedEntry;
import org.balvane.auditlog.cli.bench.workload.Workload;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;

/** Sends each entry of a workload at its planned time, whatever became of the earlier ones, and records the outcome. */
public final class LoadGenerator {
    /** Entries that fall due within one sleep share a wake-up. Their wait counts as latency. */
    private static final long MIN_SLEEP_NANOS = 1_000_000;

    private final ClientPool clients;
    private final Tallies tallies;
    private final @Nullable HistoryWriter history;

    // Guarded by this.
    private final @Nullable RunDigest[][] openRuns;
    private final List<ReceiptRun> finishedRuns = new ArrayList<>();
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private long completedCount;
    private long expectedCount = -1;

    private volatile long maxSendLagNanos;

    public LoadGenerator(ClientPool clients, Tallies tallies, @Nullable HistoryWriter history) {
        this.clients = clients;
        this.tallies = tallies;
        this.history = history;
        this.openRuns = new RunDigest[tallies.getShardCount()][tallies.getMemberCount()];
    }

    /** Returns once every entry has a receipt or an error. {@code startNanos} is a value of {@link System#nanoTime}. */
    public void run(Workload workload, long startNanos, Duration warmup) throws IOException, InterruptedException {
        long measuredFromNanos = startNanos + warmup.toNanos();
        long sentCount = 0;
        for (PlannedEntry planned = workload.takeNext(); planned != null; planned = workload.takeNext()) {
            long plannedNanos = startNanos + planned.offsetNanos();
            long nowNanos = System.nanoTime();
            while (nowNanos < plannedNanos) {
                LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, plannedNanos - nowNanos));
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                nowNanos = System.nanoTime();
            }
            if (plannedNanos >= measuredFromNanos && nowNanos - plannedNanos > maxSendLagNanos) {
                maxSendLagNanos = nowNanos - plannedNanos;
            }
            sendEntry(planned, plannedNanos - measuredFromNanos, nowNanos, measuredFromNanos);
            sentCount++;
        }
        synchronized (this) {
            expectedCount = sentCount;
            while (completedCount < expectedCount) {
                wait();
            }
        }
    }

    double getMaxSendLagMillis() {
        return Math.round(maxSendLagNanos / 1e5) / 10.0;
    }

    synchronized Map<String, Long> getErrorCounts() {
        return new TreeMap<>(errorCounts);
    }

    /** Returns all receipts in compact form. Call it once, after {@link #run}. */
    synchronized List<ReceiptRun> finishRuns() {
        for (@Nullable RunDigest[] shardRuns : openRuns) {
            for (RunDigest run : shardRuns) {
                if (run != null) {
                    finishedRuns.add(run.finish());
                }
            }
        }
        return finishedRuns;
    }

    private void sendEntry(PlannedEntry planned, long relativeNanos, long sentNanos, long measuredFromNanos)
            throws IOException, InterruptedException {
        var _ = clients.getClient(planned.member())
                .append(planned.entry(), Duration.ZERO)
                .whenComplete((saved, error) -> {
                    long nowNanos = System.nanoTime();
                    try {
                        if (error == null) {
                            int length = planned.entry().data().length();
                            tallies.recordReceipt(
                                    saved.getShard(),
                                    planned.member(),
                                    planned.isFlood(),
                                    length,
                                    relativeNanos,
                                    nowNanos - measuredFromNanos);
                            recordReceipt(planned, saved, sentNanos, nowNanos);
                        } else {
                            int shard = clients.getClient(planned.member())
                                    .computeShard(planned.entry().key());
                            tallies.recordError(
                                    shard,
                                    planned.member(),
                                    planned.isFlood(),
                                    relativeNanos,
                                    nowNanos - measuredFromNanos);
                            recordError(planned, shard, sentNanos, error);
                        }
                    } finally {
                        countCompletion();
                    }
                });
    }

    private void recordReceipt(PlannedEntry planned, SavedEntry saved, long sentNanos, long completedNanos) {
        if (history != null) {
            history.write(new Event.Saved(
                    planned.member(),
                    saved.getShard(),
                    history.toMicros(sentNanos),
                    history.toMicros(completedNanos),
                    Hash.compute(planned.entry().data()).toString(),
                    saved.getIndex(),
                    history.writeCheckpoint(saved.getCheckpoint())));
        }
        long producer = saved.getProducer().toLong();
        synchronized (this) {
            RunDigest run = openRuns[saved.getShard()][planned.member()];
            if (run == null || !run.isContinuedBy(producer, saved.getSequence())) {
                if (run != null) {
                    finishedRuns.add(run.finish());
                }
                run = new RunDigest(saved.getShard(), producer, saved.getSequence());
                openRuns[saved.getShard()][planned.member()] = run;
            }
            run.add(saved.getIndex(), saved.getLeafHash());
        }
    }

    private void recordError(PlannedEntry planned, int shard, long sentNanos, Throwable error) {
        String reason = error instanceof AppendException failure
                ? failure.getReason().name().toLowerCase(Locale.ROOT)
                : error.toString();
        if (history != null) {
            history.write(new Event.Unconfirmed(
                    planned.member(),
                    shard,
                    history.toMicros(sentNanos),
                    Hash.compute(planned.entry().data()).toString(),
                    !(error instanceof AppendException failure) || failure.mayBeSaved(),
                    reason));
        }
        synchronized (this) {
            errorCounts.merge(reason, 1L, Long::sum);
        }
    }

    private synchronized void countCompletion() {
        if (++completedCount == expectedCount) {
            notifyAll();
        }
    }
}
