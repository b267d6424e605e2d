package org.balvane.auditlog.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/** The receipt of every entry that this gateway has appended. Receipts share their checkpoints. Thread-safe. */
public final class ReceiptStore {
    private static final int WRITER_COUNT = 4;

    /** The callers bound the queues: each holds a memory reservation until {@code result} completes. */
    private record Item(
            Supplier<Receipt> receipt, Consumer<Database.Batch> changes, CompletableFuture<Receipt> result) {}

    private final Database database;
    private final StoredConfigurations configurations;
    /** A shard always uses the same queue, and each queue has a thread. */
    private final List<BlockingQueue<Item>> queues = new ArrayList<>();
    /** By shard, the checkpoint that was stored last. */
    private final Map<Integer, CertifiedCheckpoint> lastCheckpoints = new ConcurrentHashMap<>();

    private final LongAdder storedCount = new LongAdder();

    public ReceiptStore(Database database, StoredConfigurations configurations, Supervisor supervisor) {
        this.configurations = configurations;
        this.database = database;
        while (queues.size() < WRITER_COUNT) {
            queues.add(new LinkedBlockingQueue<>());
            supervisor.startDraining("receipts-" + queues.size(), queues.getLast(), this::writeItems);
        }
    }

    public CompletableFuture<Receipt> store(SavedEntry saved) {
        return store(saved.getShard(), saved::getReceipt, _ -> {});
    }

    /** Stores the receipt atomically with {@code changes}. The results of a shard complete in call order, once they are durable. */
    CompletableFuture<Receipt> store(int shard, Supplier<Receipt> receipt, Consumer<Database.Batch> changes) {
        Item item = new Item(receipt, changes, new CompletableFuture<>());
        queues.get(shard % WRITER_COUNT).add(item);
        return item.result();
    }

    /** Returns how many receipts this process has stored. */
    public long getStoredCount() {
        return storedCount.sum();
    }

    public @Nullable Receipt find(int shard, long index) {
        Bytes value = database.find(Table.RECEIPTS, encodeKey(shard, index));
        return value == null ? null : decodeReceipt(shard, index, value);
    }

    /** Returns the first {@code maxCount} receipts of {@code shard} from {@code firstIndex} on. */
    public List<Receipt> list(int shard, long firstIndex, int maxCount) {
        List<Receipt> receipts = new ArrayList<>();
        database.scan(Table.RECEIPTS, encodeKey(shard, firstIndex), (key, value) -> {
            Decoder decoder = new Decoder(key);
            if (decoder.readU16() != shard) {
                return false;
            }
            receipts.add(decodeReceipt(shard, decoder.readU64(), value));
            return receipts.size() < maxCount;
        });
        return receipts;
    }

    private void writeItems(List<Item> items) {
        List<Receipt> receipts =
                items.stream().map(item -> item.receipt().get()).toList();
        configurations.saveNewEpochs();
        database.write(batch -> {
            receipts.forEach(receipt -> putReceipt(batch, receipt));
            items.forEach(item -> item.changes().accept(batch));
        });
        database.sync();
        storedCount.add(items.size());
        for (int i = 0; i < items.size(); i++) {
            items.get(i).result().complete(receipts.get(i));
        }
    }

    private void putReceipt(Database.Batch batch, Receipt receipt) {
        int shard = receipt.getShard();
        long height = receipt.certified().checkpoint().height();
        if (!receipt.certified().equals(lastCheckpoints.put(shard, receipt.certified()))) {
            batch.put(
                    Table.CHECKPOINTS,
                    encodeKey(shard, height),
                    receipt.certified().encode());
        }
        batch.put(
                Table.RECEIPTS,
                encodeKey(shard, receipt.index()),
                new Encoder(1024)
                        .writeI64(height)
                        .write(receipt.leaf())
                        .writeList(receipt.proof())
                        .toBytes());
    }

    private Receipt decodeReceipt(int shard, long index, Bytes value) {
        Decoder decoder = new Decoder(value);
        long height = decoder.readU64();
        CertifiedCheckpoint certified = lastCheckpoints.get(shard);
        if (certified == null || certified.checkpoint().height() != height) {
            certified = Decoder.decode(
                    database.get(Table.CHECKPOINTS, encodeKey(shard, height)), CertifiedCheckpoint::readFrom);
        }
        return new Receipt(
                index,
                Leaf.readFrom(decoder),
                decoder.readList("proof hash", MerkleProofs.MAX_PROOF_LENGTH, Decoder::readHash),
                certified);
    }

    private static Bytes encodeKey(int shard, long number) {
        return new Encoder(10).writeU16(shard).writeI64(number).toBytes();
    }
}
