package org.balvane.auditlog.storage;

import java.util.Optional;
import java.util.function.IntFunction;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.merkle.MerkleHashes;

/**
 * The subtrees that end in the leaves from {@code start} to {@code endSize}. The lower ones are computed from their leaves.
 *
 * @param leaves the leaf hashes, by offset
 * @param nodes the roots of the subtrees from {@code minNodeLevel} up, in post-order
 */
public record StoredSubtrees(
        MerkleFrontier start, long endSize, int minNodeLevel, IntFunction<Hash> leaves, IntFunction<Hash> nodes) {
    /** Returns the root of a subtree that ends in these leaves or is part of {@code start}. */
    public Optional<Hash> findRoot(int level, long index) {
        long firstLeaf = index << level;
        long endLeaf = (index + 1) << level;
        long startSize = start.size();
        if (endLeaf <= startSize) {
            return startSize >> level == index + 1 && index % 2 == 0
                    ? Optional.of(start.subtreeRoots().get(Long.bitCount(firstLeaf)))
                    : Optional.empty();
        } else if (endLeaf > endSize) {
            return Optional.empty();
        } else if (level == 0) {
            return Optional.of(leaves.apply((int) (index - startSize)));
        } else if (level < minNodeLevel) {
            return findRoot(level - 1, 2 * index)
                    .flatMap(left ->
                            findRoot(level - 1, 2 * index + 1).map(right -> MerkleHashes.hashChildren(left, right)));
        }
        int depth = level - minNodeLevel;
        long row = countNodes((endLeaf >> minNodeLevel) - 1) + depth - countNodes(startSize >> minNodeLevel);
        return Optional.of(nodes.apply((int) row));
    }

    /** Returns the number of complete subtrees in a tree of {@code leafCount} leaves. */
    private static long countNodes(long leafCount) {
        return 2 * leafCount - Long.bitCount(leafCount);
    }
}
