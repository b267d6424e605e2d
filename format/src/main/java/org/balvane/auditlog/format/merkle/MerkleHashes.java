package org.balvane.auditlog.format.merkle;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.HashBatch;

/** The hash functions of an RFC 6962 tree. */
public final class MerkleHashes {
    public static final Hash EMPTY_ROOT = Hash.compute(Bytes.EMPTY);

    private static final byte LEAF_PREFIX = 0;
    private static final byte NODE_PREFIX = 1;
    private static final int NODE_BYTES = 1 + 2 * Hash.LENGTH;

    private MerkleHashes() {}

    public static Hash hashLeaf(Bytes leaf) {
        return Hash.compute(LEAF_PREFIX, leaf);
    }

    public static Hash hashChildren(Hash left, Hash right) {
        byte[] node = new byte[NODE_BYTES];
        node[0] = NODE_PREFIX;
        left.copyTo(node, 1);
        right.copyTo(node, 1 + Hash.LENGTH);
        Hash.computeInto(node, 0, node.length, node, 0);
        return Hash.readFrom(node, 0);
    }

    /** Returns the {@link #hashChildren} of each pair of the concatenated {@code children}. It ignores an odd last one. */
    static Bytes hashPairs(Bytes children) {
        int pairCount = children.length() / (2 * Hash.LENGTH);
        byte[] nodes = new byte[pairCount * NODE_BYTES];
        byte[] parents = new byte[pairCount * Hash.LENGTH];
        HashBatch batch = new HashBatch(pairCount, nodes.length);
        for (int pair = 0; pair < pairCount; pair++) {
            int offset = pair * NODE_BYTES;
            nodes[offset] = NODE_PREFIX;
            System.arraycopy(
                    children.array(), children.offset() + pair * 2 * Hash.LENGTH, nodes, offset + 1, 2 * Hash.LENGTH);
            batch.addMessage(Bytes.wrap(nodes, offset, NODE_BYTES), parents, pair * Hash.LENGTH);
        }
        batch.flush();
        return Bytes.wrap(parents);
    }
}
