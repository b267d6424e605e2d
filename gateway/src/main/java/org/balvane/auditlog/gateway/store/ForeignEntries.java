package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that another gateway of this member has saved in one shard, imported from the log. Every gateway gives a retried entry the same
 * salt, so a queue skips those that it finds here.
 *
 * <p>Failover peers are one producer, whose leaves form one chain. A numbering starts after an import up to the end of that chain, and any
 * later entry of the peer makes it conflict. So no timing or partition lets both save an entry (journal/gateway-failover.md). Thread-safe.
 */
final class ForeignEntries {
    /** An import reads all that was saved from this long before a request reached this gateway, however much that is. */
    private static final Duration RETRY_WINDOW = Duration.ofMinutes(10);

    /** Requests wait for an import, so these two bound what it reads before {@link #RETRY_WINDOW}. */
    private static final long MAX_OLDER_ENTRY_COUNT = 1_000_000;

    private static final Duration MAX_OLDER_READ_TIME = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(ForeignEntries.class);
    /** A queue that has been empty for this long is the standby's. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(2);

    private final StoreContext context;
    private final Database database;
    private final ProducerStream stream;
    private final ShardQueue queue;
    private final int shard;
    private final RetryScope scope;
    private final Bytes endKey;
    /**
     * The Unix time of the last start with an empty queue. A request can wait in a socket for as long as the process is suspended, so a
     * failover peer skips no part of the log since then.
     */
    private final Bytes followStartKey;

    /** Is stored while the current numbering has sent nothing, and needs an import before it does. */
    private final Bytes pendingKey;

    private volatile boolean hasEntries;
    private volatile boolean isImportPending;
    /** The tree size before this process's first numbering, or -1. A failover peer skips nothing after it, whatever its clock says. */
    private volatile long startTreeSize = -1;

    ForeignEntries(StoreContext context, ProducerStream stream, ShardQueue queue, RetryScope scope) {
        this.context = context;
        this.database = context.database();
        this.stream = stream;
        this.queue = queue;
        this.scope = scope;
        shard = queue.getShard();
        endKey = Progress.encodeKey("imported-end", queue.getSpool(), shard);
        followStartKey = Progress.encodeKey("follow-start", queue.getSpool(), shard);
        pendingKey = Progress.encodeKey("import-pending", queue.getSpool(), shard);
        hasEntries = readImportedEnd() > 0;
        isImportPending = database.find(Table.DEFAULT, pendingKey) != null;
        if (queue.isSavedAt(queue.getDurableEnd()) || database.findNumber(followStartKey) == 0) {
            database.write(batch -> batch.putNumber(followStartKey, System.currentTimeMillis()));
        }
    }

    /** Returns the receipt of the entry of which {@code spooled} is a retry, or null. */
    @Nullable
    Receipt findReceipt(Entry spooled) {
        Bytes salt = hasEntries ? SpooledSeal.findSalt(spooled) : null;
        Bytes value = salt == null ? null : database.findUnlikely(Table.REQUESTS, salt);
        if (salt != null && value == null) {
            Bytes earlierSalt = ReplacedTokens.findEarlierSalt(database, salt);
            value = earlierSalt == null ? null : database.findUnlikely(Table.REQUESTS, earlierSalt);
        }
        if (value == null) {
            return null;
        }
        Decoder decoder = new Decoder(value);
        return context.receipts().find(decoder.readU16(), decoder.readU64());
    }

    /** Returns whether the row of {@link Table#REQUESTS} under {@code key} is one of this class: a shard and an index. */
    static boolean isImportedRow(Bytes key) {
        return key.length() == SpooledSeal.SALT_LENGTH;
    }

    boolean isImportPending() {
        return isImportPending;
    }

    /** Must precede the next transmission if {@link #isImportPending}. */
    void finishPendingImport() throws IOException, InterruptedException {
        try {
            importEntries(scope == RetryScope.FAILOVER_PEER, _ -> {});
        } catch (ExecutionException | VerificationException e) {
            throw new IOException("cannot read the entries of this member's other gateways: " + e.getMessage(), e);
        }
        database.write(batch -> batch.delete(Table.DEFAULT, pendingKey));
        database.sync();
        isImportPending = false;
    }

