package org.balvane.auditlog.loadgen;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.loadgen.result.ReceiptRun;

/** Builds a {@link ReceiptRun} from receipts or from the log, in constant memory. Not thread-safe. */
final class RunDigest {
    private final int shard;
    private final long producer;
    private final long firstSequence;
    private final MessageDigest digest = Hash.createDigest();
    private final ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + Hash.LENGTH);
    private long entryCount;
    private long firstIndex;
    private long lastIndex;

    RunDigest(int shard, long producer, long firstSequence) {
        this.shard = shard;
        this.producer = producer;
        this.firstSequence = firstSequence;
    }

    boolean isContinuedBy(long entryProducer, long sequence) {
        return entryProducer == producer && sequence == firstSequence + entryCount;
    }

    void add(long index, Hash leafHash) {
        if (entryCount++ == 0) {
            firstIndex = index;
        }
        lastIndex = index;
        leafHash.copyTo(buffer.putLong(0, index).array(), Long.BYTES);
        digest.update(buffer.array());
    }

    ReceiptRun finish() {
        return new ReceiptRun(
                shard,
                producer,
                firstSequence,
                entryCount,
                firstIndex,
                lastIndex,
                Bytes.wrap(digest.digest()).toHex());
    }
}
