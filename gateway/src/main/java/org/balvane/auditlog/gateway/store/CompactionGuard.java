package org.balvane.auditlog.gateway.store;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Allows the automatic compactions of a table only while the disk has room for the largest one. A compaction deletes its inputs last,
 * and RocksDB takes no write after one has failed. The tables must be opened with these compactions disabled. Thread-safe.
 */
final class CompactionGuard {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(200);

    /** Writes go on during a compaction. */
    private static final double SPACE_FACTOR = 1.5;

    /** A compaction between two levels reads at most this many files of the target size. */
    private static final int MAX_INPUT_FILE_COUNT = 4;

    private final RocksDB rocks;
    private final Map<Table, ColumnFamilyHandle> handles;
    private final Lock updateLock = new ReentrantLock();
    private final Set<Table> enabledTables = EnumSet.noneOf(Table.class);
    private long updatedNanos = System.nanoTime() - UPDATE_INTERVAL.toNanos();
    private volatile long spoolCompactionBytes;

    CompactionGuard(RocksDB rocks, Map<Table, ColumnFamilyHandle> handles) {
        this.rocks = rocks;
        this.handles = handles;
    }

    /** The spool's compactions free the space of delivered entries, so they must fit in the disk's reserve. */
    static long getTargetFileBytes(Table table) {
        return table == Table.SPOOL ? 16 << 20 : 64 << 20;
    }

    static long getMaxCompactionBytes(Table table) {
        return MAX_INPUT_FILE_COUNT * getTargetFileBytes(table);
    }

    /** Returns the space that the spool's next compaction may need. */
    long getSpoolCompactionBytes() {
        return spoolCompactionBytes;
    }

    /** Adapts to the bytes that compactions may use, at most once in {@link #UPDATE_INTERVAL}. */
    void update(LongSupplier availableBytesSupplier) throws RocksDBException {
        if (!updateLock.tryLock()) {
            return;
        }
        try {
            if (System.nanoTime() - updatedNanos < UPDATE_INTERVAL.toNanos()) {
                return;
            }
            long availableBytes = availableBytesSupplier.getAsLong();
            // Changing an option writes a file, for which a full disk has no room.
            if (availableBytes > 0) {
                for (Map.Entry<Table, ColumnFamilyHandle> table : handles.entrySet()) {
                    updateTable(table.getKey(), table.getValue(), availableBytes);
                }
                updatedNanos = System.nanoTime();
            }
        } finally {
            updateLock.unlock();
        }
    }

    private void updateTable(Table table, ColumnFamilyHandle handle, long availableBytes) throws RocksDBException {
        long inputBytes = rocks.getLongProperty(handle, "rocksdb.live-sst-files-size");
        // A universal compaction can rewrite its whole table. Listing the files of a large table takes time.
        if (table == Table.SPOOL || (table != Table.REQUESTS && SPACE_FACTOR * inputBytes >= availableBytes)) {
            inputBytes = computeMaxInputBytes(table, rocks.getColumnFamilyMetaData(handle));
        }
        long neededBytes = (long) (SPACE_FACTOR * inputBytes);
        if (table == Table.SPOOL) {
            spoolCompactionBytes = neededBytes;
        }
        boolean isEnabled = neededBytes < availableBytes;
        if (isEnabled ? enabledTables.add(table) : enabledTables.remove(table)) {
            rocks.setOptions(
                    handle,
                    MutableColumnFamilyOptions.builder()
                            .setDisableAutoCompactions(!isEnabled)
                            .build());
        }
    }

    /** No option limits a compaction of level 0, which can read all of that level and of the next one in use. */
    private static long computeMaxInputBytes(Table table, ColumnFamilyMetaData metadata) {
        long firstBytes = metadata.levels().getFirst().size();
        long nextBytes = metadata.levels().stream()
                .skip(1)
                .mapToLong(LevelMetaData::size)
                .filter(size -> size > 0)
                .findFirst()
                .orElse(0);
        return Math.min(metadata.size(), Math.max(firstBytes + nextBytes, getMaxCompactionBytes(table)));
    }
}
