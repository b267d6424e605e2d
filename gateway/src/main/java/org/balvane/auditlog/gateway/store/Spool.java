package org.balvane.auditlog.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bounded, durable queue of sealed entries. Concurrent submissions share one disk sync. Thread-safe. */
public final class Spool {
    /** Longer than a change of leader. A caller that waits for receipts is then refused, so that retries do not pile up. */
    public static final Duration STALL_LIMIT = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    /** The client's least interval between bundles. On a fast disk each request would otherwise wake three threads. */
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(4);
    /** A request with more entries reads its receipts back from the disk. */
    private static final int MAX_AWAITED_RECEIPT_COUNT = 4096;

    private static final int MAX_UNWRITTEN_BYTES = 16 << 20;
    /** The part of the spool that {@link #put} and {@link #putOnce} leave to {@link #putReserved} is 1 in this many bytes. */
    private static final int RESERVE_DIVISOR = 32;

    private static final long MAX_OFFERED_BYTES = 128 << 20;
    private static final long OFFERED_ENTRY_OVERHEAD_BYTES = 512;

    /** Entries that the spool takes only once if they have an {@code idempotency}. Those of {@code subgroups} follow {@code entries}. */
    public record Group(
            List<Entry> entries,
            List<Group> subgroups,
            @Nullable Idempotency idempotency) {
        public Group(List<Entry> entries, @Nullable Idempotency idempotency) {
            this(entries, List.of(), idempotency);
        }

        /** Returns the same entries, which are taken only if {@code outer} is new too. */
        public Group withIdentity(@Nullable Idempotency outer) {
            if (outer == null) {
                return this;
            }
            return idempotency == null
                    ? new Group(entries, subgroups, outer)
                    : new Group(List.of(), List.of(this), outer);
        }

        private static long estimateMemoryBytes(List<Group> groups) {
            long byteCount = 0;
            for (Group group : groups) {
                byteCount += computeLength(group.entries)
                        + OFFERED_ENTRY_OVERHEAD_BYTES * group.entries.size()
                        + estimateMemoryBytes(group.subgroups);
            }
            return byteCount;
        }
    }

    /** The positions whose receipts answer a request, which {@code selector} takes from all of its own. They are stored under {@code idempotency}. */
    public record Response(Idempotency idempotency, UnaryOperator<List<Position>> selector) {}

    /** {@code write} runs on the writer thread and returns what to do once the batch is durable. */
    private interface Submission {
        Runnable write(Database.Batch batch);
    }

    private final Database database;
    private final ReceiptStore receipts;
    private final long maxBytes;
    private final long maxUnreservedBytes;
    /** Exceeds {@code maxBytes} only if the recovered entries occupy the reserve, as after a decrease of that limit. */
    private final long maxBytesWithReserve;

    private final List<ShardQueue> shards = new ArrayList<>();
    private final List<ShardDelivery> deliveries = new ArrayList<>();
    private final BlockingQueue<Submission> submissions = new LinkedBlockingQueue<>();
    /** What to do once each written batch is durable. The next batch is written while these wait for the disk. */
    private final BlockingQueue<Runnable> unsynced = new LinkedBlockingQueue<>();

    private final Semaphore unwrittenBytes = new Semaphore(MAX_UNWRITTEN_BYTES);
    private final AtomicLong offeredBytes = new AtomicLong();
    private final RequestTable requests;
    private final Object cursorLock = new Object();

    private long byteCount;

    /** Recovers spool number {@code spool} and starts delivering it through {@code stream}. */
    public Spool(
            StoreContext context,
            int spool,
            ProducerStream stream,
            long maxBytes,
            RetryScope scope,
            Supervisor supervisor) {
        this.database = context.database();
        this.receipts = context.receipts();
        this.maxBytes = maxBytes;
        requests = new RequestTable(database);
        for (int shard = 0; shard < context.client().getShardCount(); shard++) {
            shards.add(new ShardQueue(context, spool, shard, this::releaseBytes));
            deliveries.add(new ShardDelivery(context, stream, shards.getLast(), scope));
            byteCount += shards.getLast().getRecoveredByteCount();
        }
        maxUnreservedBytes = maxBytes - maxBytes / RESERVE_DIVISOR;
        maxBytesWithReserve = Math.max(maxBytes, byteCount + maxBytes / RESERVE_DIVISOR);
        for (int shard = 0; shard < shards.size(); shard++) {
            supervisor.start("spool-" + spool + "-shard-" + shard, deliveries.get(shard)::deliverForever);
            if (scope == RetryScope.FAILOVER_PEER) {
                supervisor.start(
                        "spool-" + spool + "-peer-" + shard,
                        deliveries.get(shard).getForeignEntries()::followPeerForever);
            }
            supervisor.start(
                    "spool-" + spool + "-receipts-" + shard, shards.get(shard).getMissingReceipts()::fetchForever);
        }
        supervisor.startDraining("spool-" + spool, submissions, WRITE_INTERVAL, this::writeSubmissions);
        supervisor.startDraining("spool-" + spool + "-sync", unsynced, Duration.ZERO, this::syncBatches);
        supervisor.start("spool-" + spool + "-history", this::checkStalledQueuesForever);
        supervisor.start("spool-" + spool + "-stalls", this::logStallsForever);
    }

