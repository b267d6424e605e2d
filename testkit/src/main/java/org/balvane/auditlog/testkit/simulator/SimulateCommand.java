package org.balvane.auditlog.testkit.simulator;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds in parallel. */
@Command(name = "simulate", description = "Runs seeded simulations of the production replica under random faults.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SECONDS = 60;

    @Option(names = "--seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--count", description = "The number of consecutive seeds.")
    private long seedCount = 1;

    @Option(names = "--members", description = "Members per shard; 0 draws it from the seed.")
    private int memberCount;

    @Option(names = "--shards", description = "Shards; 0 draws it from the seed.")
    private int shardCount;

    @Option(names = "--changing-members", description = "Members join and leave; --members then counts all that can.")
    private boolean changesMembers;

    @Option(names = "--threads", description = "Seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Start no further seed after this many failures.")
    private int maxFailureCount = 10;

    @Option(names = "--max-seconds", description = "Start no further seed after this time.")
    private int maxSeconds = Integer.MAX_VALUE;

    @Option(
            names = {"-t", "--trace"},
            description = "Print faults and state changes; given twice, messages too.")
    private boolean[] traceLevel = new boolean[0];

    private final AtomicLong startedCount = new AtomicLong();
    private final AtomicInteger failureCount = new AtomicInteger();
    private final LongAdder simulatedMillis = new LongAdder();
    private final LongAdder eventCount = new LongAdder();
    private final Map<Integer, Long> seedCountsByMemberCount = new ConcurrentHashMap<>();
    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            IntStream.range(0, threadCount).forEach(i -> executor.execute(this::runSeeds));
            executor.shutdown();
            while (!executor.awaitTermination(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                printSummary();
            }
        }
        printSummary();
        return failureCount.get() == 0 ? 0 : 1;
    }

    private void runSeeds() {
        while (failureCount.get() < maxFailureCount && getElapsedSeconds() < maxSeconds) {
            long offset = startedCount.getAndIncrement();
            if (offset >= seedCount) {
                return;
            }
            runSeed(firstSeed + offset);
        }
    }

    private void runSeed(long seed) {
        try {
            Settings settings = changesMembers
                    ? RandomRun.drawChangingSettings(seed, memberCount, shardCount)
                    : RandomRun.drawSettings(seed, memberCount, shardCount);
            seedCountsByMemberCount.merge(settings.memberCount, 1L, Long::sum);
            if (traceLevel.length > 0) {
                System.out.println(settings);
                settings.trace = System.out::println;
                settings.tracesMessages = traceLevel.length > 1;
            }
            EventLoop loop = RandomRun.run(settings).getLoop();
            simulatedMillis.add(loop.getTimeMillis());
            eventCount.add(loop.getEventCount());
        } catch (RuntimeException | Error e) {
            failureCount.incrementAndGet();
            System.out.printf(
                    "FAILED seed %d: %s%n  replay: bin/testkit simulate --seed %d --members %d --shards %d%s --trace%n",
                    seed,
                    e instanceof Violation
                            ? e.getMessage()
                            : e + " at "
                                    + Arrays.stream(e.getStackTrace()).limit(4).toList(),
                    seed,
                    memberCount,
                    shardCount,
                    changesMembers ? " --changing-members" : "");
            if (traceLevel.length > 0) {
                e.printStackTrace(System.out);
            }
        }
    }

    private void printSummary() {
        System.out.printf(
                "%d seeds (by member count: %s), %d failed, %d simulated seconds, %d events, %d s%n",
                seedCountsByMemberCount.values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                new TreeMap<>(seedCountsByMemberCount),
                failureCount.get(),
                simulatedMillis.sum() / 1000,
                eventCount.sum(),
                getElapsedSeconds());
    }

    private long getElapsedSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    }
}
