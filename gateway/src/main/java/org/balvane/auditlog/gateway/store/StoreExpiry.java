package org.balvane.auditlog.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.gateway.store.Database.Table;

/**
 * Deletes idempotency keys and receipts after the retention. It marks from time to time how far the store has come, and deletes up to a mark
 * once that is old enough. Age is the gateway's running time, so neither a downtime nor a wrong clock shortens the retention.
 */
public final class StoreExpiry {
    private static final Duration TICK_INTERVAL = Duration.ofMinutes(1);
    /** Each deletion reads all keys. More marks would bound the store more tightly, and cost more. */
    private static final int MARKS_PER_RETENTION = 4;

    private static final int MAX_DELETED_KEY_COUNT = 10_000;
    private static final Bytes RUNNING_TIME_KEY = Bytes.fromUtf8("running-millis");
    private static final Bytes MARKS_KEY = Bytes.fromUtf8("expiry-marks");

    /**
     * The state of the store at one time.
     *
     * @param savedEnds the first position of each queue that had no receipt
     * @param lastIndexes by shard, that of the newest receipt. It outlasts the mark, so a quiet shard keeps a checkpoint
     */
    private record Mark(long runningMillis, long unixMillis, List<Position> savedEnds, List<Long> lastIndexes)
            implements Encodable {
        static Mark readFrom(Decoder decoder) {
            return new Mark(
                    decoder.readU64(),
                    decoder.readI64(),
                    decoder.readList("position", Integer.MAX_VALUE, Position::readFrom),
                    decoder.readList("index", Integer.MAX_VALUE, Decoder::readU64));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(runningMillis)
                    .writeI64(unixMillis)
                    .writeList(savedEnds)
                    .writeU32(lastIndexes.size());
            lastIndexes.forEach(encoder::writeI64);
        }

        boolean covers(Position position) {
            return savedEnds.stream()
                    .anyMatch(end -> position.number() < end.number()
                            && end.withNumber(position.number()).equals(position));
        }
    }

    private final Database database;
    private final ReceiptStore receipts;
    private final int shardCount;
    private final Supplier<List<Position>> savedEnds;
    private final long retentionMillis;

    public StoreExpiry(
            Database database,
            ReceiptStore receipts,
            int shardCount,
            Supplier<List<Position>> savedEnds,
            Duration retention) {
        this.database = database;
        this.receipts = receipts;
        this.shardCount = shardCount;
        this.savedEnds = savedEnds;
        this.retentionMillis = retention.toMillis();
    }

    public void expireForever() throws InterruptedException {
        while (true) {
            Thread.sleep(TICK_INTERVAL);
            advanceTime(TICK_INTERVAL);
        }
    }

    /** Adds {@code elapsed} to the running time, and deletes what has become older than the retention. */
    public void advanceTime(Duration elapsed) {
        long runningMillis = database.findNumber(RUNNING_TIME_KEY) + elapsed.toMillis();
        Bytes stored = database.find(Table.DEFAULT, MARKS_KEY);
        List<Mark> marks = new ArrayList<>(
                stored == null ? List.of() : new Decoder(stored).readList("mark", Integer.MAX_VALUE, Mark::readFrom));
        if (marks.isEmpty()
                || runningMillis - marks.getLast().runningMillis() >= retentionMillis / MARKS_PER_RETENTION) {
            marks.add(new Mark(
                    runningMillis,
                    System.currentTimeMillis(),
                    savedEnds.get(),
                    IntStream.range(0, shardCount)
                            .mapToObj(receipts::findLastIndex)
                            .toList()));
        }
        while (runningMillis - marks.getFirst().runningMillis() >= retentionMillis) {
            deleteUpTo(marks.removeFirst());
        }
        database.write(batch -> {
            batch.putNumber(RUNNING_TIME_KEY, runningMillis);
            batch.put(Table.DEFAULT, MARKS_KEY, new Encoder().writeList(marks).toBytes());
        });
    }

    /** A mark's indexes are meaningless once a shard reuses them. Without marks, the retention starts again. */
    static void discardMarks(Database database) {
        database.write(batch -> batch.delete(Table.DEFAULT, MARKS_KEY));
    }

    /** Deletes the keys first, so that a crash leaves none without its receipts. */
    private void deleteUpTo(Mark mark) {
        List<Bytes> keys = new ArrayList<>();
        database.scan(Table.REQUESTS, Bytes.EMPTY, (key, value) -> {
            if (isExpired(mark, key, value) && keys.add(key) && keys.size() == MAX_DELETED_KEY_COUNT) {
                deleteKeys(keys);
            }
            return true;
        });
        deleteKeys(keys);
        mark.savedEnds()
                .forEach(end ->
                        database.deleteRange(Table.INDEXES, end.withNumber(0).encode(), end.encode()));
        for (int shard = 0; shard < shardCount; shard++) {
            receipts.deleteBefore(shard, mark.lastIndexes().get(shard));
        }
    }

    private static boolean isExpired(Mark mark, Bytes key, Bytes value) {
        if (ForeignEntries.isImportedRow(key)) {
            Decoder decoder = new Decoder(value);
            return mark.lastIndexes().get(decoder.readU16()) > decoder.readU64();
        }
        // A new request can consist of older records.
        RequestTable.Row row = Decoder.decode(value, RequestTable.Row::readFrom);
        return row.createdMillis() <= mark.unixMillis()
                && row.positions().stream().allMatch(mark::covers);
    }

    private void deleteKeys(List<Bytes> keys) {
        database.write(batch -> keys.forEach(key -> batch.delete(Table.REQUESTS, key)));
        keys.clear();
    }
}
