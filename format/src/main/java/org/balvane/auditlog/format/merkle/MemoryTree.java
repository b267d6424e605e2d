package org.balvane.auditlog.format.merkle;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** The complete subtrees that overlap a run of leaves, held in memory. Immutable. */
public final class MemoryTree implements SubtreeSource {
    private final long firstIndex;
    private final long size;
    private final SubtreeSource outside;

    /** Concatenated roots by level; the first root of a level has the index {@code firstIndex >>> level}. */
    private final List<Bytes> levels = new ArrayList<>();

    /** Builds the whole tree over {@code leafHashes}. */
    public MemoryTree(List<Hash> leafHashes) {
        this(0, concatenate(leafHashes), leafHashes.size(), (level, index) -> {
            throw new IndexOutOfBoundsException(
                    "subtree " + index + " of level " + level + " is outside tree size " + leafHashes.size());
        });
    }

    /**
     * Builds the part of a tree of {@code size} leaves that lies above a run of concatenated {@code leafHashes}.
     *
     * @param outside supplies the subtrees that do not overlap the run
     */
    public MemoryTree(long firstIndex, Bytes leafHashes, long size, SubtreeSource outside) {
        this.firstIndex = firstIndex;
        this.size = size;
        this.outside = outside;
        levels.add(leafHashes);
        long lastIndex = firstIndex + leafHashes.length() / Hash.LENGTH - 1;
        for (int level = 1; firstIndex >>> level < size >>> level; level++) {
            long start = firstIndex >>> level;
            int count = (int) (Math.min((lastIndex >>> level) + 1, size >>> level) - start);
            byte[] roots = new byte[count * Hash.LENGTH];
            for (int i = 0; i < count; i++) {
                long leftChild = 2 * (start + i);
                MerkleHashes.hashChildren(
                                getSubtreeRoot(level - 1, leftChild), getSubtreeRoot(level - 1, leftChild + 1))
                        .copyTo(roots, i * Hash.LENGTH);
            }
            levels.add(Bytes.wrap(roots));
        }
    }

    public Hash computeRoot() {
        return MerkleProofs.computeRoot(this, size);
    }

    @Override
    public Hash getSubtreeRoot(int level, long index) {
        if (level < levels.size()) {
            Bytes roots = levels.get(level);
            long position = index - (firstIndex >>> level);
            if (position >= 0 && position < roots.length() / Hash.LENGTH) {
                return Hash.readFrom(roots.array(), roots.offset() + (int) position * Hash.LENGTH);
            }
        }
        return outside.getSubtreeRoot(level, index);
    }

    private static Bytes concatenate(List<Hash> hashes) {
        Encoder encoder = new Encoder(hashes.size() * Hash.LENGTH);
        hashes.forEach(encoder::write);
        return encoder.toBytes();
    }
}
