package org.balvane.auditlog.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/** The receipt of every entry that this gateway has appended, until {@link StoreExpiry} deletes it. Receipts share their checkpoints. Thread-safe. */
public final class ReceiptStore {
    private static final int WRITER_COUNT = 4;
    private static final int MAX_CACHED_CHECKPOINT_COUNT = 1024;
    /** The receipts of one checkpoint arrive within about this time, and should share a sync. */
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(1);

    /** The callers bound the queues: each holds a memory reservation until {@code result} completes. */
    private record Item(
            Supplier<Receipt> receipt, Consumer<Database.Batch> changes, CompletableFuture<Receipt> result) {}

    private final Database database;
    private final StoredConfigurations configurations;
    /** A shard always uses the same queue, and each queue has a thread. */
    private final List<BlockingQueue<Item>> queues = new ArrayList<>();
    /** By shard, the checkpoint that was stored last. */
    private final Map<Integer, CertifiedCheckpoint> lastCheckpoints = new ConcurrentHashMap<>();

    /** By shard, no stored receipt has a higher index. */
    private final Map<Integer, Long> highestIndexes = new ConcurrentHashMap<>();

    private final LongAdder storedCount = new LongAdder();
    private volatile int checkedEpoch;

    public ReceiptStore(Database database, StoredConfigurations configurations, Supervisor supervisor) {
        this.configurations = configurations;
        this.database = database;
        while (queues.size() < WRITER_COUNT) {
            queues.add(new LinkedBlockingQueue<>());
            supervisor.startDraining("receipts-" + queues.size(), queues.getLast(), WRITE_INTERVAL, this::writeItems);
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
        return selectReceipt(findRow(shard, index), index);
    }

    /** Returns the first {@code maxCount} receipts of {@code shard} from {@code firstIndex} on. */
    public List<Receipt> list(int shard, long firstIndex, int maxCount) {
        NavigableMap<Long, Receipt> receipts = new TreeMap<>();
        scanRows(shard, firstIndex, row -> {
            row.stream()
                    .filter(receipt -> receipt.index() >= firstIndex)
                    .forEach(receipt -> receipts.put(receipt.index(), receipt));
            while (receipts.size() > maxCount) {
                receipts.pollLastEntry();
            }
            return receipts.size() < maxCount || mayPrecede(row, receipts.lastKey());
        });
        return List.copyOf(receipts.values());
    }

    /** Returns the row that has the receipt of {@code index}, or an empty list. */
    List<Receipt> findRow(int shard, long index) {
        List<Receipt> found = new ArrayList<>();
        scanRows(shard, index, row -> selectReceipt(row, index) == null ? mayPrecede(row, index) : !found.addAll(row));
        return found;
    }

    static @Nullable Receipt selectReceipt(List<Receipt> row, long index) {
        for (Receipt receipt : row) {
            if (receipt.index() == index) {
                return receipt;
            }
        }
        return null;
    }

    /** Returns the highest index of {@code shard} that has a receipt, or 0. */
    long findLastIndex(int shard) {
        Database.Row row = database.findFloor(Table.RECEIPTS, encodeKey(shard, Long.MAX_VALUE));
        return row == null ? 0 : Math.max(0, decodeNumber(shard, row.key()));
    }

    /** Deletes the rows that end before {@code index}, and the checkpoints that no other row can need. */
    void deleteBefore(int shard, long index) {
        database.deleteRange(Table.RECEIPTS, encodeKey(shard, 0), encodeKey(shard, index));
        long[] endHeight = {0};
        database.scan(Table.CHECKPOINTS, encodeKey(shard, 0), (key, value) -> {
            long height = decodeNumber(shard, key);
            boolean isUnused = height >= 0
                    && Decoder.decode(value, CertifiedCheckpoint::readFrom)
                                    .checkpoint()
                                    .treeSize()
                            <= index;
            endHeight[0] = isUnused ? height + 1 : endHeight[0];
            return isUnused;
        });
        database.deleteRange(Table.CHECKPOINTS, encodeKey(shard, 0), encodeKey(shard, endHeight[0]));
    }

    /** Returns whether a disaster recovery has restarted the shard from below {@code certified}. */
    boolean isLost(CertifiedCheckpoint certified) {
        Checkpoint checkpoint = certified.checkpoint();
        return checkpoint.height()
                > configurations
                        .getChain()
                        .computeRetainedHeight(checkpoint.origin().shard(), checkpoint.epoch());
    }

    /** Returns whether the log lacks the entry of {@code receipt}, because it is beyond a recovery point or in a lost coded range. */
    boolean isLost(Receipt receipt) {
        return isLost(receipt.certified())
                || listUnhandledSpans(receipt.getShard()).stream()
                        .anyMatch(span -> receipt.index() >= span.firstIndex() && receipt.index() < span.endIndex());
    }

    List<Integer> findShardsWithLostReceipts() {
        return IntStream.range(0, configurations.getChain().getNewest().shardCount())
                .filter(shard -> Stream.ofNullable(findLastCheckpoint(shard)).anyMatch(this::isLost)
                        || listUnhandledSpans(shard).stream()
                                .anyMatch(span -> list(shard, span.firstIndex(), 1).stream()
                                        .anyMatch(this::isLost)))
                .boxed()
                .toList();
    }

    /** The receipts in a lost range stay, since no other entry gets their indexes. So a row states which recovery was handled last. */
    private List<LogSpan> listUnhandledSpans(int shard) {
        ConfigurationChain chain = configurations.getChain();
        List<LogSpan> spans = chain.listLostSpans(shard);
        return spans.isEmpty() || chain.findRecoveryEpoch(shard) > database.findNumber(encodeRecoveryKey(shard))
                ? spans
                : List.of();
    }

    private static Bytes encodeRecoveryKey(int shard) {
        return Progress.encodeKey("handled-recovery", 0, shard);
    }

    /** Fails if {@link LostReceipts} has work, which it can do only at a start. */
    void requireNoLostReceipts() {
        int epoch = configurations.getChain().getEpoch();
        if (epoch > checkedEpoch) {
            configurations.saveNewEpochs();
            List<Integer> shards = findShardsWithLostReceipts();
            if (!shards.isEmpty()) {
                throw new FormatException("a disaster recovery of shards " + shards
                        + " has lost entries of this gateway; start it again, and it sets their receipts aside");
            }
            checkedEpoch = epoch;
        }
    }

    /** Passes each row that has a lost receipt. */
    void scanLostRows(int shard, Consumer<List<Receipt>> visitor) {
        scanRows(shard, 0, row -> {
            if (row.stream().anyMatch(this::isLost)) {
                visitor.accept(row);
            }
            return true;
        });
    }

    /** Deletes the checkpoints last, and in one write, because {@link #findShardsWithLostReceipts} reads them. */
    void deleteLostReceipts(int shard) {
        scanLostRows(shard, row -> {
            if (isLost(row.getLast().certified())) {
                database.write(batch -> batch.delete(
                        Table.RECEIPTS, encodeKey(shard, row.getLast().index())));
            }
        });
        CertifiedCheckpoint last = Objects.requireNonNull(findLastCheckpoint(shard));
        ConfigurationChain chain = configurations.getChain();
        if (isLost(last)) {
            long retainedHeight =
                    chain.computeRetainedHeight(shard, last.checkpoint().epoch());
            database.deleteRange(
                    Table.CHECKPOINTS, encodeKey(shard, retainedHeight + 1), encodeKey(shard, Long.MAX_VALUE));
        }
        database.write(batch -> batch.putNumber(encodeRecoveryKey(shard), chain.findRecoveryEpoch(shard)));
    }

    private @Nullable CertifiedCheckpoint findLastCheckpoint(int shard) {
        Database.Row row = database.findFloor(Table.CHECKPOINTS, encodeKey(shard, Long.MAX_VALUE));
        return row == null || decodeNumber(shard, row.key()) < 0
                ? null
                : Decoder.decode(row.value(), CertifiedCheckpoint::readFrom);
    }

    /** Returns whether a row after {@code row} may have {@code index}, since the rows of several producers can interleave. */
    private static boolean mayPrecede(List<Receipt> row, long index) {
        return row.getLast().index() - index < ReceiptRow.MAX_INDEX_SPAN;
    }

    /** Passes the rows that end at or after {@code firstIndex} to {@code visitor}, until it returns false. */
    private void scanRows(int shard, long firstIndex, Predicate<List<Receipt>> visitor) {
        Map<Long, CertifiedCheckpoint> checkpoints = new HashMap<>();
        database.scan(Table.RECEIPTS, encodeKey(shard, firstIndex), (key, value) -> {
            long lastIndex = decodeNumber(shard, key);
            if (checkpoints.size() > MAX_CACHED_CHECKPOINT_COUNT) {
                checkpoints.clear();
            }
            return lastIndex >= 0
                    && visitor.test(ReceiptRow.decodeReceipts(
                            lastIndex,
                            value,
                            height -> checkpoints.computeIfAbsent(height, _ -> readCheckpoint(shard, height))));
        });
    }

    private void writeItems(List<Item> items) {
        List<Receipt> receipts =
                items.stream().map(item -> item.receipt().get()).toList();
        configurations.saveNewEpochs();
        requireNoLostReceipts();
        database.write(batch -> {
            Map<Integer, List<Receipt>> rowsByShard = new HashMap<>();
            Set<Bytes> batchKeys = new HashSet<>();
            for (Receipt receipt : receipts) {
                List<Receipt> row = rowsByShard.computeIfAbsent(receipt.getShard(), _ -> new ArrayList<>());
                if (!row.isEmpty() && !ReceiptRow.canAppend(row, receipt)) {
                    putNewReceipts(batch, batchKeys, row);
                    row.clear();
                }
                row.add(receipt);
            }
            rowsByShard.values().forEach(row -> putNewReceipts(batch, batchKeys, row));
            items.forEach(item -> item.changes().accept(batch));
        });
        database.sync();
        storedCount.add(items.size());
        for (int i = 0; i < items.size(); i++) {
            items.get(i).result().complete(receipts.get(i));
        }
    }

    /** Never replaces a row, which has the receipt of its key already, and maybe others that {@code row} lacks. */
    private void putNewReceipts(Database.Batch batch, Set<Bytes> batchKeys, List<Receipt> row) {
        int shard = row.getFirst().getShard();
        long highestIndex = highestIndexes.computeIfAbsent(shard, this::findLastIndex);
        highestIndexes.put(shard, Math.max(highestIndex, row.getLast().index()));
        for (int count = row.size(); count > 0; count--) {
            long index = row.get(count - 1).index();
            Bytes key = encodeKey(shard, index);
            if (batchKeys.add(key) && (index > highestIndex || database.find(Table.RECEIPTS, key) == null)) {
                putRow(batch, row.subList(0, count));
                return;
            }
        }
    }

    private void putRow(Database.Batch batch, List<Receipt> row) {
        Receipt receipt = row.getLast();
        int shard = receipt.getShard();
        long height = receipt.certified().checkpoint().height();
        if (!receipt.certified().equals(lastCheckpoints.put(shard, receipt.certified()))) {
            batch.put(
                    Table.CHECKPOINTS,
                    encodeKey(shard, height),
                    receipt.certified().encode());
        }
        batch.put(Table.RECEIPTS, encodeKey(shard, receipt.index()), ReceiptRow.encodeReceipts(row));
    }

    private CertifiedCheckpoint readCheckpoint(int shard, long height) {
        CertifiedCheckpoint last = lastCheckpoints.get(shard);
        return last != null && last.checkpoint().height() == height
                ? last
                : Decoder.decode(
                        database.get(Table.CHECKPOINTS, encodeKey(shard, height)), CertifiedCheckpoint::readFrom);
    }

    /** Returns the number in a result of {@link #encodeKey}, or -1 if that is of another shard. */
    private static long decodeNumber(int shard, Bytes key) {
        Decoder decoder = new Decoder(key);
        return decoder.readU16() == shard ? decoder.readU64() : -1;
    }

    private static Bytes encodeKey(int shard, long number) {
        return new Encoder(10).writeU16(shard).writeI64(number).toBytes();
    }
}
