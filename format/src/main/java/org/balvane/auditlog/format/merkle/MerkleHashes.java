package org.balvane.auditlog.format.merkle;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** The hash functions of an RFC 6962 tree. */
public final class MerkleHashes {
    public static final Hash EMPTY_ROOT = Hash.compute(Bytes.EMPTY);

    private MerkleHashes() {}

    public static Hash hashLeaf(Bytes leaf) {
        return Hash.compute(
                new Encoder(1 + leaf.length()).writeU8(0).writeRaw(leaf).toBytes());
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
