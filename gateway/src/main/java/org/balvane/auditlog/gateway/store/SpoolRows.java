package org.balvane.auditlog.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.gateway.store.Database.Table;

/**
 * The stored entries of one {@link ShardQueue}. A row concatenates consecutive entries of one write, under the position of the last, and is
 * deleted with that one. One thread adds entries and one reads them.
 */
final class SpoolRows {
    private static final int MAX_ROW_BYTES = 256 << 10;
    /** A reader that is no further behind does not read the database. */
    private static final int MAX_CACHED_BYTES = 4 << 20;

    /** An entry as the spool took it. */
    record SpooledEntry(Entry entry, boolean isLastOfRow) {}

    private record Row(long endNumber, List<Entry> entries, int length) {
        long getFirstNumber() {
            return endNumber - entries.size();
        }
    }

    private final Database database;
    private final Position start;
    private final Queue<Row> cachedRows = new ConcurrentLinkedQueue<>();
    private final AtomicLong cachedBytes = new AtomicLong();
    private long recoveredByteCount;

    // Used by the adding thread only.
    private final List<Entry> addedEntries = new ArrayList<>();
    private int addedBytes;
    private long endNumber;

    /** Used by the reading thread only. */
    private Row currentRow = new Row(0, List.of(), 0);

    /** Recovers the entries from {@code start} on. */
    SpoolRows(Database database, Position start) {
        this.database = database;
        this.start = start;
        endNumber = start.number();
        database.scan(Table.SPOOL, start.encode(), this::recoverRow);
    }

    private boolean recoverRow(Bytes key, Bytes value) {
        Position last = Decoder.decode(key, Position::readFrom);
        if (!last.equals(start.withNumber(last.number()))) {
            return false;
        }
        Row row = decodeRow(last.number() + 1, value);
        if (row.getFirstNumber() > endNumber) {
            return false;
        }
        for (; endNumber < row.endNumber(); endNumber++) {
            recoveredByteCount +=
                    row.entries().get((int) (endNumber - row.getFirstNumber())).getEncodedLength();
        }
        return true;
    }

    long getRecoveredByteCount() {
        return recoveredByteCount;
    }

    /** Returns the end of the entries added so far. */
    long getEndNumber() {
        return endNumber;
    }

    Position addEntry(Database.Batch batch, Entry entry) {
        if (addedBytes >= MAX_ROW_BYTES) {
            putRow(batch);
        } else if (addedEntries.isEmpty()) {
            batch.runLast(this, () -> putRow(batch));
        }
        addedEntries.add(entry);
        addedBytes += entry.getEncodedLength();
        return start.withNumber(endNumber++);
    }

    SpooledEntry readEntry(long number) {
        if (number < currentRow.getFirstNumber() || number >= currentRow.endNumber()) {
            currentRow = loadRow(number);
        }
        return new SpooledEntry(
                currentRow.entries().get((int) (number - currentRow.getFirstNumber())),
                number == currentRow.endNumber() - 1);
    }

    private Row loadRow(long number) {
        while (!cachedRows.isEmpty() && cachedRows.element().getFirstNumber() <= number) {
            Row row = cachedRows.remove();
            cachedBytes.addAndGet(-row.length());
            if (number < row.endNumber()) {
                return row;
            }
        }
        Database.Row stored = Objects.requireNonNull(
                database.findCeiling(Table.SPOOL, start.withNumber(number).encode()));
        return decodeRow(Decoder.decode(stored.key(), Position::readFrom).number() + 1, stored.value());
    }

    private void putRow(Database.Batch batch) {
        Encoder encoder = new Encoder(addedBytes);
        addedEntries.forEach(encoder::write);
        batch.put(Table.SPOOL, start.withNumber(endNumber - 1).encode(), encoder.toBytes());
        if (cachedBytes.get() < MAX_CACHED_BYTES) {
            cachedBytes.addAndGet(addedBytes);
            cachedRows.add(new Row(endNumber, List.copyOf(addedEntries), addedBytes));
        }
        addedEntries.clear();
        addedBytes = 0;
    }

    private static Row decodeRow(long rowEndNumber, Bytes value) {
        List<Entry> entries = new ArrayList<>();
        for (Decoder decoder = new Decoder(value); decoder.getRemainingLength() > 0; ) {
            entries.add(Entry.readFrom(decoder));
        }
        return new Row(rowEndNumber, entries, value.length());
    }
}
