package org.balvane.auditlog.gateway.http;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.lookup.LocalIndex;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.gateway.http.AgentPostings.Posting;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The positions of this member's audit events by agent, derived from verified entries. The first search by agent creates it, and it
 * then follows the log. A page's rows are written atomically with the range that they cover, so a crash loses only progress. Thread-safe.
 */
public final class AgentIndex {
    private static final Logger LOG = LoggerFactory.getLogger(AgentIndex.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);
    /** Reading one entry takes about as long as a scan of this many. */
    private static final int READ_COST_ENTRY_COUNT = 32;

    private static final int TERM_HASH_BYTES = 8;

    /** The entries of a shard that are indexed, under a checkpoint of {@code epoch}. */
    private record Range(long firstIndex, long endIndex, int epoch) {}

    private final AuditLogClient client;
    private final Path directory;
    private final int member;
    private final List<ReentrantLock> shardLocks;
    private final WriteOptions writeOptions = new WriteOptions();
    private @Nullable RocksDB database;

    /** The gateway's store must have loaded RocksDB's library. */
    public AgentIndex(AuditLogClient client, Path dataDirectory) {
        this.client = client;
        member = client.getConfig().getHomeMember();
        directory = dataDirectory.resolve("agent-index").resolve(AgentPostings.VERSION + "-" + member);
        shardLocks = Stream.generate(() -> new ReentrantLock(true))
                .limit(client.getShardCount())
                .toList();
    }

    /** Keeps an existing index current, so that a search has little to add. */
    public void refreshForever() throws InterruptedException {
        while (true) {
            Thread.sleep(REFRESH_INTERVAL);
            boolean hasFailed = false;
            for (int shard = 0; shard < shardLocks.size() && Files.exists(directory); shard++) {
                try {
                    updateShard(client.fetchCheckpoint(shard));
                } catch (IOException | VerificationException | RocksDBException | RuntimeException e) {
                    LOG.warn("Cannot update the agent index of shard {}: {}", shard, e.getMessage());
                    hasFailed = true;
                }
            }
            Thread.sleep(hasFailed ? RETRY_INTERVAL : Duration.ZERO);
        }
    }

    /** Returns null unless {@code query} asks for the whole log of {@code ownMember} by agent. A patient's key has the nodes' index. */
    @Nullable
    LocalIndex findIndex(LookupQuery query, String ownMember) {
        EventCriterion agents = query.findSubjectAgent();
        if (agents == null
                || !query.savePeriod().equals(Period.ALL)
                || !query.members().equals(List.of(ownMember))) {
            return null;
        }
        List<String> terms = Stream.concat(
                        Stream.of(AgentPostings.UNCLASSIFIED_TERM),
                        agents.values().stream()
                                .flatMap(value -> Stream.of(
                                        value,
                                        EventTree.Token.parseReference(value, null)
                                                .value()))
                                .map(AgentPostings::computeTerm))
                .distinct()
                .toList();
        // An event outside the period can make an id ambiguous, and the postings show that only for the agent.
        boolean hasOtherIds = query.criteria().stream()
                        .filter(criterion -> criterion.parameter().matchesIds())
                        .count()
                > 1;
        return head -> {
            try {
                return selectEntries(head, terms, hasOtherIds ? Period.ALL : query.eventPeriod());
            } catch (RocksDBException e) {
                LOG.warn(
                        "Scanning, since the agent index is unusable: {}. To rebuild it, delete {} and restart",
                        e.getMessage(),
                        directory);
                return null;
            }
        };
    }

    /** Selects the postings in {@code period}, and outside it one for each combination of ids, which shows their origin. */
    private LocalIndex.@Nullable Selection selectEntries(CertifiedCheckpoint head, List<String> terms, Period period)
            throws IOException, VerificationException, InterruptedException, RocksDBException {
        int shard = head.checkpoint().origin().shard();
        long treeSize = head.checkpoint().treeSize();
        long firstIndex = Math.min(treeSize, updateShard(head).firstIndex());
        NavigableSet<Long> indexes = new TreeSet<>();
        try (RocksIterator rows = openDatabase().newIterator()) {
            for (String term : terms) {
                Bytes prefix = startKey(shard, term).toBytes();
                Set<Long> idHashes = new HashSet<>();
                for (rows.seek(startKey(shard, term)
                                .writeI64(firstIndex)
                                .toBytes()
                                .toByteArray());
                        rows.isValid() && Bytes.wrap(rows.key()).startsWith(prefix);
                        rows.next()) {
                    long index = new Decoder(Bytes.wrap(rows.key()).slice(prefix.length(), Long.BYTES)).readU64();
                    Decoder value = new Decoder(Bytes.wrap(rows.value()));
                    long idHash = value.readI64();
                    if (index < treeSize && (mayOverlap(value, period) || idHashes.add(idHash))) {
                        indexes.add(index);
                    }
                    if ((long) indexes.size() * READ_COST_ENTRY_COUNT > treeSize - firstIndex) {
                        return null;
                    }
                }
                rows.status();
            }
        }
        return new LocalIndex.Selection(firstIndex, new ArrayList<>(indexes));
    }

