package org.balvane.auditlog.storage;

import java.util.OptionalInt;
import java.util.OptionalLong;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.jspecify.annotations.Nullable;

/** A committed block as a {@link SegmentReader} found it. Its checksum is valid; nothing else has been verified. */
public final class StoredBlock {
    private final Block block;
    private final @Nullable CertifiedHeader certified;
    private final long firstIndex;
    private final Bytes recordBody;

    StoredBlock(Block block, @Nullable CertifiedHeader certified, long firstIndex, Bytes recordBody) {
        this.block = block;
        this.certified = certified;
        this.firstIndex = firstIndex;
        this.recordBody = recordBody;
    }

    public Block getBlock() {
        return block;
    }

    /** Returns the checkpoint that the segment stores for this height, if any. */
    public @Nullable CertifiedHeader getCertified() {
        return certified;
    }

    /**
     * Returns the index of the first entry that differs from the leaf hash prefixes stored with the block. The prefixes
     * are not signed: use this only to narrow down the position in a block that failed verification.
     */
    public OptionalLong findFirstAlteredIndex() {
        OptionalInt position = BlockRecord.findFirstAlteredEntry(recordBody);
        return position.isPresent() ? OptionalLong.of(firstIndex + position.getAsInt()) : OptionalLong.empty();
    }
}
