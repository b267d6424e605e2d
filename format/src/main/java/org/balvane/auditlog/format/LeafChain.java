package org.balvane.auditlog.format;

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

    private static final int TYPICAL_KEY_BYTES = 20;

    private final ProducerId producer;
    private final ProducerState start;
    private final HashBatch batch;

    /** Each key after its length, as in a leaf. The entries may have left the cache by the second step. */
    private final Encoder keys;

    /** The hashes of the entries' data, which {@link #computeHashes} replaces with those of their leaves. */
    private final byte[] hashes;

    private int entryCount;

    LeafChain(ProducerId producer, ProducerState start, int expectedCount, HashBatch batch) {
        this.producer = producer;
        this.start = start;
        this.batch = batch;
        keys = new Encoder(expectedCount * TYPICAL_KEY_BYTES);
        hashes = new byte[expectedCount * Hash.LENGTH];
    }

    void addEntry(Entry entry) {
        keys.writeU16(entry.key().length()).writeRaw(entry.key());
        batch.addMessage(entry.data(), hashes, entryCount++ * Hash.LENGTH);
    }

    /** Returns the concatenated leaf hashes. Call it once, after the batch was flushed. */
    Bytes computeHashes() {
        byte[] preimage = new byte[KEY_OFFSET + Limits.MAX_KEY_BYTES];
        preimage[1] = Domain.FORMAT_VERSION;
        BigEndian.LONG.set(preimage, PRODUCER_OFFSET, producer.toLong());
        start.lastLeafHash().copyTo(preimage, PREVIOUS_HASH_OFFSET);
        byte[] keyArray = keys.toBytes().array();
        for (int index = 0, offset = 0; index < entryCount; index++) {
            int keyLength = (short) BigEndian.SHORT.get(keyArray, offset);
            BigEndian.LONG.set(preimage, SEQUENCE_OFFSET, start.nextSequence() + index);
            System.arraycopy(hashes, index * Hash.LENGTH, preimage, PREVIOUS_HASH_OFFSET + Hash.LENGTH, Hash.LENGTH);
            System.arraycopy(keyArray, offset, preimage, KEY_OFFSET - Short.BYTES, Short.BYTES + keyLength);
            offset += Short.BYTES + keyLength;
            Hash.computeInto(preimage, 0, KEY_OFFSET + keyLength, preimage, PREVIOUS_HASH_OFFSET);
            System.arraycopy(preimage, PREVIOUS_HASH_OFFSET, hashes, index * Hash.LENGTH, Hash.LENGTH);
        }
        return Bytes.wrap(hashes);
    }
}
