package org.balvane.auditlog.format.merkle;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;

/**
 * The right edge of an RFC 6962 tree of {@code size} leaves: enough to compute the root and to append.
 *
 * @param subtreeRoots the roots of the maximal complete subtrees, from left to right; one per set bit of {@code size}
 */
public record MerkleFrontier(long size, List<Hash> subtreeRoots) implements Encodable {
    public static final MerkleFrontier EMPTY = new MerkleFrontier(0, List.of());

    /** The level of the smallest subtrees that an {@link Extension} lists, and that a segment's index stores. */
    public static final int MIN_LISTED_LEVEL = 4;

    /**
     * The result of appending leaves to {@code start}.
     *
     * @param completedRoots the roots of the completed subtrees from {@link #MIN_LISTED_LEVEL} up, in post-order
     */
    public record Extension(MerkleFrontier start, MerkleFrontier end, List<Hash> completedRoots) {}

    public MerkleFrontier {
        FormatException.checkRange(
                "frontier hash count", subtreeRoots.size(), Long.bitCount(size), Long.bitCount(size));
        subtreeRoots = List.copyOf(subtreeRoots);
    }

    public static MerkleFrontier readFrom(Decoder decoder) {
        return new MerkleFrontier(decoder.readU64(), decoder.readList("frontier hash", 64, Decoder::readHash));
    }

    /** Appends concatenated leaf hashes. */
    public MerkleFrontier append(Bytes leafHashes) {
        return extend(leafHashes).end();
    }

    public Extension extend(Bytes leafHashes) {
        return extend(leafHashes, MIN_LISTED_LEVEL);
    }

    /** Lists the completed subtrees from {@code minListedLevel} up instead. */
    public Extension extend(Bytes leafHashes, int minListedLevel) {
        List<Hash> completedRoots = new ArrayList<>();
        List<Hash> stack = new ArrayList<>(subtreeRoots);
        long leafIndex = size;
        for (int offset = 0; offset < leafHashes.length(); offset += Hash.LENGTH) {
            Hash root = Hash.readFrom(leafHashes.array(), leafHashes.offset() + offset);
            for (int level = 1; level <= Long.numberOfTrailingZeros(~leafIndex); level++) {
                root = MerkleHashes.hashChildren(stack.removeLast(), root);
                if (level >= minListedLevel) {
                    completedRoots.add(root);
                }
            }
            stack.add(root);
            leafIndex++;
        }
        return new Extension(this, new MerkleFrontier(leafIndex, stack), completedRoots);
    }

    public Hash computeRoot() {
        return subtreeRoots.reversed().stream()
                .reduce((right, left) -> MerkleHashes.hashChildren(left, right))
                .orElse(MerkleHashes.EMPTY_ROOT);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(size).writeList(subtreeRoots);
    }
}
