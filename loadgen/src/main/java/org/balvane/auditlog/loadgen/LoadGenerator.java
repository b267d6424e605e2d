package org.balvane.auditlog.loadgen;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.loadgen.result.ReceiptRun;
import org.balvane.auditlog.loadgen.result.Tallies;
import org.balvane.auditlog.loadgen.workload.PlannedEntry;
import org.balvane.auditlog.loadgen.workload.Workload;
import org.jspecify.annotations.Nullable;

/** Sends each entry of a workload at its planned time, whatever became of the earlier ones, and records the outcome. */
public final class LoadGenerator {
    /** Entries that fall due within one sleep share a wake-up. Their wait counts as latency. */
    private static final long MIN_SLEEP_NANOS = 1_000_000;

    private record ShardProducer(int shard, ProducerId producer) {}

    private final AppendTarget target;
    private final Tallies tallies;
    private final @Nullable HistoryWriter history;

    // Guarded by this.
    private final Map<ShardProducer, RunCollector> collectors = new LinkedHashMap<>();
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private long completedCount;
    private long expectedCount = -1;

    private volatile long maxSendLagNanos;

    public LoadGenerator(AppendTarget target, Tallies tallies, @Nullable HistoryWriter history) {
        this.target = target;
        this.tallies = tallies;
        this.history = history;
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
        return collectors.values().stream()
                .flatMap(collector -> collector.finishRuns().stream())
                .toList();
    }

    private void sendEntry(PlannedEntry planned, long relativeNanos, long sentNanos, long measuredFromNanos)
            throws IOException, InterruptedException {
        var _ = target.appendEntry(planned.member(), planned.entry()).handle((saved, error) -> {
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
                    int shard = tallies.getShardCount() == 1
                            ? 0
                            : Entry.computeShard(planned.entry().key(), tallies.getShardCount());
                    tallies.recordError(
                            shard, planned.member(), planned.isFlood(), relativeNanos, nowNanos - measuredFromNanos);
                    recordError(
                            planned,
                            shard,
                            sentNanos,
                            error instanceof CompletionException
                                    ? Objects.requireNonNullElse(error.getCause(), error)
                                    : error);
                }
            } finally {
                countCompletion();
            }
            return null;
        });
    }

    private void recordReceipt(PlannedEntry planned, AppendTarget.Result saved, long sentNanos, long completedNanos) {
        if (history != null) {
            history.write(new Event.Saved(
                    planned.member(),
                    saved.getShard(),
                    history.toMicros(sentNanos),
                    history.toMicros(completedNanos),
                    Hash.compute(planned.entry().data()).toString(),
                    saved.index(),
                    history.writeCheckpoint(saved.certified()),
                    null));
        }
        synchronized (this) {
            collectors
                    .computeIfAbsent(new ShardProducer(saved.getShard(), saved.producer()), _ -> new RunCollector())
                    .addResult(saved);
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