    /** Returns the argument of {@link #startFollowing}. It must precede the query of a numbering's start. */
    long fetchStartTreeSize() throws IOException, VerificationException, InterruptedException {
        return scope != RetryScope.FAILOVER_PEER || startTreeSize >= 0
                ? startTreeSize
                : context.client().fetchCheckpoint(shard).checkpoint().treeSize();
    }

    void startFollowing(long treeSize) {
        startTreeSize = treeSize;
    }

    /**
     * Must precede each numbering that does not continue this store's own last entry, and follow the query of its start. {@code visitor}
     * gets the leaves of the imported producers in log order.
     */
    void importBeforeNumbering(Consumer<Leaf> visitor)
            throws IOException, VerificationException, ExecutionException, InterruptedException {
        if (scope == RetryScope.OWN_STORE) {
            return;
        }
        boolean isIdle = queue.isSavedAt(queue.getDurableEnd());
        importEntries(true, visitor);
        if (isIdle) {
            // The gateway that this one replaces may go on under another producer, which no conflict reveals.
            database.write(batch -> batch.put(Table.DEFAULT, pendingKey, Bytes.EMPTY));
            isImportPending = true;
        }
    }

    /** Imports the peer's entries while this gateway has none, so that a takeover has little left to read. */
    void followPeerForever() throws InterruptedException {
        while (true) {
            long idleEnd = queue.getDurableEnd();
            Thread.sleep(IDLE_TIME);
            try {
                if (startTreeSize >= 0 && queue.isSavedAt(idleEnd)) {
                    followPeer(idleEnd);
                }
            } catch (IOException | VerificationException e) {
                LOG.debug("Shard {}: cannot follow the entries of the failover peer", shard, e);
            }
        }
    }

    private void followPeer(long idleEnd) throws IOException, VerificationException, InterruptedException {
        try (LogReader reader = openReader(ReadOptions.from(findFirstIndex()).withFollow())) {
            // A page that is read before the queue's next entry is durable has none of this gateway's own.
            for (List<LogEntry> page = reader.readNext(); queue.isSavedAt(idleEnd); page = reader.readNext()) {
                // The peer may have another credential.
                storeEntries(
                        page,
                        producer -> producer.member() == stream.getId().member()
                                && producer.stream() == stream.getId().stream(),
                        _ -> {});
                storeImportedEnd(page.getLast().getIndex() + 1);
            }
        }
    }

