package org.balvane.auditlog.format;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The tree's record of one entry. {@code previousLeafHash} links a producer's leaves into a hash chain, so one
 * signature over a leaf hash covers all of the producer's earlier entries.
 */
public record Leaf(ProducerId producer, long sequence, Hash previousLeafHash, Hash entryHash, Bytes key)
        implements Encodable {
    // Offsets in the input of the leaf hash: a zero byte, then the encoding.
    private static final int SEQUENCE_OFFSET = 2 + Long.BYTES;
    private static final int PREVIOUS_HASH_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
    private static final int KEY_OFFSET = PREVIOUS_HASH_OFFSET + 2 * Hash.LENGTH + Short.BYTES;

    public static Leaf readFrom(Decoder decoder) {
        FormatException.checkRange("leaf version", decoder.readU8(), Domain.FORMAT_VERSION, Domain.FORMAT_VERSION);
        return new Leaf(
                ProducerId.readFrom(decoder),
                decoder.readU64(),
                decoder.readHash(),
                decoder.readHash(),
                decoder.readRaw(decoder.readU16()));
    }

    /** Returns the RFC 6962 leaf hash. */
    public Hash computeHash() {
        return Hash.compute(new Encoder(128).writeU8(0).write(this).toBytes());
    }

    /**
     * Returns the concatenated hashes of the leaves of {@code entries}, which continue {@code start}. It equals {@link
     * #computeHash} of each, but fills one buffer in place, because every node and auditor runs it for every entry.
     */
    static Bytes computeChainHashes(ProducerId producer, ProducerState start, List<Entry> entries) {
        byte[] hashes = new byte[entries.size() * Hash.LENGTH];
        byte[] preimage = new byte[KEY_OFFSET + Limits.MAX_KEY_BYTES];
        ByteBuffer fields = ByteBuffer.wrap(preimage)
                .put((byte) 0)
                .put((byte) Domain.FORMAT_VERSION)
                .putLong(producer.toLong());
        start.lastLeafHash().copyTo(preimage, PREVIOUS_HASH_OFFSET);
        for (int i = 0; i < entries.size(); i++) {
            Bytes data = entries.get(i).data();
            Bytes key = entries.get(i).key();
            fields.putLong(SEQUENCE_OFFSET, start.nextSequence() + i)
                    .putShort(KEY_OFFSET - Short.BYTES, (short) key.length());
            Hash.computeInto(data.array(), data.offset(), data.length(), preimage, PREVIOUS_HASH_OFFSET + Hash.LENGTH);
            System.arraycopy(key.array(), key.offset(), preimage, KEY_OFFSET, key.length());
            Hash.computeInto(preimage, 0, KEY_OFFSET + key.length(), preimage, PREVIOUS_HASH_OFFSET);
            System.arraycopy(preimage, PREVIOUS_HASH_OFFSET, hashes, i * Hash.LENGTH, Hash.LENGTH);
        }
        return Bytes.wrap(hashes);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(Domain.FORMAT_VERSION)
                .write(producer)
                .writeI64(sequence)
                .write(previousLeafHash)
                .write(entryHash)
                .writeU16(key.length())
                .writeRaw(key);
    }
}
