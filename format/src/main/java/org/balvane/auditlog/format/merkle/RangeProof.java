package org.balvane.auditlog.format.merkle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;

/**
 * One inclusion proof for a run of consecutive leaves.
 *
 * @param subtreeRoots the maximal complete subtrees that cover all other leaves, from left to right
 */
public record RangeProof(List<Hash> subtreeRoots) implements Encodable {
    private static final int MAX_HASH_COUNT = 3 * MerkleProofs.MAX_PROOF_LENGTH;

    private record Subtree(int level, long index) {}

    public RangeProof {
        subtreeRoots = List.copyOf(subtreeRoots);
    }

    /** Proves the leaves from {@code firstIndex} to {@code endIndex}, exclusive; the run must not be empty. */
    public static RangeProof build(SubtreeSource source, long firstIndex, long endIndex, long size) {
        if (!isValidRange(firstIndex, endIndex, size)) {
            throw new IllegalArgumentException(describeInvalidRange(firstIndex, endIndex, size));
        }
        return new RangeProof(listOutsideSubtrees(firstIndex, endIndex, size).stream()
                .map(subtree -> source.getSubtreeRoot(subtree.level(), subtree.index()))
                .toList());
    }

    public static RangeProof readFrom(Decoder decoder) {
        return new RangeProof(decoder.readList("range proof hash", MAX_HASH_COUNT, Decoder::readHash));
    }

    /**
     * Verifies concatenated {@code leafHashes}. The result builds the inclusion proof of any leaf in the run, and the
     * root and consistency proof of any size from {@code firstIndex} to the end of the run.
     */
    public SubtreeSource verify(long firstIndex, Bytes leafHashes, long size, Hash root) throws VerificationException {
        long endIndex = firstIndex + leafHashes.length() / Hash.LENGTH;
        if (!isValidRange(firstIndex, endIndex, size) || leafHashes.length() % Hash.LENGTH != 0) {
            throw new VerificationException(describeInvalidRange(firstIndex, endIndex, size));
        }
        List<Subtree> subtrees = listOutsideSubtrees(firstIndex, endIndex, size);
        if (subtrees.size() != subtreeRoots.size()) {
            throw new VerificationException(
                    "the range proof has " + subtreeRoots.size() + " hashes; expected " + subtrees.size());
        }
        Map<Subtree, Hash> roots = new HashMap<>();
        for (int i = 0; i < subtrees.size(); i++) {
            roots.put(subtrees.get(i), subtreeRoots.get(i));
        }
        MemoryTree tree = new MemoryTree(firstIndex, leafHashes, size, (level, index) -> {
            Hash subtreeRoot = roots.get(new Subtree(level, index));
            if (subtreeRoot == null) {
                throw new IndexOutOfBoundsException("the range proof lacks subtree " + index + " of level " + level);
            }
            return subtreeRoot;
        });
        if (!tree.computeRoot().equals(root)) {
            throw new VerificationException("the range proof of [" + firstIndex + ", " + endIndex
                    + ") does not lead to the root of tree size " + size);
        }
        return tree;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(subtreeRoots);
    }

    private static boolean isValidRange(long firstIndex, long endIndex, long size) {
        return firstIndex >= 0 && firstIndex < endIndex && endIndex <= size;
    }

    private static String describeInvalidRange(long firstIndex, long endIndex, long size) {
        return "the range is [" + firstIndex + ", " + endIndex + "); expected at least one leaf within tree size "
                + size;
    }

    private static List<Subtree> listOutsideSubtrees(long firstIndex, long endIndex, long size) {
        List<Subtree> subtrees = new ArrayList<>();
        appendCover(subtrees, 0, firstIndex);
        appendCover(subtrees, endIndex, size);
        return subtrees;
    }

    private static void appendCover(List<Subtree> subtrees, long start, long end) {
        long position = start;
        while (position < end) {
            int level = Math.min(Long.numberOfTrailingZeros(position), 63 - Long.numberOfLeadingZeros(end - position));
            subtrees.add(new Subtree(level, position >>> level));
            position += 1L << level;
        }
    }
}
