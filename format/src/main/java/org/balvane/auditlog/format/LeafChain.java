package org.balvane.auditlog.format;

import java.util.List;

/**
 * Hashes the leaves of one producer's consecutive entries, in two steps so that several chains can share a {@link HashBatch}.
 * Each result equals {@link Leaf#computeHash}, but this fills one buffer in place, because every node and auditor runs it for
 * every entry. Not thread-safe.
 */
final class LeafChain {
    // Offsets in the input of the leaf hash: a zero byte, then the leaf's encoding.
    private static final int PRODUCER_OFFSET = 2;
    private static final int SEQUENCE_OFFSET = PRODUCER_OFFSET + Long.BYTES;
    private static final int PREVIOUS_HASH_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
    private static final int KEY_OFFSET = PREVIOUS_HASH_OFFSET + 2 * Hash.LENGTH + Short.BYTES;

    private final ProducerId producer;
    private final ProducerState start;
    private final Bytes[] keys;

    /** The hashes of the entries' data, which {@link #computeHashes} replaces with those of their leaves. */
    private final byte[] hashes;

    /** Adds the data of {@code entries} to {@code batch}. */
    LeafChain(ProducerId producer, ProducerState start, List<Entry> entries, HashBatch batch) {
        this.producer = producer;
        this.start = start;
        keys = new Bytes[entries.size()];
        hashes = new byte[entries.size() * Hash.LENGTH];
        int index = 0;
        for (Entry entry : entries) {
            keys[index] = entry.key();
            batch.addMessage(entry.data(), hashes, index++ * Hash.LENGTH);
        }
    }

    /** Returns the concatenated leaf hashes. Call it once, after the batch was flushed. */
    Bytes computeHashes() {
        byte[] preimage = new byte[KEY_OFFSET + Limits.MAX_KEY_BYTES];
        preimage[1] = Domain.FORMAT_VERSION;
        BigEndian.LONG.set(preimage, PRODUCER_OFFSET, producer.toLong());
        start.lastLeafHash().copyTo(preimage, PREVIOUS_HASH_OFFSET);
        for (int index = 0; index < keys.length; index++) {
            Bytes key = keys[index];
            BigEndian.LONG.set(preimage, SEQUENCE_OFFSET, start.nextSequence() + index);
            System.arraycopy(hashes, index * Hash.LENGTH, preimage, PREVIOUS_HASH_OFFSET + Hash.LENGTH, Hash.LENGTH);
            BigEndian.SHORT.set(preimage, KEY_OFFSET - Short.BYTES, (short) key.length());
            System.arraycopy(key.array(), key.offset(), preimage, KEY_OFFSET, key.length());
            Hash.computeInto(preimage, 0, KEY_OFFSET + key.length(), preimage, PREVIOUS_HASH_OFFSET);
            System.arraycopy(preimage, PREVIOUS_HASH_OFFSET, hashes, index * Hash.LENGTH, Hash.LENGTH);
        }
        return Bytes.wrap(hashes);
    }
}
