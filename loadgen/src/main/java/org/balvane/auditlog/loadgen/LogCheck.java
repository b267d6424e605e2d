package org.balvane.auditlog.loadgen;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.loadgen.result.ReceiptRun;

/** Checks that one shard's log holds the leaf of every receipt at the receipt's index. */
public final class LogCheck {
    private record Comparison(ReceiptRun expected, RunDigest found) {}

    /** By producer, then by first sequence number. */
    private final Map<Long, NavigableMap<Long, Comparison>> comparisons = new HashMap<>();

    LogCheck(List<ReceiptRun> runs) throws VerificationException {
        for (ReceiptRun run : runs) {
            Comparison comparison =
                    new Comparison(run, new RunDigest(run.shard(), run.producer(), run.firstSequence()));
            if (comparisons
                            .computeIfAbsent(run.producer(), _ -> new TreeMap<>())
                            .put(run.firstSequence(), comparison)
                    != null) {
                throw new VerificationException("two appends got a receipt for the first sequence number of " + run);
            }
        }
    }

    /** Reads the entries that {@code runs} span, all shards in parallel. */
    public static void verifyReceipts(AuditLogClient client, List<ReceiptRun> runs)
            throws ExecutionException, InterruptedException {
        Collection<List<ReceiptRun>> shards =
                runs.stream().collect(Collectors.groupingBy(ReceiptRun::shard)).values();
        List<Callable<Boolean>> tasks = new ArrayList<>();
        shards.forEach(shardRuns -> tasks.add(() -> {
            verifyShard(client, shardRuns);
            return true;
        }));
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            for (Future<Boolean> result : executor.invokeAll(tasks)) {
                result.get();
            }
        }
    }

    void addLeaf(long index, Leaf leaf) {
        NavigableMap<Long, Comparison> producer =
                comparisons.get(leaf.producer().toLong());
        Map.Entry<Long, Comparison> run = producer == null ? null : producer.floorEntry(leaf.sequence());
        if (run != null
                && leaf.sequence() - run.getKey() < run.getValue().expected().entryCount()) {
            run.getValue().found().add(index, leaf.computeHash());
        }
    }

    void finish() throws VerificationException {
        for (NavigableMap<Long, Comparison> producer : comparisons.values()) {
            for (Comparison comparison : producer.values()) {
                ReceiptRun found = comparison.found().finish();
                if (!found.equals(comparison.expected())) {
                    throw new VerificationException(
                            "the receipts say " + comparison.expected() + ", but the log holds " + found);
                }
            }
        }
    }

    private static void verifyShard(AuditLogClient client, List<ReceiptRun> runs)
            throws IOException, VerificationException, InterruptedException {
        LogCheck check = new LogCheck(runs);
        long firstIndex = runs.stream().mapToLong(ReceiptRun::firstIndex).min().orElseThrow();
        long lastIndex = runs.stream().mapToLong(ReceiptRun::lastIndex).max().orElseThrow();
        try (LogReader reader = client.read(runs.getFirst().shard(), ReadOptions.from(firstIndex))) {
            List<LogEntry> entries;
            do {
                entries = reader.readNext();
                entries.forEach(entry -> check.addLeaf(entry.getIndex(), entry.getLeaf()));
            } while (!entries.isEmpty() && entries.getLast().getIndex() < lastIndex);
        }
        check.finish();
    }
}