    /** Indexes the tree of {@code head}. If some of it is pruned, the range starts again after that, and searches report the rest. */
    private Range updateShard(CertifiedCheckpoint head)
            throws IOException, VerificationException, InterruptedException, RocksDBException {
        int shard = head.checkpoint().origin().shard();
        long treeSize = head.checkpoint().treeSize();
        int epoch = head.checkpoint().epoch();
        shardLocks.get(shard).lockInterruptibly();
        try {
            Range range = readRetainedRange(shard);
            while (range.endIndex() < treeSize) {
                Opener opener = client.getConfig().getSealingDirectory().createOpener();
                try (LogReader reader =
                        client.read(shard, ReadOptions.from(range.endIndex()).withCheckpoint(head))) {
                    reader.limitDataToMember(member);
                    while (range.endIndex() < treeSize) {
                        List<LogEntry> page = reader.readNext();
                        range = writePage(
                                shard,
                                page,
                                opener,
                                new Range(range.firstIndex(), page.getLast().getIndex() + 1, epoch));
                    }
                } catch (PrunedException _) {
                    long heldIndex = client.findHeldIndex(head, range.endIndex());
                    range = writePage(shard, List.of(), opener, new Range(heldIndex, heldIndex, epoch));
                }
            }
            return range;
        } finally {
            shardLocks.get(shard).unlock();
        }
    }

    private Range writePage(int shard, List<LogEntry> page, Opener opener, Range range)
            throws IOException, RocksDBException {
        List<LogEntry> entries = page.stream()
                .filter(entry -> entry.getLeaf().producer().member() == member)
                .toList();
        List<List<Posting>> postings = entries.parallelStream()
                .map(entry -> AgentPostings.listPostings(opener.open(entry)))
                .toList();
        try (WriteBatch batch = new WriteBatch()) {
            for (int position = 0; position < entries.size(); position++) {
                for (Posting posting : postings.get(position)) {
                    batch.put(
                            startKey(shard, posting.term())
                                    .writeI64(entries.get(position).getIndex())
                                    .toBytes()
                                    .toByteArray(),
                            encodeValue(posting));
                }
            }
            batch.put(
                    encodeRangeKey(shard),
                    new Encoder()
                            .writeI64(range.firstIndex())
                            .writeI64(range.endIndex())
                            .writeU32(range.epoch())
                            .toBytes()
                            .toByteArray());
            openDatabase().write(writeOptions, batch);
        }
        return range;
    }

    /** A disaster recovery gives the positions of lost entries to new ones. The postings of the lost ones stay, and only cost a read. */
    private Range readRetainedRange(int shard) throws IOException, RocksDBException {
        byte[] value = openDatabase().get(encodeRangeKey(shard));
        Range stored = value == null
                ? new Range(0, 0, 0)
                : Decoder.decode(
                        Bytes.wrap(value),
                        decoder -> new Range(decoder.readU64(), decoder.readU64(), decoder.readU32()));
        long endIndex = client.getConfigurations().computeRetainedSize(shard, stored.epoch(), stored.endIndex());
        return new Range(Math.min(stored.firstIndex(), endIndex), endIndex, stored.epoch());
    }

    private synchronized RocksDB openDatabase() throws IOException, RocksDBException {
        if (database == null) {
            Files.createDirectories(directory);
            deleteOtherVersions();
            database = openStore(directory);
        }
        return database;
    }

    /** Writes are not synced, so a power loss may keep a later one without an earlier one. Recovery stops at the first that is missing. */
    static RocksDB openStore(Path directory) throws RocksDBException {
        Properties properties = new Properties();
        properties.setProperty("track_and_verify_wals", "true");
        try (DBOptions databaseOptions = Objects.requireNonNull(DBOptions.getDBOptionsFromProps(properties));
                ColumnFamilyOptions familyOptions = new ColumnFamilyOptions();
                Options options = new Options(databaseOptions, familyOptions)
                        .setCreateIfMissing(true)
                        .setWriteBufferSize(16 << 20)
                        .setMaxOpenFiles(256)
                        .setKeepLogFileNum(1)) {
            return RocksDB.open(options, directory.toString());
        }
    }

    private void deleteOtherVersions() throws IOException, RocksDBException {
        try (Stream<Path> siblings = Files.list(directory.resolve("..").normalize());
                Options options = new Options()) {
            for (Path sibling : siblings.toList()) {
                if (sibling.getFileName().toString().matches("\\d++-\\d++") && !Files.isSameFile(sibling, directory)) {
                    RocksDB.destroyDB(sibling.toString(), options);
                }
            }
        }
    }

    private static byte[] encodeRangeKey(int shard) {
        return new Encoder().writeU16(shard).toBytes().toByteArray();
    }

    private static Encoder startKey(int shard, String term) {
        return new Encoder()
                .writeU16(shard)
                .writeRaw(Hash.compute(Bytes.fromUtf8(term)).toBytes().slice(0, TERM_HASH_BYTES));
    }

    private static byte[] encodeValue(Posting posting) {
        Encoder value = new Encoder().writeI64(posting.idHash());
        TimeSpan time = posting.time();
        if (time != null) {
            value.writeI64(time.start().getEpochSecond()).writeI64(time.end().getEpochSecond() + 1);
        }
        return value.toBytes().toByteArray();
    }

    private static boolean mayOverlap(Decoder decoder, Period period) {
        return decoder.getRemainingLength() == 0
                || period.overlaps(new TimeSpan(
                        Instant.ofEpochSecond(decoder.readI64()), Instant.ofEpochSecond(decoder.readI64())));
    }
}
