package org.balvane.auditlog.format.merkle;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;

/** Inclusion and consistency proofs of RFC 9162, section 2.1. Hashes are ordered from the leaf to the root. */
public final class MerkleProofs {
    /** A tree of fewer than 2^62 leaves needs at most this many hashes in either kind of proof. */
    public static final int MAX_PROOF_LENGTH = 63;

    private MerkleProofs() {}

    /** Returns the root over the first {@code size} leaves. */
    public static Hash computeRoot(SubtreeSource source, long size) {
        return size == 0 ? MerkleHashes.EMPTY_ROOT : computeRangeRoot(source, 0, size);
    }

    public static List<Hash> buildInclusionProof(SubtreeSource source, long index, long size) {
        if (index < 0 || index >= size) {
            throw new IllegalArgumentException("index is " + index + "; expected less than the tree size " + size);
        }
        return appendSiblings(new ArrayList<>(), source, 0, index, size);
    }

    /** Proves that the tree of {@code oldSize} leaves, at least one, is a prefix of the tree of {@code size}. */
    public static List<Hash> buildConsistencyProof(SubtreeSource source, long oldSize, long size) {
        if (oldSize < 1 || oldSize > size) {
            throw new IllegalArgumentException("oldSize is " + oldSize + "; expected 1 to " + size);
        }
        if (oldSize == size) {
            return List.of();
        }
        int level = Long.numberOfTrailingZeros(oldSize);
        long index = (oldSize - 1) >>> level;
        List<Hash> proof = new ArrayList<>();
        if (index != 0) {
            proof.add(source.getSubtreeRoot(level, index));
        }
        return appendSiblings(proof, source, level, index, size);
    }

    public static void verifyInclusion(Hash leafHash, long index, long size, List<Hash> proof, Hash root)
            throws VerificationException {
        if (index < 0 || index >= size) {
            throw new VerificationException("index is " + index + "; expected less than the tree size " + size);
        }
        if (!foldSiblings(leafHash, index, size - 1, proof, true).equals(root)) {
            throw new VerificationException(
                    "the inclusion proof of index " + index + " does not lead to the root of tree size " + size);
        }
    }

    /** Verifies the output of {@link #buildConsistencyProof}. An empty old tree proves nothing and is rejected. */
    public static void verifyConsistency(long oldSize, Hash oldRoot, long size, Hash root, List<Hash> proof)
            throws VerificationException {
        if (oldSize < 1 || oldSize > size) {
            throw new VerificationException("the old tree size is " + oldSize + "; expected 1 to " + size);
        }
        if (!(oldSize == size
                ? proof.isEmpty() && oldRoot.equals(root)
                : isPrefix(oldSize, oldRoot, size, root, proof))) {
            throw new VerificationException(
                    "the consistency proof does not show that tree size " + size + " extends tree size " + oldSize);
        }
    }

    private static boolean isPrefix(long oldSize, Hash oldRoot, long size, Hash root, List<Hash> proof)
            throws VerificationException {
        if (proof.isEmpty()) {
            return false;
        }
        int level = Long.numberOfTrailingZeros(oldSize);
        long index = (oldSize - 1) >>> level;
        long lastIndex = (size - 1) >>> level;
        Hash start = index == 0 ? oldRoot : proof.getFirst();
        List<Hash> siblings = index == 0 ? proof : proof.subList(1, proof.size());
        return foldSiblings(start, index, lastIndex, siblings, false).equals(oldRoot)
                && foldSiblings(start, index, lastIndex, siblings, true).equals(root);
    }

    /** Hashes node {@code index} of a level whose last node is {@code lastIndex} up to the root. */
    private static Hash foldSiblings(
            Hash start, long index, long lastIndex, List<Hash> siblings, boolean includeRightSiblings)
            throws VerificationException {
        Hash hash = start;
        int usedCount = 0;
        for (long node = index, last = lastIndex; last != 0; node >>>= 1, last >>>= 1) {
            if ((node ^ 1) > last) {
                continue;
            }
            if (usedCount < siblings.size()) {
                if ((node & 1) == 1) {
                    hash = MerkleHashes.hashChildren(siblings.get(usedCount), hash);
                } else if (includeRightSiblings) {
                    hash = MerkleHashes.hashChildren(hash, siblings.get(usedCount));
                }
            }
            usedCount++;
        }
        if (usedCount != siblings.size()) {
            throw new VerificationException(
                    "the proof has " + siblings.size() + " sibling hashes; expected " + usedCount);
        }
        return hash;
    }

    private static List<Hash> appendSiblings(
            List<Hash> proof, SubtreeSource source, int startLevel, long startIndex, long size) {
        for (int level = startLevel; (size - 1) >>> level != 0; level++) {
            long siblingStart = ((startIndex >>> (level - startLevel)) ^ 1) << level;
            if (siblingStart < size) {
                proof.add(computeRangeRoot(source, siblingStart, Math.min(size, siblingStart + (1L << level))));
            }
        }
        return proof;
    }

    /** Returns the root over {@code [start, end)}; {@code start} is a multiple of a power of two that is at least the length. */
    private static Hash computeRangeRoot(SubtreeSource source, long start, long end) {
        int level = 63 - Long.numberOfLeadingZeros(end - start);
        Hash left = source.getSubtreeRoot(level, start >>> level);
        long split = start + (1L << level);
        return split == end ? left : MerkleHashes.hashChildren(left, computeRangeRoot(source, split, end));
    }
}
