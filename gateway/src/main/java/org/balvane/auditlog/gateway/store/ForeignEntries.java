package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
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
    /** How long before a request reached this gateway another one may have saved it. */
    private static final Duration RETRY_WINDOW = Duration.ofMinutes(10);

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

    private volatile boolean hasEntries;

    ForeignEntries(StoreContext context, ProducerStream stream, ShardQueue queue, RetryScope scope) {
        this.context = context;
        this.database = context.database();
        this.stream = stream;
        this.queue = queue;
        this.scope = scope;
        shard = queue.getShard();
        endKey = Progress.encodeKey("imported-end", queue.getSpool(), shard);
        followStartKey = Progress.encodeKey("follow-start", queue.getSpool(), shard);
        hasEntries = readImportedEnd() > 0;
        if (queue.isSavedAt(queue.getDurableEnd()) || database.findNumber(followStartKey) == 0) {
            database.write(batch -> batch.putNumber(followStartKey, System.currentTimeMillis()));
        }
    }

    /** Returns the receipt of the entry of which {@code spooled} is a retry, or null. */
    @Nullable
    Receipt findReceipt(Entry spooled) {
        Bytes salt = hasEntries ? SpooledSeal.findSalt(spooled) : null;
        Bytes value = salt == null ? null : database.findUnlikely(Table.REQUESTS, salt);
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

    /** Must precede the first transmission of the queue's first entry. */
    void importPredecessors() throws IOException, InterruptedException {
        if (scope != RetryScope.PREDECESSOR || database.find(Table.DEFAULT, endKey) != null) {
            return;
        }
        try {
            Set<ProducerId> producers =
                    new HashSet<>(stream.fetchReservedProducers(shard).get());
            producers.removeIf(producer ->
                    !producer.equals(stream.getId()) && context.producers().isCurrent(producer));
            storeImportedEnd(producers.isEmpty() ? 0 : importRecentEntries(producers));
            database.sync();
        } catch (ExecutionException | VerificationException e) {
            throw new IOException("cannot read the entries of this member's other gateways: " + e.getMessage(), e);
        }
    }

    /** Must precede each numbering that does not continue this store's own entries, and follow the query of its start. */
    void importPeer() throws IOException, VerificationException, InterruptedException {
        storeImportedEnd(importRecentEntries(Set.of(stream.getId())));
    }

    /** Imports the peer's entries while this gateway has none, so that a takeover has little left to read. */
    void followPeerForever() throws InterruptedException {
        while (true) {
            long idleEnd = queue.getDurableEnd();
            Thread.sleep(IDLE_TIME);
            try {
                if (queue.isSavedAt(idleEnd)) {
                    followPeer(idleEnd);
                }
            } catch (IOException | VerificationException e) {
                LOG.debug("Shard {}: cannot follow the entries of the failover peer", shard, e);
            }
        }
    }

    private void followPeer(long idleEnd) throws IOException, VerificationException, InterruptedException {
        try (LogReader reader =
                context.client().read(shard, ReadOptions.from(findFirstIndex()).withFollow())) {
            // A page that is read before the queue's next entry is durable has none of this gateway's own.
            for (List<LogEntry> page = reader.readNext(); queue.isSavedAt(idleEnd); page = reader.readNext()) {
                storeEntries(page, Set.of(stream.getId()));
                storeImportedEnd(page.getLast().getIndex() + 1);
            }
        }
    }

    /** Returns the index up to which it has read. */
    private long importRecentEntries(Set<ProducerId> producers)
            throws IOException, VerificationException, InterruptedException {
        long endIndex = findFirstIndex();
        try (LogReader reader = context.client().read(shard, ReadOptions.from(endIndex))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                storeEntries(page, producers);
                endIndex = page.getLast().getIndex() + 1;
            }
        } catch (PrunedException e) {
            String detail = "shard " + shard + " no longer shows the recent entries of this member's other gateway";
            LOG.warn("{}, so a retry of one is saved again: {}", detail, e.getMessage());
            if (scope == RetryScope.FAILOVER_PEER) {
                context.gaps().requestGap(Cause.POSSIBLE_DUPLICATE, detail);
            }
        }
        return endIndex;
    }

    private long findFirstIndex() throws IOException, VerificationException, InterruptedException {
        long windowIndex = findWindowIndex();
        if (discardIndexesOfLostLog()) {
            windowIndex = findWindowIndex();
        }
        return Math.max(windowIndex, Math.max(readImportedEnd(), queue.readAppendedEnd()));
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
    private void storeEntries(List<LogEntry> page, Set<ProducerId> producers) {
        List<CompletableFuture<Receipt>> results = new ArrayList<>();
        for (LogEntry entry : page) {
            Bytes salt = producers.contains(entry.getLeaf().producer())
                    ? SpooledSeal.findSalt(new Entry(entry.getLeaf().key(), entry.getData()))
                    : null;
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
