package org.balvane.auditlog.format;

import java.util.List;

/**
 * Hashes the leaves of one producer's consecutive entries. Each result equals {@link Leaf#computeHash}, but this fills
 * one buffer in place, because every node and auditor runs it for every entry. Not thread-safe.
 */
final class LeafChain {
    // Offsets in the input of the leaf hash: a zero byte, then the leaf's encoding.
    private static final int PRODUCER_OFFSET = 2;
    private static final int SEQUENCE_OFFSET = PRODUCER_OFFSET + Long.BYTES;
    private static final int PREVIOUS_HASH_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
    private static final int KEY_OFFSET = PREVIOUS_HASH_OFFSET + 2 * Hash.LENGTH + Short.BYTES;

    private final byte[] preimage = new byte[KEY_OFFSET + Limits.MAX_KEY_BYTES];
    private final Bytes leafHash = Bytes.wrap(preimage, PREVIOUS_HASH_OFFSET, Hash.LENGTH);
    private final Encoder hashes;
    private long sequence;

    LeafChain(ProducerId producer, ProducerState start, int expectedEntryCount) {
        hashes = new Encoder(expectedEntryCount * Hash.LENGTH);
        sequence = start.nextSequence();
        preimage[1] = Domain.FORMAT_VERSION;
        BigEndian.LONG.set(preimage, PRODUCER_OFFSET, producer.toLong());
        start.lastLeafHash().copyTo(preimage, PREVIOUS_HASH_OFFSET);
    }

    static Bytes computeHashes(ProducerId producer, ProducerState start, List<Entry> entries) {
        LeafChain chain = new LeafChain(producer, start, entries.size());
        for (Entry entry : entries) {
            chain.append(entry);
        }
        return chain.getHashes();
    }

    /** Hashes the leaf of {@code entry}. */
    void append(Entry entry) {
        Bytes data = entry.data();
        Bytes key = entry.key();
        BigEndian.LONG.set(preimage, SEQUENCE_OFFSET, sequence++);
        BigEndian.SHORT.set(preimage, KEY_OFFSET - Short.BYTES, (short) key.length());
        Hash.computeInto(data.array(), data.offset(), data.length(), preimage, PREVIOUS_HASH_OFFSET + Hash.LENGTH);
        System.arraycopy(key.array(), key.offset(), preimage, KEY_OFFSET, key.length());
        Hash.computeInto(preimage, 0, KEY_OFFSET + key.length(), preimage, PREVIOUS_HASH_OFFSET);
        hashes.writeRaw(leafHash);
    }

    /** Returns the leaf hashes so far, concatenated. */
    Bytes getHashes() {
        return hashes.toBytes();
    }
}
