package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The gateway's RocksDB database. A batch is atomic across tables, and batches survive a crash in the order in which
 * they were written. It is never closed, because recovery is the only start-up path. Thread-safe.
 */
public final class Database {
    private static final long WRITE_BUFFER_BYTES = 32 << 20;
    private static final long MAX_LOG_BYTES = 256 << 20;
    private static final long BLOCK_CACHE_BYTES = 64 << 20;
    private static final long WRITE_BACK_BYTES = 1 << 20;
    private static final int MAX_OPEN_FILE_COUNT = 512;
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final Bytes IDENTITY_KEY = Bytes.fromUtf8("identity");

    /** A position is a spool, a shard and a number; see {@link Position}. */
    enum Table {
        /** The format version, the cluster, and the progress of each {@link ShardQueue}. */
        DEFAULT,
        /** By position: sealed entries without a receipt. */
        SPOOL,
        /** By position: the log index of each entry that left the spool. */
        INDEXES,
        /** By shard and index. */
        RECEIPTS,
        /** By shard and height. */
        CHECKPOINTS,
        /** By the hash of a caller and an idempotency key: the request's hash and its positions. */
        REQUESTS,
        /** By source and file: how far it is in the spool. */
        CURSORS
    }

    /** Collects the changes of one {@link #write}. */
    final class Batch {
        private final WriteBatch changes;
        private final Map<Bytes, Encodable> lastValues = new HashMap<>();

        private Batch(WriteBatch changes) {
            this.changes = changes;
        }

        void put(Table table, Bytes key, Bytes value) {
            run(() -> changes.put(getHandle(table), key.toByteArray(), value.toByteArray()));
        }

        /** Like {@link #put} into {@link Table#DEFAULT}, for a key that one batch overwrites many times. */
        void putLast(Bytes key, Encodable value) {
            lastValues.put(key, value);
        }

        void delete(Table table, Bytes key) {
            run(() -> changes.delete(getHandle(table), key.toByteArray()));
        }
    }

    private interface Operation {
        void run() throws RocksDBException;
    }

    private final Path directory;
    private final RocksDB rocks;
    private final Map<Table, ColumnFamilyHandle> handles = new EnumMap<>(Table.class);
    private final WriteOptions writeOptions;

    /** Opens or creates the database, which belongs to the cluster of {@code genesisHash} from then on. */
    public Database(Path directory, Hash genesisHash) throws IOException {
        this.directory = Files.createDirectories(directory);
        // The default is a new temporary file for each start, which a killed process leaves behind.
        NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
        RocksDB.loadLibrary();
        writeOptions = new WriteOptions();
        rocks = openTables();
        Bytes identity =
                new Encoder().writeU8(Domain.FORMAT_VERSION).write(genesisHash).toBytes();
        Bytes stored = find(Table.DEFAULT, IDENTITY_KEY);
        if (stored == null) {
            write(batch -> batch.put(Table.DEFAULT, IDENTITY_KEY, identity));
            sync();
        } else if (!stored.equals(identity)) {
            throw new FormatException(directory + " belongs to another cluster or format version");
        }
    }

    /** Stops flushes and compactions, which must not run while the process exits. */
    public void prepareExit() {
        sync();
        rocks.cancelAllBackgroundWork(true);
    }

    @Nullable
    Bytes find(Table table, Bytes key) {
        try {
            byte[] value = rocks.get(getHandle(table), key.toByteArray());
            return value == null ? null : Bytes.wrap(value);
        } catch (RocksDBException e) {
            throw convert(e);
        }
    }

    Bytes get(Table table, Bytes key) {
        Bytes value = find(table, key);
        if (value == null) {
            throw new UncheckedIOException(new IOException(directory + ": table " + table + " lacks key " + key));
        }
        return value;
    }

    /** Passes the keys and values from {@code firstKey} on to {@code visitor}, until it returns false. */
    void scan(Table table, Bytes firstKey, BiPredicate<Bytes, Bytes> visitor) {
        try (RocksIterator rows = rocks.newIterator(getHandle(table))) {
            rows.seek(firstKey.toByteArray());
            while (rows.isValid() && visitor.test(Bytes.wrap(rows.key()), Bytes.wrap(rows.value()))) {
                rows.next();
            }
            run(rows::status);
        }
    }

    /** Writes a batch to the operating system, where it survives the end of this process but not a power loss. */
    void write(Consumer<Batch> builder) {
        try (WriteBatch changes = new WriteBatch()) {
            Batch batch = new Batch(changes);
            builder.accept(batch);
            batch.lastValues.forEach((key, value) -> batch.put(Table.DEFAULT, key, value.encode()));
            run(() -> rocks.write(writeOptions, changes));
        }
    }

    /** Makes all earlier writes durable, without blocking other writers. */
    void sync() {
        run(rocks::syncWal);
    }

    private RocksDB openTables() throws IOException {
        ColumnFamilyOptions tableOptions = new ColumnFamilyOptions()
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxWriteBufferNumber(4)
                // Almost every lookup of an idempotency key misses.
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockSize(32 * 1024)
                        .setBlockCache(new LRUCache(BLOCK_CACHE_BYTES))
                        .setFilterPolicy(new BloomFilter(BLOOM_BITS_PER_KEY)));
        DBOptions options = new DBOptions()
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
                .setMaxTotalWalSize(MAX_LOG_BYTES)
                // Otherwise a flush syncs tens of megabytes at once, and every other sync on the disk waits for it.
                .setBytesPerSync(WRITE_BACK_BYTES)
                .setWalBytesPerSync(WRITE_BACK_BYTES)
                .setKeepLogFileNum(3)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
        List<ColumnFamilyDescriptor> descriptors = Arrays.stream(Table.values())
                .map(table -> new ColumnFamilyDescriptor(
                        Bytes.fromUtf8(table.name().toLowerCase(Locale.ROOT)).toByteArray(), tableOptions))
                .toList();
        List<ColumnFamilyHandle> opened = new ArrayList<>();
        try {
            RocksDB database = RocksDB.open(options, directory.toString(), descriptors, opened);
            for (Table table : Table.values()) {
                handles.put(table, opened.removeFirst());
            }
            return database;
        } catch (RocksDBException e) {
            throw new IOException(
                    "cannot open " + directory + "; another gateway may be using it: " + e.getMessage(), e);
        }
    }

    private ColumnFamilyHandle getHandle(Table table) {
        return Objects.requireNonNull(handles.get(table));
    }

    private void run(Operation operation) {
        try {
            operation.run();
        } catch (RocksDBException e) {
            throw convert(e);
        }
    }

    private UncheckedIOException convert(RocksDBException error) {
        return new UncheckedIOException(new IOException(directory + ": " + error.getMessage(), error));
    }
}
