package org.balvane.auditlog.consensus.progress;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;

/** Finds the highest certified block for which each peer has voted, whether its vote came before the checkpoint or after. */
final class VoteMatcher {
    /** By member, then by height modulo the array's length. A hash names its height. */
    private final @Nullable Hash[][] unmatchedHashes;

    private final NavigableMap<Long, Hash> certifiedHashesByHeight = new TreeMap<>();
    private final long[] votedHeights;

    /** Most votes are above it, and need no lookup. */
    private long maxCertifiedHeight;

    VoteMatcher(int memberCount) {
        this.unmatchedHashes = new Hash[memberCount][CertifiedHead.VOTE_WINDOW_BLOCKS];
        this.votedHeights = new long[memberCount];
    }

    void recordVote(int member, BlockKey block) {
        if (block.height() <= votedHeights[member]) {
            return;
        }
        if (block.height() <= maxCertifiedHeight && block.hash().equals(certifiedHashesByHeight.get(block.height()))) {
            votedHeights[member] = block.height();
        } else {
            unmatchedHashes[member][getIndex(block)] = block.hash();
        }
    }

    void recordCertified(BlockKey block) {
        certifiedHashesByHeight.put(block.height(), block.hash());
        maxCertifiedHeight = Math.max(maxCertifiedHeight, block.height());
        for (int member = 0; member < votedHeights.length; member++) {
            if (block.hash().equals(unmatchedHashes[member][getIndex(block)])) {
                unmatchedHashes[member][getIndex(block)] = null;
                votedHeights[member] = Math.max(votedHeights[member], block.height());
            }
        }
    }

    /** Votes below {@code height} are no longer credited. */
    void removeBelow(long height) {
        certifiedHashesByHeight.headMap(height).clear();
    }

    long getVotedHeight(int member) {
        return votedHeights[member];
    }

    private static int getIndex(BlockKey block) {
        return Math.floorMod(block.height(), CertifiedHead.VOTE_WINDOW_BLOCKS);
    }
}