    public synchronized long getByteCount() {
        return byteCount;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the free space of the disk that new entries may take, which is negative during a shortage. */
    public long getFreeDiskBytes() {
        return database.getUnreservedBytes();
    }

    /** Returns the longest time for which the disk has blocked a write, or a shard with waiting entries has given no receipt. */
    public Duration getStallTime() {
        return shards.stream()
                .map(ShardQueue::getStallTime)
                .reduce(database.getStallTime(), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    /** Describes a stall of the disk that is longer than {@link #STALL_LIMIT}. */
    public Optional<String> findDiskStall() {
        return Optional.of(database.getStallTime())
                .filter(time -> time.compareTo(STALL_LIMIT) > 0)
                .map(time -> "a write to the gateway's disk has been blocked for " + time.toSeconds() + " s"
                        + database.findSpaceShortage()
                                .map(shortage -> ": " + shortage)
                                .orElse(""));
    }

    /** Describes a stall of the disk or of a shard that is longer than {@link #STALL_LIMIT}. */
    public Optional<String> findStall() {
        return findDiskStall()
                .or(() -> shards.stream()
                        .flatMap(shard -> shard.findStall().stream())
                        .findFirst());
    }

    /** Describes the rejection of the spool's producer by a shard, if that has given no receipt since. */
    public Optional<String> findRejection() {
        return shards.stream()
                .flatMap(shard -> Stream.ofNullable(shard.findRejection()))
                .map(rejection -> String.valueOf(rejection.getMessage()))
                .findFirst();
    }

    /** Returns why a shard of {@code positions} gives no receipts, in parentheses after a space, or an empty string. */
    public String describeLastProblem(List<Position> positions) {
        return positions.stream()
                .map(Position::shard)
                .distinct()
                .map(shard -> shards.get(shard).describeLastProblem())
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .orElse("");
    }

    /**
     * Takes all entries of {@code groups} or, failing with a {@link SpoolRefusal}, none. A repeated group gets its
     * original positions.
     */
    public CompletableFuture<List<Position>> offer(List<Group> groups) {
        return offer(groups, null);
    }

    /** Like {@link #offer(List)}, and stores {@code response} atomically with the entries. */
    public CompletableFuture<List<Position>> offer(List<Group> groups, @Nullable Response response) {
        // A caller's timeout releases its memory reservation, but its submission stays queued.
        if (offeredBytes.get() > MAX_OFFERED_BYTES) {
            return CompletableFuture.failedFuture(new SpoolRefusal(
                    SpoolRefusal.Reason.FULL, "over " + MAX_OFFERED_BYTES + " bytes wait for the gateway's disk"));
        }
        long length = Group.estimateMemoryBytes(groups);
        offeredBytes.addAndGet(length);
        CompletableFuture<List<Position>> result = new CompletableFuture<>();
        submissions.add(batch -> {
            Runnable completion = admitRequest(batch, groups, response, result);
            return () -> {
                offeredBytes.addAndGet(-length);
                completion.run();
            };
        });
        return result;
    }

    private Runnable admitRequest(
            Database.Batch batch,
            List<Group> groups,
            @Nullable Response response,
            CompletableFuture<List<Position>> result) {
        try {
            List<Position> positions = admitGroups(batch, groups);
            if (response != null && requests.findRow(response.idempotency()) == null) {
                requests.addRow(
                        batch, response.idempotency(), response.selector().apply(positions));
            }
            return () -> result.complete(positions);
        } catch (SpoolRefusal e) {
            return () -> result.completeExceptionally(e);
        }
    }

    /**
     * Waits for room and queues {@code entries}, without waiting for the disk. {@code cursors} are stored by name atomically with
     * them; an empty one is deleted. The result has the positions of the entries once they are durable. If entries with the same
     * {@code idempotency} key were taken before, it drops these and the cursors, and the result has the original positions.
     */
    public CompletableFuture<List<Position>> put(
            List<Entry> entries, Map<Bytes, Bytes> cursors, @Nullable Idempotency idempotency)
            throws InterruptedException {
        database.waitForReserve();
        return putWithin(maxUnreservedBytes, new Group(entries, idempotency), cursors);
    }

    /** Like {@link #put}, but may use the reserve, so that a backlog of records does not block the caller. */
    public CompletableFuture<List<Position>> putReserved(
            List<Entry> entries, Map<Bytes, Bytes> cursors, @Nullable Idempotency idempotency)
            throws InterruptedException {
        return putWithin(maxBytesWithReserve, new Group(entries, idempotency), cursors);
    }

    private CompletableFuture<List<Position>> putWithin(long limitBytes, Group group, Map<Bytes, Bytes> cursors)
            throws InterruptedException {
        CompletableFuture<List<Position>> result = new CompletableFuture<>();
        int length = computeLength(group.entries());
        submitWhenRoom(length, limitBytes, batch -> {
            if (findRow(group) == null) {
                cursors.forEach((name, cursor) -> writeCursor(batch, name, cursor));
            } else {
                releaseBytes(length);
            }
            List<Position> positions = addGroup(batch, group);
            return () -> result.complete(positions);
        });
        return result;
    }

    private static void writeCursor(Database.Batch batch, Bytes name, Bytes cursor) {
        if (cursor.length() == 0) {
            batch.delete(Table.CURSORS, name);
        } else {
            batch.put(Table.CURSORS, name, cursor);
        }
    }

    /** Like {@link #put}, for entries of one routing key. The result has the last position. */
    public CompletableFuture<Position> putOnce(List<Entry> entries, Idempotency idempotency)
            throws InterruptedException {
        return put(entries, Map.of(), idempotency).thenApply(List::getLast);
    }

    /** Returns whether a request was taken under the key of {@code idempotency}. It reads the disk. */
    public boolean hasRequest(Idempotency idempotency) {
        return requests.readRow(idempotency) != null;
    }

    /** Returns the positions of the request that was taken with the key and content of {@code idempotency}, or null. It reads the disk. */
    public @Nullable List<Position> findPositions(Idempotency idempotency) {
        RequestTable.Row request = requests.readRow(idempotency);
        return request != null && idempotency.hasContentHash(request.contentHash()) ? request.positions() : null;
    }

    /** Returns the positions of the request that was taken under the key of {@code idempotency}, whatever its content. It reads the disk. */
    public List<Position> listPositions(Idempotency idempotency) {
        RequestTable.Row request = requests.readRow(idempotency);
        return request == null ? List.of() : request.positions();
    }

    /** Returns the value of a group with {@link Idempotency#createValue}, or null. It reads the disk. */
    public @Nullable Hash findValue(Hash keyHash) {
        return RequestTable.findValue(database, keyHash);
    }

    public boolean isSaved(List<Position> positions) {
        return positions.stream()
                .allMatch(position -> position.number()
                        < shards.get(position.shard()).getSavedEnd().number());
    }

    /** Blocks until the entries at {@code positions} are saved, also while a shard rejects the spool's producer. */
    public void waitUntilSaved(List<Position> positions) throws InterruptedException {
        while (true) {
            try {
                PendingWaits waits = new PendingWaits();
                waits.bindTo(awaitSaved(positions, waits)).get();
                return;
            } catch (ExecutionException _) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Passes the names and cursors from {@code firstName} on to {@code visitor}, until it returns false. */
    public void scanCursors(Bytes firstName, BiPredicate<Bytes, Bytes> visitor) {
        flush();
        database.scan(Table.CURSORS, firstName, visitor);
    }

    /** Returns the cursor {@code name}, or null. It may miss what was put since the last {@link #flush}. */
    public @Nullable Bytes findCursor(Bytes name) {
        return database.find(Table.CURSORS, name);
    }

    /** Returns the cursor {@code name}, which durably becomes {@code initial} if it is absent. No other method may write it. */
    public Bytes loadOrCreateCursor(Bytes name, Bytes initial) {
        synchronized (cursorLock) {
            Bytes stored = findCursor(name);
            if (stored != null) {
                return stored;
            }
            submissions.add(batch -> {
                writeCursor(batch, name, initial);
                return () -> {};
            });
            flush();
            return initial;
        }
    }

    /** Waits until everything that was put is durable. */
    public void flush() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        submissions.add(_ -> () -> durable.complete(null));
        durable.join();
    }

    /**
     * Completes once the store has the receipts of {@code positions}, a result of {@link #offer}. It can fail with a {@link
     * DeliveryRejection} or with {@link ReceiptUnavailable}. A caller that stops waiting must cancel or fail the result, which frees its memory.
     */
    public CompletableFuture<Void> awaitStoredReceipts(List<Position> positions) {
        PendingWaits waits = new PendingWaits();
        return waits.bindTo(awaitSaved(positions, waits)
                .thenCompose(_ -> CompletableFuture.allOf(shards.stream()
                        .map(shard -> shard.getMissingReceipts().awaitReceipts(positions, waits))
                        .toArray(CompletableFuture[]::new))));
    }

    private CompletableFuture<Void> awaitSaved(List<Position> positions, PendingWaits waits) {
        Map<Integer, Long> lastNumbers = new HashMap<>();
        positions.forEach(position -> lastNumbers.merge(position.shard(), position.number(), Math::max));
        return CompletableFuture.allOf(lastNumbers.entrySet().stream()
                .map(last -> waits.add(shards.get(last.getKey()).awaitSaved(last.getValue())))
                .toArray(CompletableFuture[]::new));
    }

    /** Completes like {@link #awaitStoredReceipts}, with the receipts of {@code selected}, which are among {@code positions}. */
    public CompletableFuture<Iterator<Receipt>> awaitReceipts(List<Position> positions, List<Position> selected) {
        PendingWaits waits = new PendingWaits();
        List<CompletableFuture<Optional<Receipt>>> arrivals = new ArrayList<>();
        if (selected.size() <= MAX_AWAITED_RECEIPT_COUNT) {
            selected.forEach(position ->
                    arrivals.add(waits.add(shards.get(position.shard()).awaitSaved(position.number()))));
        }
        CompletableFuture<?> saved = positions.size() == 1 && selected.size() == 1
                ? arrivals.getFirst()
                : waits.add(awaitStoredReceipts(positions));
        return waits.bindTo(saved.thenCompose(_ -> {
            List<Receipt> arrived = new ArrayList<>(arrivals.size());
            arrivals.forEach(arrival -> arrival.getNow(Optional.empty()).ifPresent(arrived::add));
            return arrived.size() == selected.size()
                    ? CompletableFuture.completedFuture(arrived.iterator())
                    : waits.add(awaitStoredReceipts(positions))
                            .thenApplyAsync(_ -> readReceipts(selected), Thread::startVirtualThread);
        }));
    }

    /** Reads the oldest receipt of each shard at once, since it expires first, and the others as they are iterated. */
    private Iterator<Receipt> readReceipts(List<Position> positions) {
        PositionReader reader = new PositionReader(database, receipts);
        Map<Integer, Position> oldest = new HashMap<>();
        positions.forEach(position -> oldest.merge(
                position.shard(), position, BinaryOperator.minBy(Comparator.comparingLong(Position::number))));
        oldest.values().forEach(reader::readReceipt);
        return positions.stream().map(reader::readReceipt).iterator();
    }

    /** Returns the first position of each shard that has no receipt. */
    public List<Position> listSavedEnds() {
        return shards.stream().map(ShardQueue::getSavedEnd).toList();
    }

    private void submitWhenRoom(int length, long limitBytes, Submission submission) throws InterruptedException {
        synchronized (this) {
            while (!tryReserveBytes(length, limitBytes)) {
                wait();
            }
        }
        unwrittenBytes.acquire(length);
        submissions.add(batch -> {
            Runnable completion = submission.write(batch);
            return () -> {
                unwrittenBytes.release(length);
                completion.run();
            };
        });
    }

    private void checkStalledQueuesForever() throws InterruptedException {
        while (true) {
            Thread.sleep(STALL_LIMIT.dividedBy(2));
            for (ShardDelivery delivery : deliveries) {
                delivery.checkStall();
            }
        }
    }

    private void logStallsForever() throws InterruptedException {
        boolean wasStalled = false;
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            Optional<String> stall = findStall();
            if (!wasStalled) {
                stall.ifPresent(description -> LOG.warn("Entries stay spooled: {}", description));
            }
            wasStalled = stall.isPresent();
        }
    }

    private void writeSubmissions(List<Submission> pending) {
        if (offeredBytes.get() > 0) {
            database.waitForReserve();
        }
        List<Runnable> completions = new ArrayList<>();
        database.write(batch -> pending.forEach(submission -> completions.add(submission.write(batch))));
        requests.finishBatch();
        List<Runnable> publications =
                deliveries.stream().map(ShardDelivery::preparePublication).toList();
        unsynced.add(() -> {
            publications.forEach(Runnable::run);
            completions.forEach(Runnable::run);
        });
    }

    private void syncBatches(List<Runnable> completions) {
        database.sync();
        completions.forEach(Runnable::run);
    }

    private List<Position> admitGroups(Database.Batch batch, List<Group> groups) throws SpoolRefusal {
        List<Entry> newEntries = new ArrayList<>();
        collectNewEntries(groups, new HashSet<>(), newEntries);
        reserveCapacity(newEntries);
        List<Position> positions = new ArrayList<>();
        groups.forEach(group -> positions.addAll(addGroup(batch, group)));
        return positions;
    }

    private void collectNewEntries(List<Group> groups, Set<Hash> seenKeys, List<Entry> newEntries) throws SpoolRefusal {
        for (Group group : groups) {
            Idempotency idempotency = group.idempotency();
            if (idempotency != null) {
                requireSameContent(idempotency);
            }
            if (idempotency == null || requests.planRow(idempotency, seenKeys)) {
                newEntries.addAll(group.entries());
                collectNewEntries(group.subgroups(), seenKeys, newEntries);
            }
        }
    }

    private void requireSameContent(Idempotency idempotency) throws SpoolRefusal {
        RequestTable.Row row = requests.findRow(idempotency);
        if (row != null && !idempotency.hasContentHash(row.contentHash())) {
            throw new SpoolRefusal(
                    SpoolRefusal.Reason.KEY_REUSED, "the Idempotency-Key was used for other entries or routing keys");
        }
    }

    private RequestTable.@Nullable Row findRow(Group group) {
        return group.idempotency() == null ? null : requests.findRow(group.idempotency());
    }

    private List<Position> addGroup(Database.Batch batch, Group group) {
        RequestTable.Row row = findRow(group);
        if (row != null) {
            requests.claimRow(batch, Objects.requireNonNull(group.idempotency()), row);
            return row.positions();
        }
        List<Position> positions = new ArrayList<>(group.entries().size());
        group.entries().forEach(entry -> positions.add(getQueue(entry).add(batch, entry)));
        group.subgroups().forEach(subgroup -> positions.addAll(addGroup(batch, subgroup)));
        if (group.idempotency() != null) {
            requests.addRow(batch, group.idempotency(), positions);
        }
        return positions;
    }

    private void reserveCapacity(List<Entry> entries) throws SpoolRefusal {
        int length = computeLength(entries);
        if (length > maxBytes) {
            throw new SpoolRefusal(
                    SpoolRefusal.Reason.TOO_LARGE,
                    "the sealed entries have " + length + " bytes; the limit of the spool is " + maxBytes);
        }
        Map<ShardQueue, Boolean> overloadsByQueue = new HashMap<>();
        for (Entry entry : entries) {
            ShardQueue target = getQueue(entry);
            overloadsByQueue.put(target, target.recordOffered(entry));
        }
        for (Map.Entry<ShardQueue, Boolean> overload : overloadsByQueue.entrySet()) {
            ShardQueue target = overload.getKey();
            DeliveryRejection rejection = target.findRejection();
            if (rejection != null) {
                throw new SpoolRefusal(SpoolRefusal.Reason.STALLED, String.valueOf(rejection.getMessage()));
            }
            Optional<String> stall = target.findStall();
            if (stall.isPresent()) {
                throw new SpoolRefusal(SpoolRefusal.Reason.STALLED, stall.get());
            }
            if (overload.getValue()) {
                throw new SpoolRefusal(
                        SpoolRefusal.Reason.FULL,
                        "shard " + target.getShard() + " saves entries slower than they arrive");
            }
        }
        if (!tryReserveBytes(length, maxBytes)) {
            throw new SpoolRefusal(SpoolRefusal.Reason.FULL, "the spool is at its limit of " + maxBytes + " bytes");
        }
    }

    private ShardQueue getQueue(Entry entry) {
        return shards.get(Entry.computeShard(entry.key(), shards.size()));
    }

    private static int computeLength(List<Entry> entries) {
        int length = 0;
        for (Entry entry : entries) {
            length += entry.getEncodedLength();
        }
        return length;
    }

    private synchronized boolean tryReserveBytes(int length, long limitBytes) {
        if (length > 0 && byteCount + length > limitBytes) {
            return false;
        }
        byteCount += length;
        return true;
    }

    private synchronized void releaseBytes(int length) {
        byteCount -= length;
        notifyAll();
    }
}
