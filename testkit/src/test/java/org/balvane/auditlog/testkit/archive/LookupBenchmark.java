package org.balvane.auditlog.testkit.archive;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.history.HistoryPolicy;

/**
 * Grows the empty log of a running cluster to each given size, and times complete lookups of keys with 100 entries that are spread over
 * the added part. Arguments: a client.toml, and the sizes in ascending order. Under a full-copy period it first waits until the entries are
 * coded. The system property {@code lookupCount} sets the number of timed lookups.
 */
public final class LookupBenchmark {
    private static final int MATCH_COUNT = 100;
    private static final int LOOKUP_COUNT = Integer.getInteger("lookupCount", 300);
    private static final int WARM_UP_COUNT = 20;

    private LookupBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        try (AuditLogClient client = AuditLogClient.open(
                ClientConfig.read(Path.of(arguments[0])), ClientOptions.DEFAULT.withPlaintext(true))) {
            long size = 0;
            for (int stage = 1; stage < arguments.length; stage++) {
                long entryCount = Long.parseLong(arguments[stage]) - size;
                int keyCount = (int) (entryCount / MATCH_COUNT);
                appendEntries(client, stage, keyCount);
                size += entryCount;
                while (findMatches(client, stage, 0).shards().stream()
                        .anyMatch(shard -> shard.size() - shard.indexedCount() >= 1024)) {
                    Thread.sleep(1000);
                }
                while (HistoryPolicy.find(client.getConfigurations().getNewest()) != null
                        && client.fetchStatus(0).get().codedSize() < size) {
                    Thread.sleep(1000);
                }
                timeLookups(client, stage, keyCount, size);
            }
        }
    }

    private static void appendEntries(AuditLogClient client, int stage, int keyCount) throws Exception {
        for (int round = 0; round < MATCH_COUNT; round++) {
            CompletableFuture<?>[] results = new CompletableFuture<?>[keyCount];
            for (int number = 0; number < keyCount; number++) {
                results[number] = client.append(new Entry(createKey(stage, number), Bytes.fromUtf8("access " + round)))
                        .thenAccept(_ -> {});
            }
            CompletableFuture.allOf(results).join();
        }
    }

    private static void timeLookups(AuditLogClient client, int stage, int keyCount, long size) throws Exception {
        Random random = new Random(stage);
        long[] durations = new long[LOOKUP_COUNT];
        for (int number = -WARM_UP_COUNT; number < LOOKUP_COUNT; number++) {
            long startNanos = System.nanoTime();
            var _ = findMatches(client, stage, random.nextInt(keyCount));
            durations[Math.max(0, number)] = System.nanoTime() - startNanos;
        }
        Arrays.sort(durations);
        System.out.printf(
                Locale.ROOT,
                "%d entries: p50 %.0f ms, p99 %.0f ms, maximum %.0f ms%n",
                size,
                durations[LOOKUP_COUNT / 2] / 1e6,
                durations[LOOKUP_COUNT * 99 / 100] / 1e6,
                durations[LOOKUP_COUNT - 1] / 1e6);
    }

    private static LookupVerdict findMatches(AuditLogClient client, int stage, int number) throws Exception {
        LookupVerdict verdict = client.findMatches(LookupQuery.forKeys(createKey(stage, number)), _ -> {});
        if (!verdict.isComplete() || verdict.matchCount() != MATCH_COUNT) {
            throw new IllegalStateException("the verdict is " + verdict.formatLine() + "; expected 100 entries");
        }
        return verdict;
    }

    private static Bytes createKey(int stage, int number) {
        return Bytes.fromUtf8("Patient/" + stage + "-" + number);
    }
}
