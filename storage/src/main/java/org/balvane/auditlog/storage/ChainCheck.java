package org.balvane.auditlog.storage;

import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** Checks that blocks form one hash chain and match their headers. A trusted last header then vouches for them all. */
final class ChainCheck {
    private long height;
    private long treeSize;

    /** Null at genesis, whose hash only the ledger can derive. */
    private @Nullable Hash hash;

    ChainCheck(@Nullable CertifiedHeader start) {
        if (start != null) {
            height = start.header().height();
            treeSize = start.header().treeSize();
            hash = start.header().computeHash();
        }
    }

    long getHeight() {
        return height;
    }

    /** Returns the hash of the block's header. */
    Hash append(Block block) throws VerificationException {
        BlockHeader header = block.header();
        if (header.height() != height + 1
                || block.getFirstIndex() != treeSize
                || (hash != null && !header.parentHash().equals(hash))) {
            throw new VerificationException(
                    "the block at height " + header.height() + " does not follow height " + height);
        }
        if (!block.isPayloadIntact()) {
            throw new VerificationException("the payload at height " + header.height() + " does not match its header");
        }
        height++;
        treeSize = header.treeSize();
        hash = header.computeHash();
        return hash;
    }

    void checkEnd(BlockHeader expected) throws VerificationException {
        if (!expected.computeHash().equals(hash)) {
            throw new VerificationException("the blocks up to height " + height
                    + " do not end at the checkpoint of height " + expected.height());
        }
    }
}