    /** Imports the entries of all the member's gateways, and with {@code readsOlder} also those before {@link #RETRY_WINDOW}. */
    private void importEntries(boolean readsOlder, Consumer<Leaf> visitor)
            throws IOException, VerificationException, ExecutionException, InterruptedException {
        Set<ProducerId> producers =
                new HashSet<>(stream.fetchReservedProducers(shard).get());
        producers.removeIf(producer ->
                !producer.equals(stream.getId()) && context.producers().isCurrent(producer));
        if (producers.isEmpty()) {
            return;
        }
        long endIndex = findFirstIndex();
        long knownEnd = readKnownEnd();
        // A new store has promised nothing about the time before its first start.
        boolean isComplete = !readsOlder || importOlderEntries(knownEnd, endIndex, producers, visitor) || knownEnd == 0;
        try (LogReader reader = openReader(ReadOptions.from(endIndex))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                storeEntries(page, producers::contains, visitor);
                endIndex = page.getLast().getIndex() + 1;
            }
        } catch (PrunedException e) {
            LOG.debug("Shard {}: the recent entries are pruned", shard, e);
            isComplete = false;
        }
        if (!isComplete) {
            String detail = "some entries that this member's other gateways may have saved in shard " + shard
                    + " are pruned, or too old to read";
            LOG.warn("A retry may be saved again, because {}", detail);
            if (scope == RetryScope.FAILOVER_PEER) {
                context.gaps().requestGap(Cause.POSSIBLE_DUPLICATE, detail);
            }
        }
        storeImportedEnd(endIndex);
    }

    /** Imports the last of the entries from {@code firstIndex} up to {@code endIndex}, and returns whether those were all. */
    private boolean importOlderEntries(
            long firstIndex, long endIndex, Set<ProducerId> producers, Consumer<Leaf> visitor)
            throws IOException, VerificationException, InterruptedException {
        long nextIndex = Math.max(firstIndex, endIndex - MAX_OLDER_ENTRY_COUNT);
        boolean isComplete = nextIndex == firstIndex;
        long deadlineNanos = System.nanoTime() + MAX_OLDER_READ_TIME.toNanos();
        try (LogReader reader = openReader(ReadOptions.from(nextIndex))) {
            while (nextIndex < endIndex) {
                List<LogEntry> page = System.nanoTime() - deadlineNanos < 0 ? reader.readNext() : List.of();
                if (page.isEmpty()) {
                    return false;
                }
                page = page.subList(0, (int) Math.min(page.size(), endIndex - nextIndex));
                storeEntries(page, producers::contains, visitor);
                nextIndex = page.getLast().getIndex() + 1;
            }
        } catch (PrunedException | UnavailableException e) {
            // An outage of the whole shard fails here, and is retried. One of its old history must not stop the
            // appends.
            var _ = context.client().fetchCheckpoint(shard);
            LOG.debug("Shard {}: cannot read the entries from index {}", shard, nextIndex, e);
            return false;
        }
        return isComplete;
    }

    private LogReader openReader(ReadOptions options) throws IOException, VerificationException {
        LogReader reader = context.client().read(shard, options);
        reader.limitDataToMember(stream.getId().member());
        return reader;
    }

    private long findFirstIndex() throws IOException, VerificationException, InterruptedException {
        long windowIndex = findWindowIndex();
        if (discardIndexesOfLostLog()) {
            windowIndex = findWindowIndex();
        }
        return Math.max(startTreeSize < 0 ? windowIndex : Math.min(windowIndex, startTreeSize), readKnownEnd());
    }

    /** Returns the index before which the log has nothing more to import. */
    private long readKnownEnd() {
        return Math.max(readImportedEnd(), queue.readAppendedEnd());
    }

    private long findWindowIndex() throws IOException, VerificationException, InterruptedException {
        long arrivalMillis = queue.readBacklogStartMillis();
        if (scope == RetryScope.FAILOVER_PEER) {
            arrivalMillis = Math.min(arrivalMillis, database.findNumber(followStartKey));
        }
        return context.client().findFirstIndexSince(shard, arrivalMillis - RETRY_WINDOW.toMillis());
    }

    /** After a disaster recovery the shard may give the indexes that were read already to other entries. Returns whether it may. */
    private synchronized boolean discardIndexesOfLostLog() {
        ConfigurationChain chain = context.client().getConfigurations();
        Bytes epochKey = Progress.encodeKey("imported-epoch", queue.getSpool(), shard);
        boolean isLost = chain.computeRetainedHeight(shard, (int) database.findNumber(epochKey)) != Long.MAX_VALUE;
        if (isLost) {
            database.write(batch -> {
                batch.putNumber(endKey, 0);
                batch.putNumber(followStartKey, System.currentTimeMillis());
                queue.discardAppendedEnd(batch);
                batch.putNumber(epochKey, chain.getEpoch());
            });
        }
        return isLost;
    }

    /** Returns once they are durable. */
    private void storeEntries(List<LogEntry> page, Predicate<ProducerId> isImported, Consumer<Leaf> visitor) {
        List<CompletableFuture<Receipt>> results = new ArrayList<>();
        for (LogEntry entry : page) {
            if (!isImported.test(entry.getLeaf().producer())) {
                continue;
            }
            visitor.accept(entry.getLeaf());
            Bytes salt = SpooledSeal.findSalt(new Entry(entry.getLeaf().key(), entry.getData()));
            if (salt != null) {
                Bytes value = new Encoder(10)
                        .writeU16(shard)
                        .writeI64(entry.getIndex())
                        .toBytes();
                results.add(context.receipts()
                        .store(shard, entry::getReceipt, batch -> batch.put(Table.REQUESTS, salt, value)));
            }
        }
        results.forEach(CompletableFuture::join);
    }

    private long readImportedEnd() {
        return database.findNumber(endKey);
    }

    private synchronized void storeImportedEnd(long endIndex) {
        long highestIndex = Math.max(endIndex, readImportedEnd());
        database.write(batch -> batch.putNumber(endKey, highestIndex));
        hasEntries = highestIndex > 0;
    }
}
