package org.balvane.auditlog.storage;

import java.util.zip.CRC32C;
import org.balvane.auditlog.format.Bytes;

/** The tables of a segment's index, in file order. Every row is a fixed number of 64-bit columns. */
enum IndexTable {
    /** Per committed block: record offset, first word of the header hash, tree size, log time. */
    BLOCKS(false),
    /** Per CHECKPOINT record: height, record offset. */
    CHECKPOINTS(false),
    /** Per leaf: its hash. */
    LEAVES(false),
    /** The roots of the subtrees of at least 16 leaves that end in the segment, in post-order. */
    NODES(false),
    /** Per bundle: producer, first sequence number, first leaf index, entry count. */
    BUNDLES(false),
    /** Postings from a producer to rows of {@link #BUNDLES}. */
    PRODUCERS(true),
    /** Postings from a routing key to rows of {@link #LEAVES}. */
    KEYS(true);

    private final boolean postings;

    IndexTable(boolean postings) {
        this.postings = postings;
    }

    /** A posting is the CRC-32C of a term in the high half and a row in the low half. A file holds them sorted. */
    boolean holdsPostings() {
        return postings;
    }

    static long createPosting(Bytes term, int row) {
        CRC32C checksum = new CRC32C();
        checksum.update(term.array(), term.offset(), term.length());
        return checksum.getValue() << 32 | row;
    }
}
