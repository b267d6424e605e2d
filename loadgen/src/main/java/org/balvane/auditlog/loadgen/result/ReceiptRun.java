package org.balvane.auditlog.loadgen.result;

/**
 * The receipts for {@code entryCount} consecutive sequence numbers of one producer.
 *
 * @param digest the SHA-256 of each receipt's index and leaf hash, in order, in hexadecimal
 */
public record ReceiptRun(
        int shard,
        long producer,
        long firstSequence,
        long entryCount,
        long firstIndex,
        long lastIndex,
        String digest) {}
