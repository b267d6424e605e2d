package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.lookup.LookupCursor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;

/**
 * Finds entries that this member spooled in another data directory. A producer's sequence number reveals a lost directory only if its
 * replacement has the same credential and stream.
 */
public record ForeignEntrySearch(
        AuditLogClient client, ProducerStream stream, ReceiptStore receipts, EarlierProducers producers) {
    private static final class EntryFoundException extends IOException {
        private static final long serialVersionUID = 1;

        final long index;

        EntryFoundException(long index) {
            this.index = index;
        }
    }

    /** Returns whether the first entry under {@code key} of an earlier spool producer has no receipt in this store, or may be lost with a part of the index, and older than this store. */
    public boolean hasForeignEntry(Bytes key) throws IOException, VerificationException, InterruptedException {
        int shard = client.computeShard(key);
        try {
            try {
                return hasForeignEntryFrom(key, 0);
            } catch (PrunedException e) {
                LogEntry beforeJoin = new PredecessorSearch(client, shard).findEntryBeforeJoin();
                if (beforeJoin == null) {
                    throw e;
                }
                return hasForeignEntryFrom(key, beforeJoin.getIndex());
            }
        } catch (PrunedException _) {
            return hasEarlierSpool(shard) && !hasPrunedReceipt(shard) && mayHaveForeignIndex(key);
        }
    }

    private boolean hasForeignEntryFrom(Bytes key, long firstIndex)
            throws IOException, VerificationException, InterruptedException {
        KeyLookup lookup = openLookup(key);
        lookup.resumeFrom(new LookupCursor(firstIndex, 0, 0, 0, MemberSet.EMPTY, MemberSet.EMPTY));
        try {
            var _ = lookup.searchIndex(entries -> {
                for (LogEntry entry : entries) {
                    if (isEarlierSpool(entry.getLeaf().producer())
                            && ProducerHistory.isOfCurrentMember(entry, client.getConfigurations())) {
                        throw new EntryFoundException(entry.getIndex());
                    }
                }
            });
            return false;
        } catch (EntryFoundException e) {
            return receipts.find(client.computeShard(key), e.index) == null;
        }
    }

    /** A node's index keeps the key's checksum and the producer of each pruned entry. */
    private boolean mayHaveForeignIndex(Bytes key) throws IOException, VerificationException, InterruptedException {
        try {
            OptionalLong index =
                    openLookup(key).findReservedStreamMatch(client.getClientId().member(), producers.listCurrent());
            return index.isPresent() && receipts.find(client.computeShard(key), index.getAsLong()) == null;
        } catch (PrunedException _) {
            return true;
        }
    }

    private KeyLookup openLookup(Bytes key) throws IOException, VerificationException, InterruptedException {
        return client.openLookup(KeyQuery.create(key, Instant.EPOCH, Instant.MAX));
    }

    /** The shard's state keeps its producers when their entries are pruned. */
    private boolean hasEarlierSpool(int shard) throws IOException, InterruptedException {
        try {
            return !stream.fetchReservedProducers(shard).get().stream().allMatch(producers::isCurrent);
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Returns whether this store is old enough to have saved pruned entries of {@code shard} itself. */
    private boolean hasPrunedReceipt(int shard) throws IOException, VerificationException, InterruptedException {
        for (Receipt first : receipts.list(shard, 0, 1)) {
            try (LogReader reader = client.read(shard, ReadOptions.from(first.index()))) {
                var _ = reader.readSingleEntry();
            } catch (PrunedException _) {
                return true;
            }
        }
        return false;
    }

    private boolean isEarlierSpool(ProducerId producer) {
        return producer.member() == client.getClientId().member()
                && producer.stream() >= ProducerStream.FIRST_GATEWAY_STREAM
                && !producers.isCurrent(producer);
    }
}
