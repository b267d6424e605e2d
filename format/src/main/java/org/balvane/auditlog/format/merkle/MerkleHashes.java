package org.balvane.auditlog.format.merkle;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;

/** The hash functions of an RFC 6962 tree. */
public final class MerkleHashes {
    public static final Hash EMPTY_ROOT = Hash.compute(Bytes.EMPTY);

    private static final byte LEAF_PREFIX = 0;

    private MerkleHashes() {}

    public static Hash hashLeaf(Bytes leaf) {
        return Hash.compute(LEAF_PREFIX, leaf);
    }

    public static Hash hashChildren(Hash left, Hash right) {
        byte[] node = new byte[1 + 2 * Hash.LENGTH];
        node[0] = 1;
        left.copyTo(node, 1);
        right.copyTo(node, 1 + Hash.LENGTH);
        Hash.computeInto(node, 0, node.length, node, 0);
        return Hash.readFrom(node, 0);
    }
}
