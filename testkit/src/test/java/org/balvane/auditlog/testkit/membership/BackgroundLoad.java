package org.balvane.auditlog.testkit.membership;

import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.receipt.ReceiptJson;

/** Appends about 100 entries a second over all shards, and writes their receipts. Any failed append fails the test. */
final class BackgroundLoad implements AutoCloseable {
    private static final int BATCH_ENTRY_COUNT = 10;

    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicLong receiptCount = new AtomicLong();
    private final Map<Integer, Set<Integer>> epochsByShard = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    BackgroundLoad(Path clientFile, Path receiptsFile) {
        this(clientFile, receiptsFile, ClientOptions.DEFAULT.timeout());
    }

    BackgroundLoad(Path clientFile, Path receiptsFile, Duration timeout) {
        Thread.ofPlatform().start(() -> {
            try {
                appendUntilStopped(clientFile, receiptsFile, timeout);
                finished.complete(true);
            } catch (Exception e) {
                finished.completeExceptionally(e);
            }
        });
    }

    /** Waits until every one of {@code shardCount} shards has issued a receipt in {@code epoch}. */
    void waitForEpoch(int shardCount, int epoch) throws Exception {
        waitUntil(
                "every shard issues receipts in epoch " + epoch,
                () -> finished.getNow(false)
                        || epochsByShard.values().stream()
                                        .filter(epochs -> epochs.contains(epoch))
                                        .count()
                                == shardCount);
    }

    /** Waits for the outstanding receipts, and returns the number of all. */
    long stop() {
        close();
        return receiptCount.get();
    }

    @Override
    public void close() {
        stopped.set(true);
        finished.join();
    }

    private void appendUntilStopped(Path clientFile, Path receiptsFile, Duration timeout) throws Exception {
        ReceiptJson json = new ReceiptJson();
        try (AuditLogClient client = AuditLogClient.open(
                        ClientConfig.read(clientFile),
                        ClientOptions.DEFAULT.withPlaintext(true).withTimeout(timeout));
                OutputStream output = Files.newOutputStream(receiptsFile)) {
            while (!stopped.get()) {
                List<CompletableFuture<SavedEntry>> batch = new ArrayList<>();
                for (int i = 0; i < BATCH_ENTRY_COUNT; i++) {
                    batch.add(client.append(new Entry(
                            Bytes.fromUtf8("patient-" + i), Bytes.fromUtf8("event " + (receiptCount.get() + i)))));
                }
                for (CompletableFuture<SavedEntry> pending : batch) {
                    SavedEntry saved = pending.get();
                    json.write(saved.getReceipt(), client.getConfigurations(), output);
                    epochsByShard
                            .computeIfAbsent(saved.getShard(), _ -> ConcurrentHashMap.newKeySet())
                            .add(saved.getCheckpoint().checkpoint().epoch());
                    receiptCount.incrementAndGet();
                }
                Thread.sleep(50);
            }
        }
    }
}
