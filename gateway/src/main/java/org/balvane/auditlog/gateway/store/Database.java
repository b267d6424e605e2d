package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's RocksDB database. A batch is atomic across tables, and batches survive a crash in the order in which
 * they were written. The gateway never closes it, because recovery is the only start-up path. Thread-safe.
 */
public final class Database implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Database.class);
    private static final long WRITE_BUFFER_BYTES = 32 << 20;
    private static final long MAX_LOG_BYTES = 256 << 20;
    private static final long BLOCK_CACHE_BYTES = 64 << 20;
    private static final long WRITE_BACK_BYTES = 1 << 20;
    private static final Duration FREE_SPACE_POLL_INTERVAL = Duration.ofMillis(200);
    /** The entries of this time are a small part of the reserve. A check for each would be a system call. */
    private static final Duration RESERVE_CHECK_INTERVAL = Duration.ofMillis(1);
    /** The reserve of a small disk is 1 in this many bytes. */
    private static final int RESERVE_DIVISOR = 3;
    /** The writes that drain a spool may use all but 1 in this many bytes of the reserve. */
    private static final int DRAINING_RESERVE_DIVISOR = 4;
    /** A compaction may use all but 1 in this many bytes of the reserve, so it can start while those writes wait. */
    private static final int COMPACTION_RESERVE_DIVISOR = 8;

    private static final int MAX_OPEN_FILE_COUNT = 512;
    private static final int BLOOM_BITS_PER_KEY = 10;
    /** A lookup probes each sorted run of {@link Table#REQUESTS}; with fewer, compactions rewrite each key more often. */
    private static final int MAX_REQUEST_RUN_COUNT = 10;

    /** In layout 1, which has no such field, each row has one entry or receipt. Its rows are valid here, but its readers must refuse these. */
    private static final int LAYOUT_VERSION = 2;

    private static final Bytes IDENTITY_KEY = Bytes.fromUtf8("identity");
    private static final Bytes SYNC_COUNT_KEY = Bytes.fromUtf8("sync-count");

    /** A position is a spool, a shard and a number; see {@link Position}. */
    enum Table {
        /** The format version, the cluster, the sync count, and the progress of each {@link ShardQueue}. */
        DEFAULT,
        /** By position: sealed entries without a receipt; see {@link SpoolRows}. */
        SPOOL,
        /** The log indexes of consecutive entries that left the spool, by the position of the last. */
        INDEXES,
        /** By shard and index; see {@link ReceiptRow}. */
        RECEIPTS,
        /** By shard and height. */
        CHECKPOINTS,
        /** By the hash of a caller and an idempotency key: the request's hash and its positions. Also the {@link ForeignEntries}, by salt. */
        REQUESTS,
        /** By source and file: how far it is in the spool. */
        CURSORS
    }

    /** Collects the changes of one {@link #write}. */
    final class Batch {
        private final WriteBatch changes;
        private final Map<Object, Runnable> lastActions = new LinkedHashMap<>();

        private Batch(WriteBatch changes) {
            this.changes = changes;
        }

        void put(Table table, Bytes key, Bytes value) {
            byte[] array = value.length() == value.array().length ? value.array() : value.toByteArray();
            run(() -> changes.put(getHandle(table), key.toByteArray(), array));
        }

        void putNumber(Bytes key, long number) {
            put(Table.DEFAULT, key, new Encoder(Long.BYTES).writeI64(number).toBytes());
        }

        /** Runs {@code action} once all other changes are collected, so that {@code owner} can join its changes into few rows. */
        void runLast(Object owner, Runnable action) {
            lastActions.put(owner, action);
        }

        void delete(Table table, Bytes key) {
            if (table == Table.SPOOL) {
                hasDeletedEntries.set(true);
            }
            run(() -> changes.delete(getHandle(table), key.toByteArray()));
        }
    }

    record Row(Bytes key, Bytes value) {}

    private interface Operation {
        void run() throws RocksDBException, IOException;
    }

    private final Path directory;
    private final FileStore disk;
    /** The free space that new entries leave to receipts, to flushes and to the next start, since RocksDB takes no write after a failed one. */
    private final long reservedBytes;

    private final long previousWriteMillis;
    private final RocksDB rocks;
    private final Map<Table, ColumnFamilyHandle> handles = new EnumMap<>(Table.class);
    private final CompactionGuard compactionGuard;
    private final WriteOptions writeOptions;
    private final SyncCountFile syncCountFile;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
    private final AtomicBoolean hasDeletedEntries = new AtomicBoolean(true);
    /** When a check began that has found the reserve free. */
    private volatile long reserveCheckedNanos = System.nanoTime() - RESERVE_CHECK_INTERVAL.toNanos();

    private long syncCount;

    /**
     * Opens or creates the database, which belongs to the cluster of {@code genesisHash} from then on.
     *
     * @throws IOException if it has lost a write that {@link #sync} confirmed; its files are then unchanged
     */
    public Database(Path directory, Hash genesisHash) throws IOException {
        this.directory = directory;
        AtomicFiles.createDirectories(directory);
        disk = Files.getFileStore(directory);
        reservedBytes = Math.min(MAX_LOG_BYTES, disk.getTotalSpace() / RESERVE_DIVISOR);
        previousWriteMillis = listDataFiles().stream()
                .mapToLong(file -> file.toFile().lastModified())
                .max()
                .orElseGet(System::currentTimeMillis);
        // The default is a new temporary file for each start, which a killed process leaves behind.
        NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
        RocksDB.loadLibrary();
        writeOptions = new WriteOptions();
        Path countFile = directory.resolve(SyncCountFile.FILE_NAME);
        // A crash during the first start can leave a manifest alone.
        boolean isNew = Files.notExists(countFile)
                && listDataFiles().stream()
                        .allMatch(file -> String.valueOf(file.getFileName()).startsWith("MANIFEST-"));
        boolean isIntact = isNew || checkIntegrity(countFile);
        if (!isIntact) {
            retainDataFiles();
        }
        rocks = openTables(isNew);
        compactionGuard = new CompactionGuard(rocks, handles);
        run(this::updateCompactionGuard);
        if (!isIntact) {
            write(batch -> batch.put(Table.CURSORS, StoreGaps.CURSOR_PREFIX, Bytes.EMPTY));
            run(rocks::syncWal);
        }
        // The recovery has flushed what it replayed, so this count is durable.
        run(() -> syncCount = readSyncCount(rocks));
        syncCountFile = new SyncCountFile(countFile, syncCount);
        Bytes cluster =
                new Encoder().writeU8(Domain.FORMAT_VERSION).write(genesisHash).toBytes();
        Bytes identity = new Encoder().writeRaw(cluster).writeU8(LAYOUT_VERSION).toBytes();
        Bytes stored = find(Table.DEFAULT, IDENTITY_KEY);
        if (stored == null || stored.equals(cluster)) {
            write(batch -> batch.put(Table.DEFAULT, IDENTITY_KEY, identity));
            sync();
        } else if (!stored.equals(identity)) {
            throw new FormatException(directory + " belongs to another cluster or format version");
        }
    }

    /** Returns when an earlier process last wrote the database or, if none did, when this one created it. */
    public long getPreviousWriteMillis() {
        return previousWriteMillis;
    }

    /** Describes the lack of free space for which {@link #waitForReserve} waits. */
    public Optional<String> findSpaceShortage() {
        return findSpaceShortage(computeEntryReserve());
    }

    /** Must precede each write of new entries. The wait counts as a stall. */
    void waitForReserve() {
        long nowNanos = System.nanoTime();
        if (nowNanos - reserveCheckedNanos >= RESERVE_CHECK_INTERVAL.toNanos()) {
            runTimed(() -> waitForFreeSpace(this::computeEntryReserve));
            reserveCheckedNanos = nowNanos;
        }
    }

    long getUnreservedBytes() {
        return readFreeBytes() - computeEntryReserve();
    }

    /** New entries must leave room for the spool's compaction, without which their delivery would free no space. */
    private long computeEntryReserve() {
        return Math.max(
                reservedBytes, reservedBytes / DRAINING_RESERVE_DIVISOR + compactionGuard.getSpoolCompactionBytes());
    }

    private void updateCompactionGuard() throws RocksDBException {
        compactionGuard.update(() -> readFreeBytes() - reservedBytes / COMPACTION_RESERVE_DIVISOR);
    }

    private Optional<String> findSpaceShortage(long minBytes) {
        long freeBytes = readFreeBytes();
        return freeBytes >= minBytes
                ? Optional.empty()
                : Optional.of("the gateway's disk has " + freeBytes + " bytes free; expected at least " + minBytes);
    }

    private long readFreeBytes() {
        try {
            return disk.getUsableSpace();
        } catch (IOException e) {
            throw convert(e);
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

    /** Like {@link #find}, and faster for an absent key, which RocksDB's binding otherwise reports by a C++ exception. */
    @Nullable
    Bytes findUnlikely(Table table, Bytes key) {
        return rocks.keyMayExist(getHandle(table), key.toByteArray(), null) ? find(table, key) : null;
    }

    Bytes get(Table table, Bytes key) {
        Bytes value = find(table, key);
        if (value == null) {
            throw new UncheckedIOException(new IOException(directory + ": table " + table + " lacks key " + key));
        }
        return value;
    }

    /** Returns the result of {@link Batch#putNumber}, or 0. */
    long findNumber(Bytes key) {
        Bytes value = find(Table.DEFAULT, key);
        return value == null ? 0 : Decoder.decode(value, Decoder::readU64);
    }

    /** Returns the first row from {@code key} on, or null. */
    @Nullable
    Row findCeiling(Table table, Bytes key) {
        return seekRow(table, rows -> rows.seek(key.toByteArray()));
    }

    /** Returns the last row up to {@code key}, or null. */
    @Nullable
    Row findFloor(Table table, Bytes key) {
        return seekRow(table, rows -> rows.seekForPrev(key.toByteArray()));
    }

    private @Nullable Row seekRow(Table table, Consumer<RocksIterator> seek) {
        try (RocksIterator rows = rocks.newIterator(getHandle(table))) {
            seek.accept(rows);
            run(rows::status);
            return rows.isValid() ? new Row(Bytes.wrap(rows.key()), Bytes.wrap(rows.value())) : null;
        }
    }

    /** Deletes the rows from {@code firstKey} to {@code endKey}, exclusive, and frees their space. */
    void deleteRange(Table table, Bytes firstKey, Bytes endKey) {
        if (!firstKey.equals(endKey)) {
            write(batch -> run(
                    () -> batch.changes.deleteRange(getHandle(table), firstKey.toByteArray(), endKey.toByteArray())));
            run(() -> rocks.compactRange(getHandle(table), firstKey.toByteArray(), endKey.toByteArray()));
        }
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
        runTimed(() -> waitForFreeSpace(() -> reservedBytes / DRAINING_RESERVE_DIVISOR));
        try (WriteBatch changes = new WriteBatch()) {
            Batch batch = new Batch(changes);
            builder.accept(batch);
            batch.lastActions.values().forEach(Runnable::run);
            runTimed(() -> rocks.write(writeOptions, changes));
        }
    }

    /** Makes all earlier writes durable, without blocking other writers. */
    void sync() {
        runTimed(() -> {
            long count = incrementSyncCount();
            rocks.syncWal();
            syncCountFile.advanceTo(count);
        });
    }

    /** Returns how long the oldest write or sync in progress has waited for the disk. */
    Duration getStallTime() {
        long longestNanos = 0;
        for (long startNanos : startNanosByThread.values()) {
            longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
        }
        return Duration.ofNanos(longestNanos);
    }

    @Override
    public void close() throws IOException {
        handles.values().forEach(ColumnFamilyHandle::close);
        rocks.close();
        syncCountFile.close();
    }

    private void waitForFreeSpace(LongSupplier minBytes) throws RocksDBException {
        for (boolean isReported = false; ; isReported = true) {
            updateCompactionGuard();
            Optional<String> shortage = findSpaceShortage(minBytes.getAsLong());
            if (shortage.isEmpty()) {
                return;
            }
            if (!isReported) {
                LOG.error("Writes to {} wait: {}", directory, shortage.get());
            }
            // Only a compaction frees the space of delivered entries. That of an empty table needs space only for a
            // flush.
            if (findSpaceShortage(reservedBytes / DRAINING_RESERVE_DIVISOR).isEmpty()
                    && hasDeletedEntries.get()
                    && isSpoolEmpty()
                    && hasDeletedEntries.getAndSet(false)) {
                rocks.compactRange(getHandle(Table.SPOOL));
            }
            LockSupport.parkNanos(FREE_SPACE_POLL_INTERVAL.toNanos());
        }
    }

    private boolean isSpoolEmpty() throws RocksDBException {
        try (RocksIterator rows = rocks.newIterator(getHandle(Table.SPOOL))) {
            rows.seekToFirst();
            rows.status();
            return !rows.isValid();
        }
    }

    private synchronized long incrementSyncCount() throws RocksDBException {
        rocks.put(
                writeOptions,
                SYNC_COUNT_KEY.toByteArray(),
                new Encoder(Long.BYTES).writeI64(++syncCount).toBytes().toByteArray());
        return syncCount;
    }

    private static long readSyncCount(RocksDB database) throws RocksDBException {
        byte[] value = database.get(SYNC_COUNT_KEY.toByteArray());
        return value == null ? 0 : Decoder.decode(Bytes.wrap(value), Decoder::readU64);
    }

    /**
     * Checks the existing files without changing them, and throws if they lack a confirmed write. Returns false if they may lack one,
     * but there is no {@code countFile}: an operator has deleted it to accept the loss, or an earlier release wrote the files.
     */
    private boolean checkIntegrity(Path countFile) throws IOException {
        try {
            if (Files.notExists(countFile)) {
                return replayReadOnly(WALRecoveryMode.PointInTimeRecovery) == 0 && !hasDamagedLogRecord();
            }
            long expectedCount = SyncCountFile.readCount(countFile);
            long count = replayReadOnly(WALRecoveryMode.PointInTimeRecovery);
            if (count < expectedCount) {
                throw new IOException(directory + " is damaged: its write-ahead log ends at sync " + count + " of "
                        + expectedCount + ". Nothing was changed. Restore its files, or delete " + countFile
                        + " to continue without the later writes and with a store_lost gap entry");
            }
            return true;
        } catch (RocksDBException e) {
            throw new IOException(
                    directory + " is damaged or unreadable, and nothing was changed: " + e.getMessage(), e);
        }
    }

    private boolean hasDamagedLogRecord() {
        try {
            var _ = replayReadOnly(WALRecoveryMode.TolerateCorruptedTailRecords);
            return false;
        } catch (RocksDBException _) {
            return true;
        }
    }

    /** Returns the sync count that a recovery in {@code mode} reaches. */
    private long replayReadOnly(WALRecoveryMode mode) throws RocksDBException {
        try (Options listingOptions = new Options();
                ColumnFamilyOptions tableOptions = new ColumnFamilyOptions();
                DBOptions options = createOptions().setWalRecoveryMode(mode)) {
            List<ColumnFamilyDescriptor> descriptors =
                    RocksDB.listColumnFamilies(listingOptions, directory.toString()).stream()
                            .map(name -> new ColumnFamilyDescriptor(name, tableOptions))
                            .toList();
            if (descriptors.isEmpty()) {
                throw new RocksDBException("cannot read the file CURRENT or the manifest that it names");
            }
            try (RocksDB database =
                    RocksDB.openReadOnly(options, directory.toString(), descriptors, new ArrayList<>())) {
                // A crash during the first start can leave fewer tables, but then there is no identity.
                if (descriptors.size() < Table.values().length && database.get(IDENTITY_KEY.toByteArray()) != null) {
                    throw new RocksDBException(
                            "the manifest has " + descriptors.size() + " tables; expected " + Table.values().length);
                }
                return readSyncCount(database);
            }
        }
    }

    /** Returns the write-ahead logs, table files and manifests. */
    private List<Path> listDataFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> String.valueOf(file.getFileName()).matches("\\d+\\.(log|sst)|MANIFEST-\\d+"))
                    .toList();
        }
    }

    /** Keeps the data files under a second name, because a recovery deletes those that it cannot use. */
    private void retainDataFiles() throws IOException {
        Path target = directory.resolveSibling("damaged-" + System.currentTimeMillis());
        AtomicFiles.createDirectories(target);
        for (Path file : listDataFiles()) {
            Files.createLink(target.resolve(file.getFileName()), file);
        }
        AtomicFiles.syncDirectory(target);
        LOG.error("{} may lack confirmed writes; its present files are kept in {}", directory, target);
    }

    private static DBOptions createOptions() {
        Properties properties = new Properties();
        // The sync count covers the end of the newest write-ahead log, and this option the earlier ones.
        properties.setProperty("track_and_verify_wals_in_manifest", "true");
        return DBOptions.getDBOptionsFromProps(properties)
                // Otherwise the sync count could reach a table file before the writes that it covers.
                .setAtomicFlush(true)
                .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
                .setMaxTotalWalSize(MAX_LOG_BYTES)
                // Otherwise a flush syncs tens of megabytes at once, and every other sync on the disk waits for it.
                .setBytesPerSync(WRITE_BACK_BYTES)
                .setWalBytesPerSync(WRITE_BACK_BYTES)
                .setKeepLogFileNum(3)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    }

    /** Sealed entries and hashes do not compress. */
    private static ColumnFamilyOptions createTableOptions(Table table, LRUCache cache) {
        ColumnFamilyOptions options = new ColumnFamilyOptions()
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxWriteBufferNumber(4)
                .setDisableAutoCompactions(true)
                .setTargetFileSizeBase(CompactionGuard.getTargetFileBytes(table))
                .setMaxCompactionBytes(CompactionGuard.getMaxCompactionBytes(table))
                .setCompressionType(CompressionType.NO_COMPRESSION)
                // Each flush writes a small file of every table, and every few of those are merged with the whole first
                // level.
                .setMaxBytesForLevelBase(WRITE_BUFFER_BYTES);
        BlockBasedTableConfig format =
                new BlockBasedTableConfig().setBlockSize(32 * 1024).setBlockCache(cache);
        if (table == Table.REQUESTS) {
            // The keys are random, and almost every lookup misses.
            options.setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setLevel0FileNumCompactionTrigger(MAX_REQUEST_RUN_COUNT)
                    .setMemtableWholeKeyFiltering(true)
                    .setMemtablePrefixBloomSizeRatio(0.02);
            format.setFilterPolicy(new BloomFilter(BLOOM_BITS_PER_KEY));
        }
        return options.setTableFormatConfig(format);
    }

    private RocksDB openTables(boolean isNew) throws IOException {
        LRUCache cache = new LRUCache(BLOCK_CACHE_BYTES);
        DBOptions options = createOptions().setCreateIfMissing(isNew).setCreateMissingColumnFamilies(true);
        List<ColumnFamilyDescriptor> descriptors = Arrays.stream(Table.values())
                .map(table -> new ColumnFamilyDescriptor(
                        Bytes.fromUtf8(table.name().toLowerCase(Locale.ROOT)).toByteArray(),
                        createTableOptions(table, cache)))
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
        } catch (RocksDBException | IOException e) {
            throw convert(e);
        }
    }

    private void runTimed(Operation operation) {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
        try {
            run(operation);
        } finally {
            startNanosByThread.remove(Thread.currentThread());
        }
    }

    private UncheckedIOException convert(Exception error) {
        return new UncheckedIOException(new IOException(directory + ": " + error.getMessage(), error));
    }
}
