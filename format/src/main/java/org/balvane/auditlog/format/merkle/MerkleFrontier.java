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

    /** Lists the completed subtrees from {@code minListedLevel} up instead, which must be positive. */
    public Extension extend(Bytes leafHashes, int minListedLevel) {
        long endSize = size + leafHashes.length() / Hash.LENGTH;
        // Per level, the roots of the newly completed subtrees. The first has the index size >>> level.
        List<Bytes> levels = new ArrayList<>();
        for (Bytes roots = leafHashes; roots.length() > 0; roots = hashParents(levels.size() - 1, roots)) {
            levels.add(roots);
        }
        List<Hash> completedRoots = new ArrayList<>();
        for (long index = (size >>> minListedLevel) + 1; index <= endSize >>> minListedLevel; index++) {
            long end = index << minListedLevel;
            for (int level = minListedLevel; level <= Long.numberOfTrailingZeros(end); level++) {
                completedRoots.add(getLastRoot(levels, level, end));
            }
        }
        List<Hash> endRoots = new ArrayList<>();
        for (long bits = endSize; bits != 0; bits ^= Long.highestOneBit(bits)) {
            endRoots.add(getLastRoot(levels, Long.SIZE - 1 - Long.numberOfLeadingZeros(bits), endSize));
        }
        return new Extension(this, new MerkleFrontier(endSize, endRoots), completedRoots);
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

    /** Returns the concatenated roots of the subtrees that the new {@code roots} of {@code level} complete. */
    private Bytes hashParents(int level, Bytes roots) {
        boolean hasLeftSibling = (size >>> level & 1) == 1;
        return MerkleHashes.hashPairs(
                hasLeftSibling
                        ? new Encoder(Hash.LENGTH + roots.length())
                                .write(getSubtreeRoot(level))
                                .writeRaw(roots)
                                .toBytes()
                        : roots);
    }

    /** Returns the root of the last complete subtree of {@code level} among {@code treeSize} leaves. */
    private Hash getLastRoot(List<Bytes> levels, int level, long treeSize) {
        int position = (int) ((treeSize >>> level) - (size >>> level)) - 1;
        return position < 0
                ? getSubtreeRoot(level)
                : Hash.readFrom(levels.get(level).array(), levels.get(level).offset() + position * Hash.LENGTH);
    }

    /** Requires that bit {@code level} of {@code size} is set. */
    private Hash getSubtreeRoot(int level) {
        return subtreeRoots.get(Long.bitCount(size >>> level) - 1);
    }
}
