package org.balvane.auditlog.loadgen;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.loadgen.result.RunResult;
import org.balvane.auditlog.loadgen.result.Tallies;
import org.balvane.auditlog.loadgen.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * One generator's part of a run: the load, and the terms and resource use at both ends of the measured period.
 *
 * @param observer the client that asks for the terms
 * @param startTime when the warm-up starts, or null for as soon as possible
 */
public record Measurement(
        LocalCluster cluster,
        AppendTarget target,
        AuditLogClient observer,
        MemberSet senders,
        List<Integer> shards,
        @Nullable Instant startTime,
        Duration warmup,
        Duration duration) {
    public RunResult run(Workload workload, @Nullable HistoryWriter history)
            throws IOException, InterruptedException, ExecutionException {
        Configuration configuration = observer.getConfigurations().getNewest();
        Tallies tallies = new Tallies(configuration.shardCount(), configuration.getSlotCount(), duration);
        LoadGenerator generator = new LoadGenerator(target, tallies, history);
        // A node's first scrape loads classes, which must not count as the cost of the load.
        var _ = new UsageMeter(cluster);
        List<Long> startTerms = fetchPerShard(ShardStatus::term);

        Instant now = Instant.now();
        long nowNanos = System.nanoTime();
        Instant start = startTime == null ? now.plusMillis(100) : startTime;
        if (start.plus(warmup).isBefore(now)) {
            throw new FormatException("--start-at plus --warmup was "
                    + Duration.between(start.plus(warmup), now).toMillis()
                    + " ms in the past once the clients had connected");
        }
        Duration delay = Duration.between(now, start);
        ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
        try {
            long firstNanos = delay.plus(warmup).toNanos();
            Future<UsageMeter> first = timer.schedule(() -> new UsageMeter(cluster), firstNanos, TimeUnit.NANOSECONDS);
            Future<UsageMeter> last = timer.schedule(
                    () -> new UsageMeter(cluster), firstNanos + duration.toNanos(), TimeUnit.NANOSECONDS);
            generator.run(
                    workload.skipUntil(delay.negated()).selectShards(shards, configuration.shardCount()),
                    nowNanos + delay.toNanos(),
                    warmup);
            UsageMeter end = last.get();
            List<Long> leaderChanges =
                    fetchPerShard(status -> status.countLeaderChangesSince(startTerms.get(status.shard())));
            return new RunResult(
                    Domain.FORMAT_VERSION,
                    observer.getConfigurations().getGenesisHash().toString(),
                    start.plus(warmup).toEpochMilli(),
                    duration.toNanos() / 1000,
                    IntStream.of(senders.toArray()).boxed().toList(),
                    shards,
                    tallies.encode(),
                    leaderChanges,
                    end.getNodeUsageSince(first.get()),
                    end.getOwnCpuSecondsSince(first.get()),
                    generator.getMaxSendLagMillis(),
                    generator.getErrorCounts(),
                    generator.finishRuns());
        } finally {
            timer.shutdownNow();
        }
    }

    /** Returns {@code getValue} of each shard's status, or 0 for one that is not in {@code shards}. */
    private List<Long> fetchPerShard(Function<ShardStatus, Long> getValue) {
        List<CompletableFuture<Long>> values = IntStream.range(0, observer.getShardCount())
                .mapToObj(shard -> shards.contains(shard)
                        ? observer.fetchStatus(shard).thenApply(getValue)
                        : CompletableFuture.completedFuture(0L))
                .toList();
        return values.stream().map(CompletableFuture::join).toList();
    }
}
