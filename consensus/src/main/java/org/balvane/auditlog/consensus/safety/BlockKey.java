package org.balvane.auditlog.consensus.safety;

import java.util.Comparator;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Hash;

/** A block's height and hash. The height is part of the key because a peer may lie about it for a real hash. */
public record BlockKey(long height, Hash hash) implements Comparable<BlockKey> {
    private static final Comparator<Hash> HASH_ORDER = Comparator.comparingLong(Hash::word0)
            .thenComparingLong(Hash::word1)
            .thenComparingLong(Hash::word2)
            .thenComparingLong(Hash::word3);

    public static BlockKey of(BlockId id) {
        return new BlockKey(id.height(), id.hash());
    }

    public static BlockKey ofParent(BlockHeader header) {
        return new BlockKey(header.height() - 1, header.parentHash());
    }

    @Override
    public int compareTo(BlockKey other) {
        if (height != other.height) {
            return Long.compare(height, other.height);
        }
        return hash.equals(other.hash) ? 0 : HASH_ORDER.compare(hash, other.hash);
    }
}
