package org.balvane.auditlog.checker.proof;

import java.util.ArrayList;
import java.util.List;

/** The roots of the complete subtrees of a growing RFC 9162 tree. */
final class MerkleFrontier {
    private final List<byte[]> subtreeRoots = new ArrayList<>();
    private long leafCount;

    void addLeaf(byte[] leafHash) {
        byte[] root = leafHash;
        for (long size = leafCount++; (size & 1) == 1; size >>= 1) {
            root = Hashes.hashChildren(subtreeRoots.removeLast(), root);
        }
        subtreeRoots.add(root);
    }

    byte[] computeRoot() {
        return subtreeRoots.reversed().stream()
                .reduce((right, left) -> Hashes.hashChildren(left, right))
                .orElseGet(Hashes::computeHash);
    }
}
